# A dated correction missed a local midnight in a UTC column

**Found by** an independent test of the clients. Of 117 corrections with `--dated-results replace`, none replaced its row, and 36 of 600 risks stayed wrong.

**Cause.** The append looked for dates only in the time as it was written, which was 16:00 UTC. The reader also applies the stated offset.

**Failed attempt.** This is open. The append applied the offset too. An independent check showed that a timed result at 16:00 UTC was then a
date at +08:00: `replace` deleted the stored date-only result of that day, and `add` kept a wrong value beside its correction. That loss is worse, so
it was undone.

A summer midnight is 23:00 at the standard offset, which also has [two readings](ambiguous-inputs.md). The reader's guess only delays
a result, whereas the append's would delete one. So either row stays until it is corrected with its stored time.

**Tests.** The loss has `test_a_result_in_utc_at_local_midnight_is_appended_as_timed`. The expected failures are
`test_a_date_at_the_local_midnight_of_a_utc_column_is_corrected` and `test_a_dated_correction_replaces_a_summer_midnight_in_utc`.
