# Under a budget, pH with the default scaling is worse than a constant (open)

**Found** from a tester's lead. On PhysioNet 2012 at 12 sites with ε = 8, the second day's pH has a mean R² of -.33 over six seeds, and .16 with its `mean` and `std`.

**Cause.** A site releases its squared errors on the scale of a `std` of 1, and pH's is 0.06. Their noise then sets the head's error unit: the mean squared error read .004 to .04 for a true .003.
The first Newton step also has the unit of a bias that is still far from 7.4, and its noise stays in the weights.

| Attempt | Mean R² |
|---|---|
| [The faster bias](low-mean-risk.md) | -.20 |
| Holding the weights while the mean error is most of the squared error (not kept) | -.39 |
| The same, with squared errors that are released relative to the last round's (not kept) | -.24 |

**A third attempt** asked what any better estimate of the unit could give. A relative release has 22% noise in the test's federation, so the squared error can fall about 4.5-fold in a round (calculated).
With that sequence imposed without noise, four seeds had an R² of -.19 to -1.5, against -1.5 to -8.8. With only the right `mean` they had -.32 to -3.2, and with `mean` and `std` .16 to .20. Ten rounds are too few to find the scale and then train.

Labels with a standard deviation of 0.1, 0.2, 0.3 and 0.5 had a lowest R² of -1.3, -.41, -.66 and .14. A site now warns below 0.4, in its log and in `site check`. It does not leave the task out, because that would be an exact test of its labels.

**Test.** `test_a_narrow_label_with_the_default_scaling_beats_a_constant_under_a_privacy_budget` is an expected failure.
