# The filler 9999999 made a patient septic

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** Platelets of 220, 9999999 and 215 counted as halved.

**Cause.** Sentinels are found by a schema's mean, which a definition lacks.

**Fix.** A filler is no value for any predicate, unless its text states a bound. A `value_max` in the templates would depend on the unit.

**Test.** `test_a_filler_is_no_value_of_a_predicate`.
