# Hour 24 was a date after `--time-unit hours`

**Found by** an independent test of the clients. Beside hourly vital signs, a creatinine at hours 24 and 48 was a day late. 599 of 600 risks were
wrong, by up to .55.

**Cause.** Without a budget, [the record of offsets](dates-in-2000.md) counted only if nearly all of the directory's events were whole days.

**Failed attempts.** This is open. Hour 24 is an exact time, or a date that an export wrote as an offset. Independent checks found a leak in each
attempt. That is worse than a late result, so both were undone.

1. With that record, no offset under 10 years was a date. With `--time-unit days`, 597 of 600 risks then depended on later results.
2. Only `days` kept the earlier rule. With minutes since 00:00 of the admission date, 243 of 400 risks depended on later results, by up to .15.

**Tests.** The expected failure is `test_a_daily_offset_is_no_date_beside_hourly_ones`. The leaks have
`test_a_whole_day_beside_fractions_of_days_is_unknown_until_it_ends` and `test_an_offset_that_is_rounded_down_to_its_day_is_unknown_until_it_ends`.
