# A rare head at 180 sites followed its noise

**Found in** the project's own records. At 180 sites of 10 stays, `sepsis_next_12h` fell from an AUROC of .665 to .571 between 3ce46de and 69c315c. Later runs predicted 1.3 to 4 times its risk.

**Cause.** Since ac5b36f, the sites of a head's quorum add all of its noise. That quorum is at most 30, so 162 sites add 5.4 times the variance, not 1.35 times. The coordinator still assumed the former noise in its damping,
its floors and its widening of the bound. A bias's step had no damping at all, although its noise was 17 events against about 12 positives.

**Fix.** The coordinator counts the noise of all delivering sites. A bias takes the posterior mean of its step, and all of a step that is far beyond the noise. With 15 positives at 180 sites,
the RMS of the logarithm of predicted over observed fell from .78 to .29.

**Cost.** At those 180 sites, predicted over observed for `aki_after_24h` fell from .85 to .68, where a pooled model has .82. The bias's damping is the suspect.

**Not fixed.** With seeds 7 to 9, `sepsis_next_12h` has a mean AUROC of .56 (before: .53), and predicts 1.1 to 2.1 times its test risk (before: 1.3 to 4.0; pooled: 1.3). The ranking of such a head stays limited by the noise, which is the price of ac5b36f. Sharing it among the sites that the encoder's quorum implies was rejected, because an update can omit a task.

A quorum of 100 for every task leaves 1.6 times the variance. With the same seeds, the task then predicts 0.84 to 1.14 times its risk and is level with a constant, where its skill was -.02 to -.06. `aki_after_24h` rises from .760 to .784
and predicts .82 of its risk, but `sepsis_next_12h` stays at .56 and `sepsis_hourly` at .66. So the surplus noise explains the calibration, and not the ranking. Nor has the model a much better direction to borrow: the task's training head has an
AUROC of .51 to .56, and the head of `sepsis_hourly` .52 to .62. The training head of `sepsis_hourly` ranks better than its head (.687 for .657), but with a skill of .009 for .049.
`test_a_rare_task_at_many_small_sites_ranks_like_a_pooled_model` is the expected failure.

At 3 sites, a head with 30 positives still falls by up to .018 from its best, with two of six seeds by over the .01 of the expected failure in `tests/learning/test_targets.py`. Before the damping of a weak signal and of the bias, it fell by up to .05.

**A bound.** In the rare task's test, the exact gradient has a norm of 5.3 and ranks like the pooled model (.679 for .683). Each round's noise has a norm of 30. The mean of 12 noisy gradients ranks at .598, and that of 29 at .628. The head has .608.
So a better step on these sums cannot close the gap, and only less noise could. `test_an_hourly_task_at_many_small_sites_ranks_like_a_pooled_model` shows the hourly task's loss: .662 for .708.

**More damping** was tried for the head with 30 positives, with six seeds at 1064dc6. Its largest falls were .056 and .033, and its mean .022. Four times the noise's damping gave .041, .018 and .012, but cost a strong hourly outcome
with 120 or 200 stays .025 of skill. A head rate of 0.4 times gave .018, .014 and .010. Neither meets the test's .01, so neither was kept. Over ten seeds the mean fall is .016, against .008 in release 0.4.1, with other draws of the noise.

**Test.** `test_the_noise_of_sites_beyond_the_quorum_does_not_move_the_risk_of_a_rare_task`. Its limit of .4 holds for its 8 draws (.33), but not on average: over 192, the logarithm of predicted over observed has a mean of .00 and an RMS of .44.
So the test with 96 draws is an expected failure.
