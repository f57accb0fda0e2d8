# Dates were taken for offsets if records started in 2000

**Found by** an independent check of the data fixes. An outcome of 2024 was known from the start of its day.

**Cause.** A median first event in 1999 or 2000 meant offsets. Under a budget, every time in those years did.

**Fix.** A subject has offsets if it has an event within three days of 2000-01-01, and none from 2010 on. Most subjects
decide, or under a budget each for itself. The cost: whole-day offsets that start later are known a day late.

**Test.** `test_a_date_ends_with_its_day_in_records_that_start_in_2000`.

**An independent check of the fix** found that offsets of 72, 96 and 120 hours were then dates, and so were late or refused.
The cause was that the import forgot `--time-unit`. It now records `has_relative_times` in `metadata/import.json`, which
release 0.4.0 refuses. Stored directories lack it, so most subjects starting on one day of 1999 or 2000 also means offsets,
except under a budget. A wider window was rejected, because it would bring the leak back.
Tests: `test_imported_offsets_of_whole_days_may_start_at_any_time`, `test_stored_offsets_of_whole_days_may_share_a_late_start`.

**A check of that fix** found that dates in Unix seconds, imported with `--time-unit seconds`, leaked with an AUROC of 1.00. The record
now covers only subjects whose first offset is under 10 years. Test: `test_dates_in_unix_time_are_no_offsets`.
