# `predict` scored a patient 5 days in the future after a culture

**Found by** an independent test of imports. It was a regression from release 0.5.0.

**How it showed.** Without an index, a current inpatient's risk was .583 in place of .858, because every recent result counted as 4 days old.

**Cause.** The prediction time is that at which the last event is known, and an OMOP culture has an assumed delay of 5 days.

**Fix.** That time has the kind `estimate`, which the search for the last event ignores. The 2 hours of other results still count, so that the newest ones are features.

**Test.** `test_the_assumed_time_of_a_culture_is_no_prediction_time`.
