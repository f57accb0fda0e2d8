# A placeholder or mistyped end released a wide row's outcomes for good

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** An open stay was exported with the end 1900-01-01, and then with its real one. The risk on the first day was .883, where one import gave .130.

**Cause.** Only an empty end was open. The wrong row then stayed as an earlier version.

**Fix.** A placeholder is open too, and a replaced row with an `end_time` becomes no version.

**Cost.** A running total with a growing end counts only from its last end.

**Test.** `test_a_wrong_end_of_a_wide_row_releases_no_outcome`.
