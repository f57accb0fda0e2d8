# Stating the offset turned dates at 00:00 UTC into times

**Found by** the review of [the fix for dates in UTC](day-ended-in-utc.md). At +08:00, such a result was known 16 hours before its day ended.

**Cause.** In a column without a zone, the reader looked for dates only at the hospital's midnight.

**Fix.** Under a stated offset, it also looks at 00:00 UTC, as it does in a column with the zone UTC and for rows that are appended in UTC. The import
marks the times that state the hospital's offset, which stay times.

**Cost.** One more pass over the times. A code whose real times pile up at 00:00 UTC, such as a dose at 08:00 at +08:00, has
[the same bytes](ambiguous-inputs.md). It is now known only at the end of its day unless its `times` are verified, and under a budget so is every event at that instant.
A late result is the lesser fault.

**Tests.** `test_a_date_that_was_imported_as_midnight_in_utc_stays_a_date_after_the_offset_is_stated`,
`test_dates_at_midnight_in_utc_are_read_equally_without_a_zone`, `test_a_daily_result_at_midnight_in_utc_is_known_at_once`.

**An independent check of the fix** found that it also delayed results that had been imported as `08:00+08:00`, under 0.4.2 or before `import.json` was
rewritten: 299 of 300 risks changed, by up to .49. So the rule now needs the import's record that those rows were in UTC, which an edit of the file
keeps. Without that record the leak is open again, and the first test above is an expected failure. Test:
`test_a_result_that_was_imported_with_its_offset_stays_a_time_after_the_zone_is_stated`.
