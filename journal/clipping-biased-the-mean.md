# The bound on a subject's term biased a head's mean

**Found by** an independent test of the clients. A stay's outcome that is predicted at every hour ended at 57 to 71% of the true risk, and a log-normal cost 12 to 14% too low.

**Cause.** A subject's gradient is clipped, so that the noise covers it. The bound was fixed, and these labels exceed it on one side only: all rows of a positive stay err in one direction,
and so does a long tail.

**Fix.** Each site adds up by how much its subjects exceed the bound, at most once the bound for each, and that sum has the head's noise. The coordinator widens the task's unit
while the sum is above twice its noise, by at most a factor of 2 in a round and 8 in all, and narrows it again otherwise. The bias of the clipping then stays near the size of the noise. A wider unit
makes every subject's term smaller against the same noise. A fixed wider unit was not an option: it would triple the noise of an hourly task that is positive for only a few hours.

**A small federation** cannot tell a few clipped subjects from the noise, so the unit stayed narrow. A regression's sum of excesses is therefore signed, reaches 9 standard deviations, and corrects the bias directly.
A subject adds no more to it than before. Cells are predicted over observed for a log-normal label at 10 sites of 50 subjects, over 8 to 12 seeds.

| Attempt | Mean | Standard deviation |
|---|---|---|
| Before | .81 | .06 |
| Widening at a third or a quarter of the former target | .91, 1.06 | .17, .12 |
| The signed excess, up to 5 error units | .90 | .05 |
| The same up to 2.5 units, with a unit of at least 2.5 standard deviations. It would add noise to every well-fitted head | .97 | .04 |
| **The signed excess, up to 9 standard deviations** | .93 | .07 |

**What remains.** One subject of these 500 can be 8% of the mean, and the noise must hide that subject. So an error under 5% with every seed stays an expected failure. [A later fix](low-mean-risk.md) removed most of the further bias of unmasked rounds.

**Tests.** In `tests/learning/test_pooled_fixed_point.py`, the hourly outcome the skewed label, and the long tail on average.
