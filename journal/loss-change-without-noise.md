# The offset of a report canceled in a check of drift

**Found by** an independent test of the heads, in process. With three sites and one corrected label, the sites sent -5.04, 0.0 and 0.0. Release 0.5.0 has no such check.

**Cause.** A site subtracts two of its reports on one model, which have the same offsets. Only masked rounds then added noise, and none of that was constant, so daily checks could be averaged.

**Fix.** The change has a constant offset of its own, of a report's size. Under masks the sites share it: one for each of 240 sites would hide a drift. Without masks, each site adds all of it, and as much new noise in each check.

**Tests.** `test_a_check_of_drift_has_constant_and_new_noise` in `tests/model/test_released_values.py`, and one in `tests/learning/test_interval_counts.py`.

**Cost.** Without masks, the threshold assumes 3 squared offsets per site, and not 6 in all. For four sites and a binary task with a summed loss of 100, it rises from 30 to 36 (calculated).
