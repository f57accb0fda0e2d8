# A dated correction missed a local midnight in a UTC column

**Found by** an independent test of the clients. Of 117 corrections with `--dated-results replace`, none replaced its row, and 36 of 600 risks stayed wrong.

**Cause.** The append looked for dates only in the time as it was written, which was 16:00 UTC. The reader also applies the stated offset.

**Fix.** So does the append. The cost: another result at such a midnight needs `--dated-results`, like any date.

**Still open.** A summer midnight is 23:00 at the standard offset, which has [two readings](ambiguous-inputs.md). The reader's guess only delays
a result, whereas the append's would delete one. So that row stays until it is corrected with its stored time.

**Test.** `test_a_date_at_the_local_midnight_of_a_utc_column_is_corrected`, and the expected failure
`test_a_dated_correction_replaces_a_summer_midnight_in_utc`.
