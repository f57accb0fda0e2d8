# Under a budget, pH with the default scaling was worse than a constant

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

Labels with a standard deviation of 0.1, 0.2, 0.3 and 0.5 had a lowest R² of -1.3, -.41, -.66 and .14. A site cannot leave such a task out, because that would be an exact test of its labels.

**Fix.** All three attempts estimated the scale from sums whose noise has the assumed scale, which takes a round for each factor of a few. The first round now sums `exp(i w label)` at eight frequencies, each three times the last.
Every term has modulus 1, so one release resolves any mean within ±20 and any deviation down to 0.005. The second round sets the bias and the squared error from it. The head's prior, damping, step limit and drift, and the bound on the
encoder's errors, are multiplied by `TaskState.label_unit`. A label with one frequent value has a modulus that never falls, and keeps the unit 1. The warning is deleted.

| The test's federation: 1,200 subjects, ε = 3, a highest R² of .20 | R² by seed, measured |
|---|---|
| [A budget that reaches the finishing rounds](budget-fits-the-cycle.md), alone | -1.3 to .01 |
| With the measured mean and unit | .06 to .18 |
| And the squared error capped at the measured variance, which its noise exceeded tenfold | .10 to .20 |
| The same code on labels with a mean and a deviation of 0 and 1, 12 and 4.5, or 1 and 0.3 | .13 to .19 |

Not built: a fine histogram, whose noise adds up over the bins of a wide label; and rewriting the task's `mean` and `std`, which the sites' unit checks and every export read.

**Test.** `test_a_narrow_label_with_the_default_scaling_beats_a_constant_under_a_privacy_budget`, and `tests/learning/test_budget_shares.py`.
