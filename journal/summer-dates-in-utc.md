# A summer date in UTC was known from its start

**Found by** an independent test of the data commands.

**Cause.** `import.json` has one offset, at which a summer midnight is 23:00.

**Fix.** The reader also converts the times to the most common zone with that standard offset. Its midnight is a date for a
code that has dates at the standard offset, or 90% of its times there. A field for the zone was rejected, since stored
directories lack it. The cost is one more pass over the times. At a hospital without daylight saving time at such an offset,
those codes' 23:00 in summer is known a day late, and under a budget every code's.

**Test.** `test_a_summer_date_in_utc_is_unknown_until_it_ends`, `test_a_daily_event_at_23_is_no_summer_date`.

**A later review** showed that cost: in Phoenix, in Brisbane, and after a first import with New York's summer offset, a dose at
23:00 was known a day late. An import now records `has_local_offsets`, and the guess then applies only to events that were
written in UTC. For those, a code whose summer dates are at the standard offset has no daylight saving time, unless its 23:00
is more common in summer than in winter. Under a budget, a summer 23:00 in UTC still has [two readings](ambiguous-inputs.md).
Tests: `test_23_is_a_time_of_day_beside_dates_without_daylight_saving_time`, `test_an_imported_offset_shows_that_23_is_a_time_of_day`.
