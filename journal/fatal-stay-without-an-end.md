# A fatal stay without an end was "in hospital"

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** A finished Encounter with the disposition `exp` and no `period.end` had the class `in_hospital` after a week.

**Cause.** The fatal discharge needs a time, and was dropped without a remark.

**Fix.** Such a stay gives an undated death, so it has no label, and the summary counts it.

**Still open.** After a discharge alive, no event states an end at an unknown time. That case is an expected failure.

**Test.** `test_a_finished_stay_without_an_end_is_not_in_hospital`.
