# A first unit let a new mean and std into the served model

**Found by** an independent retest of migrations. Release 0.5.0 has it too.

**How it showed.** Stating the unit of three codes and refreshing their scaling changed the served risks by up to .15.

**Cause.** Any edit of `unit` counted as a conversion, also from none and between equal spellings.

**Fix.** `admin/feature_changes.py` accepts a conversion only between two stated, different units, with one factor for the mean and the std. Another unit with the same scaling, and a unit that makes a code a flag, also go to a challenger.

**Cost.** A conversion with an offset, such as °F to °C, goes to a challenger, because it looks like a refreshed mean. The factor itself is not checked against the units, since most need a molar mass.

**Tests.** `tests/cluster/test_migration_inputs.py`, `tests/admin/test_feature_changes.py`.
