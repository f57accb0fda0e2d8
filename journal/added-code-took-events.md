# An added code changed predictions that `admin apply` called preserved

**Found by** an independent retest of migrations. Release 0.5.0 has it too.

**How it showed.** Adding `LAB//LACTATE//Arterial blood` and two like it changed risks by up to .42.

**Cause.** The added code takes the events with that modifier from `LAB//LACTATE`, and has no weights. The comparison of the two models starts from feature rows.

**Fix.** An added code that extends an existing one goes only to a challenger. Matching disregards the kind of separator, so `LAB//LACTATE_VENOUS` counts too.

**Cost.** The administrator cannot see whether any site has that modifier, so a new category such as `SEX//X` beside `SEX` also restarts the training, and is promoted without a comparison.

**Not covered.** `CULTURE//Urine` also takes events from `CULTURE//POSITIVE` in a schema without `CULTURE`. By the names alone, that is the same as adding `LAB//UREA` beside `LAB//SODIUM`.

**Tests.** `tests/cluster/test_migration_inputs.py`, `tests/admin/test_feature_changes.py`, where the uncovered case is an expected failure.
