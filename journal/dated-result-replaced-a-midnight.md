# A dated result replaced a timed one at 00:00

**Found by** an independent test of the clients. With `--dated-results replace`, one heart rate with only a date deleted the 00:00 of that day's hourly
series. A correction at 00:00 deleted the dated result in turn.

**Cause.** One dated result made every 00:00 of its code a date, although the features read them as times.

**Fix.** With `replace`, a 00:00 stays a time if its subject has the code at times of day and the code's events do not pile up at 00:00. A dated result
with the same value is a repeat, so exporting stored midnights as dates still repairs them. The cost: a dated correction of such a 00:00 stays beside it.

**Still open.** Any other 00:00 has [two readings](ambiguous-inputs.md), and is taken for a date.

**Tests.** `test_a_dated_result_and_an_hourly_one_at_midnight_do_not_replace_each_other`,
`test_a_result_at_midnight_that_is_exported_again_as_a_date_is_stored_once`.
