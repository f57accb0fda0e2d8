# Hour 24 was a date after `--time-unit hours`

**Found by** an independent test of the clients. Beside hourly vital signs, a creatinine at hours 24 and 48 was a day late. 599 of 600 risks were
wrong, by up to .55.

**Cause.** Without a budget, [the record of offsets](dates-in-2000.md) counted only if nearly all of the directory's events were whole days.

**Fix.** With that record, no offset under 10 years is a date. Each event decides for itself. The cost: an export
that rounds its offsets down to whole days states results before they were known, as it already did if all of its codes were rounded.

**Test.** `test_a_daily_offset_is_no_date_beside_hourly_ones`.

**An independent check of the fix** showed that cost with `--time-unit days`, where a day of the stay is usual: 597 of 600 risks depended on later
results. `import.json` now records that unit, which keeps the earlier rule: `test_a_whole_day_beside_fractions_of_days_is_unknown_until_it_ends`.
