# A migration took any factor for a conversion of units (partly open)

**Found by** a review of the manual's limits.

**How it showed.** A change from g/dL to g/L that divided the mean and the std by 10 counted as a conversion. The served model would take it at once, and get values 100 times too large from sites that convert correctly.

**Cause.** Only the two ratios were compared with each other.

**Fix.** If the units differ only in their prefixes, the factor must be their power of ten, within 1%. Otherwise only a challenger gets the change.

**Still open.** Between other units, such as mg/dL and µmol/L, the factor depends on the substance or needs a table of units. Refusing all of those would replace the served model at each such conversion.

**Tests.** The cases of hemoglobin, and the open one of a molar mass, in `tests/admin/test_feature_changes.py`.
