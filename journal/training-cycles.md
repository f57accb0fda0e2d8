# Training that ends, and restarts

This entry replaces the cycles of [training-round](training-round.md), and [schedule](schedule.md).

**Problem.** In release 0.2.0 the rate only decayed. A converged federation sent full updates for ever, which cost 262 GB a year and let noise
average out for an observer. A cycle started when registered counts grew, so a task whose sites missed the cycle was never trained again.

**The end.** A cycle ends at 3% of its peak rate. A validation round's step is five bytes, and its version has its parent's model, including the
pending change: applying that would release an encoder that the heads were not fitted to. The half-rate age is limited to 6 to 12.5 rounds. Below 6,
the heads of a small federation had not converged. At 240 sites, 12.6 in place of 15.8 was no worse (mean gap -5 against -6 at round 10).

**Restarts.** Each rule reads only public counts or sums.

| Rule | Alternative, and why it lost |
|---|---|
| Growth: delivered counts over 1.2 times the registered ones at the cycle's start | Against the delivered ones at the start, a site that was absent then would start a cycle |
| Return: delivered counts over twice their rate-weighted mean in the cycle | "Every site that ever delivered" misses an outage from round 2 on. A factor of 1.2 fires when one large site of seven returns |
| Shift: the summed loss against the sum of the sites' own baselines | A reference at the coordinator restarted falsely in 40 of 40 simulated weeks of a prototype, because absences change the population |

The shift threshold has two standard errors, where the prototype had one: 20% new subjects move a rare task's loss by about 0.7 of one
(calculated), and 14 tasks are tested in every round.

**What went.** A fall of the validation scores no longer cuts the rate. Without per-site reports, absences move the scores by more than a real
fall, and in 0.2.0 an outage had cut a peak to 0.4. The one detector of falling scores is now that of [best-version](best-version.md). The
restart peak is .25 and not .5, at which the prototype lost .005 after growth.

A shift during a cycle is not detected, because each round has another model and so another baseline.
