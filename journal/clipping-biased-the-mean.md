# The bound on a subject's term biased a head's mean

**Found by** an independent test of the clients. A stay's outcome that is predicted at every hour ended at 57 to 71% of the true risk, and a log-normal cost 12 to 14% too low.

**Cause.** A subject's gradient is clipped, so that the noise covers it. The bound was fixed, and these labels exceed it on one side only: all rows of a positive stay err in one direction,
and so does a long tail.

**Fix.** Each site adds up by how much its subjects exceed the bound, at most once the bound for each, and that sum has the head's noise. The coordinator widens the task's unit
while the sum is above twice its noise, by at most a factor of 2 in a round and 8 in all, and narrows it again otherwise. The bias of the clipping then stays near the size of the noise. A wider unit
makes every subject's term smaller against the same noise. A fixed wider unit was not an option: it would triple the noise of an hourly task that is positive for only a few hours.

**What remains.** A small federation cannot tell a few clipped subjects from the noise. An unmasked round also makes each site's 11 largest regression errors equal.

**Tests.** In `tests/learning/test_pooled_fixed_point.py`, the hourly outcome and the skewed label.
