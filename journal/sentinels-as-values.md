# A sentinel was a real, clipped value

**Found by** reading the project's records. -1 for a missing height entered the features as -5 std.

**Cause.** The schema and the inspection left sentinels out, but the features did not.

**Fix.** A sentinel is an event without a value if the schema rules it out: it is negative and the mean is at least the std,
or it is 20 std away. The schema decides, not the other subjects. In PhysioNet 2012 this changes 5,726 heights, 1,001
weights, 174 diastolic pressures and 12 sexes, all of them -1, and nothing in the other open data sets. A linear model of
mortality that was fitted to the old features scores .8757 on them and .8761 on the new ones, with the same mean risk of .142
to .143.

**Test.** `test_a_sentinel_is_an_event_without_a_value`.

**An independent check of the fix** found that a mapping factor hid a sentinel. Each conversion's image of the sentinels now
counts too: `test_a_converted_sentinel_is_an_event_without_a_value`.
