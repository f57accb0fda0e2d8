# A date ended in UTC although the offset was stated

**Found by** an independent test of the clients, in two forms. At -08:00, a DATE column was known from 16:00 of its day, and 531 of 600 risks
were wrong. And once `import.json` stated the offset, an overlapping append stored every dated result twice, so that 430 of 600 were.

**Cause.** Both kinds of date end at 23:59:59.999999 in UTC. Under the stated offset, that was neither the end of the day nor a date.

**Failed attempts.** Both forms are open. Independent checks found a regression in each attempt, so both were undone.

1. The reader and the append took that instant for the end of the local day, and labels of `--prediction-date end` moved too. West of Greenwich, a
   dated label at 00:00 UTC then lost the previous day's results. A label that 0.4.0 had stored twice conflicted with itself after a correction.
   And 0 of 300 predictions joined their label file by subject and time.
2. Dates stayed in UTC for a subject whose labels were all dated. That depends on the loaded tasks: beside a task with timed labels, 232 of 300
   risks changed with `--task`, by up to .31.

Moving the labels at 00:00 UTC was rejected, because a real 00:00 UTC would then see hours of timed results. Not tried: a command that
rewrites stored dates when the offset is stated.

**Tests.** The expected failures are `test_a_date_column_ends_at_the_stated_offset`,
`test_a_timed_label_lacks_the_dates_of_its_day_after_the_offset_is_stated` and `test_a_date_from_before_the_stated_offset_is_corrected`.
The regressions have `test_a_dated_label_keeps_the_previous_day_after_the_offset_is_stated`,
`test_a_dated_label_keeps_the_previous_day_beside_a_timed_label_of_another_task`, `test_a_stated_offset_changes_no_prediction_time` and
`test_a_label_that_is_stored_under_two_offsets_is_readable_after_a_correction`.
