# A date ended in UTC although the offset was stated

**Found by** an independent test of the clients, in two forms. At -08:00, a DATE column was known from 16:00 of its day, and 531 of 600 risks
were wrong. And once `import.json` stated the offset, an overlapping append stored every dated result twice, so that 430 of 600 were.

**Cause.** Both kinds of date end at 23:59:59.999999 in UTC. Under the stated offset, that was neither the end of the day nor a date.

**Fix.** The reader and the append take that instant for the end of the local day, unless the event has an offset of its own. A label of
`--prediction-date end` moves too, because it would otherwise lose its own day's events. No file changes. The cost: predictions show that
label's moved time. A label at 00:00 UTC stays, because that is also a real time.

**Test.** `test_a_stated_offset_moves_the_stored_ends_of_days`, `test_a_date_column_ends_at_the_stated_offset`.

**An independent check of the fix** found two faults. West of Greenwich, a dated label at 00:00 UTC lost the previous day's results. The dates of a subject
with only such rows now stay in UTC. Moving the labels was rejected, because a real 00:00 UTC would then see hours of timed results. That real time still
sees its own day's dates, which is an expected failure. And a label that 0.4.0 had stored twice conflicted with itself after a correction. The local one now
counts. Tests: `test_a_dated_label_keeps_the_previous_day_after_the_offset_is_stated`, `test_a_label_that_an_earlier_release_stored_twice_is_corrected`.
