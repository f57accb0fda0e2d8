# `--dated-results add` keeps a wrong result at a real 00:00

**Found by** an independent test of the clients. With verified times, or with offsets of whole days, a corrected result stayed beside its
correction. 53 of 600 risks were wrong, by up to .33. This is open.

**Cause.** [The append](append-corrections-of-dates.md) takes those times for dates.

**Failed attempt.** The append took them for times, as the reader does. An independent check showed that late diagnoses of a day then replaced
its stored ones, despite `add`: 282 of the MIMIC-IV demo's 2,281 remained. That loss is worse, so it was undone. The row is a correction or
[a second result](second-result-of-one-time.md), and only the option can say which. Without it, the append refuses.

**Test.** `test_dated_results_decides_about_another_result_at_a_literal_midnight`, and the expected failure
`test_a_correction_at_hour_24_replaces_its_result_although_dated_ones_are_added`.
