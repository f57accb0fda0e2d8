# A summer date in UTC was known from its start

**Found by** an independent test of the data commands.

**Cause.** `import.json` has one offset, at which a summer midnight is 23:00.

**Fix.** The reader also converts the times to the most common zone with that standard offset. Its midnight is a date for a
code that has dates at the standard offset, or 90% of its times there. A field for the zone was rejected, since stored
directories lack it. The cost is one more pass over the times. At a hospital without daylight saving time at such an offset,
those codes' 23:00 in summer is known a day late, and under a budget every code's.

**Test.** `test_a_summer_date_in_utc_is_unknown_until_it_ends`, `test_a_daily_event_at_23_is_no_summer_date`.
