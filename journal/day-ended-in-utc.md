# A date ended in UTC although the offset was stated

**Found by** an independent test of the clients, in two forms. At -08:00, a DATE column was known from 16:00 of its day, and 531 of 600 risks
were wrong. And once `import.json` stated the offset, an overlapping append stored every dated result twice, so that 430 of 600 were.

**Cause.** Both kinds of date end at 23:59:59.999999 in UTC. Under the stated offset, that was neither the end of the day nor a date.

**Failed attempts.** Independent checks found a regression in each of two attempts, so both were undone.

1. The reader and the append took that instant for the end of the local day, and labels of `--prediction-date end` moved too. West of Greenwich, a
   dated label at 00:00 UTC then lost the previous day's results. A label that 0.4.0 had stored twice conflicted with itself after a correction.
   And 0 of 300 predictions joined their label file by subject and time.
2. Dates stayed in UTC for a subject whose labels were all dated. That depends on the loaded tasks: beside a task with timed labels, 232 of 300
   risks changed with `--task`, by up to .31.

Moving the labels at 00:00 UTC was rejected, because a real 00:00 UTC would then see hours of timed results.

**Fix.** Both attempts lacked one fact, whether a label at 00:00 UTC is a date, and used one time for two jobs. Now:

- The stored time identifies a row, in appends, predictions and the inspection. Only the features use the hospital's day. So no label conflicts
  with itself, predictions join their label files, and placeholder dates are recognized as before.
- The type DATE and the time 23:59:59.999999 show a date. For a label at 00:00, the import records the cell's kind in the file's footer. MEDS
  forbids a further column, and a separate file would not follow a label file that is passed as an index.
- Dated labels move as the events do. East of Greenwich they had leaked too: at +08:00, one saw 8 hours of later timed results.
- Each row decides for itself, so neither `--task` nor another subject matters. A row at an unrecorded 00:00 UTC is read as in 0.4.1, from a second
  copy of its subject's events. So is a summer midnight west of Greenwich, which would otherwise lose the whole previous day.
- An append keeps a date in UTC where that subject has it so, and matches corrections by the date. Such a date is no evidence that its code's 00:00
  are dates, which would delete timed results.
- At +01:00, the import took UTC for a possible winter time, so a dated label in Berlin lost the previous day. Every release has written
  `format_version` into `import.json`, and the manual's statement has none, so that now tells a stated offset from London's summer.

**Cost.** The feature cache has format 3 and is rebuilt once. Under an offset it has 16 more bytes per row, and up to twice the events for a subject
with rows of both kinds. In a directory whose results are already doubled, both copies are now known at the same time, until an append repairs them.

**Measured.** A seeded model of appends, with the offset stated at a random point, failed 12 of 12 histories before the fix, and none of 120 at ten
offsets after it. Of the first reports' 600 risks, 0 and 1 now differ; that row is at a summer midnight.
In 12 directories that 0.4.1 had written without doubled results, no row's event counts were further from the model than before.

**An independent check of the fix** found six regressions, which no release has:

| Regression | Cause | Test |
|---|---|---|
| At +08:00, a dated code that repeats its label was a feature: AUROC 1.00 on random labels | That check compared only the stored times, and now also compares the hospital's | `test_a_code_with_dates_in_utc_that_repeats_the_labels_is_no_feature` |
| A task without numeric labels was refused | The flag for dates counted as a value column | `test_a_task_without_values_has_no_type_under_an_offset` |
| A label in two files of a task was two rows | Only one file had the record. The copies now share it | `test_another_tools_copy_of_an_imported_label_is_the_same_row` |
| Conflicting labels gave a traceback | The message did not expect the flag | The same |
| At +08:00, a label on the date of birth lacked the birth | The label moved, and the birth did not | `test_a_label_on_the_date_of_birth_has_the_birth` |
| A dated label replaced another tool's label at 00:00 UTC | An unrecorded 00:00 counted as that date. Unless the events were imported in UTC, that now needs a directory that `mtfed` created | `test_a_dated_label_does_not_replace_another_tools_label_at_midnight_in_utc` |

**Still open.** Five inputs have [two readings](ambiguous-inputs.md): an event and an unrecorded label at 00:00 UTC, a dated label that is stored at both
midnights, a summer date, and +01:00 in a file with `format_version`. Assuming daylight saving time for dates would leak an hour in Phoenix or Lagos.
Later fixes cover [the event](stated-offset-made-dates-times.md), [the summer date](dated-label-in-summer.md) and [the offset](edited-offset-of-one-hour.md).

**Tests.** `tests/data/test_stated_offset.py` has the model and the expected failures. The first reports have
`test_a_date_column_ends_at_the_stated_offset`, `test_a_timed_label_lacks_the_dates_of_its_day_after_the_offset_is_stated` and
`test_a_date_from_before_the_stated_offset_is_corrected`. The regressions of the failed attempts have
`test_a_dated_label_keeps_the_previous_day_after_the_offset_is_stated`,
`test_a_dated_label_keeps_the_previous_day_beside_a_timed_label_of_another_task`, `test_a_stated_offset_changes_no_prediction_time` and
`test_a_label_that_an_earlier_release_stored_twice_is_corrected`.
