# A same-day outcome was a feature if every time was 00:00

**Found by** reading the project's records. Another tool's MEDS with only dates, stored as timestamps, showed each label its
own day's events, against the changelog's promise.

**Cause.** The reader exempted a directory in which no event or label had a time of day. One appended row with a time of day
then changed every feature.

**Fix.** The exemption is gone, so such dates act as they do in a CSV file or a DATE column. The reader also no longer opens
the labels for this decision. The cost: a table whose features and labels share one date is refused with `missing_events`,
and needs `--prediction-date end`.

**Test.** `test_a_date_is_unknown_until_it_ends`, `test_an_append_changes_no_stored_date`.

**An independent check of the fix** found that it moved offsets of 24 and 48 hours by a day. The exemption therefore stays
for a directory whose median subject starts within a year of 2000-01-01, the origin of offsets. A record of `--time-unit`
would have missed stored directories. Test: `test_offsets_of_whole_days_are_no_dates`.
