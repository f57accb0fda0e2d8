# A dated label used an hour of later results in summer

**Found by** the review of [the fix for dates in UTC](day-ended-in-utc.md), which caused it for DATE labels west of Greenwich.

**Cause.** `import.json` states the standard offset. With daylight saving time, a summer day starts an hour earlier. Moving every date would instead show
a timed label in Phoenix its day's dated results at 23:00.

**Fix.** Each row takes the reading that cannot leak. A row with a summer date gets a third timeline, in which its own time and the events' dates follow
the most common daylight saving time of that offset. A timed row keeps the standard days, which end latest. A label that is stored at the hospital's
midnight is now recorded as a date too, in a second footer entry that 0.4.2 ignores. `time_zone` in `import.json` replaces the guess, for all rows.

**Cost.** Without `time_zone`, a dated summer label in Phoenix or Lagos lacks the last hour of timed results, which has [two readings](ambiguous-inputs.md).
Such a label and another task's timed one at the same stored time are two rows. The feature cache has format 4, and up to three copies of a subject's events.

**Tests.** `test_a_dated_label_in_summer_lacks_the_first_hour_of_its_day`. `tests/data/test_daylight_saving.py` compares seven zones with `zoneinfo`.

**Still open.** A date that 0.4.2 stored under a stated offset has no record, and so equals a label at 01:00 of summer time, until it is appended again:
`test_a_summer_date_of_an_earlier_release_lacks_its_first_hour`.
