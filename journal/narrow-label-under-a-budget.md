# Under a budget, pH with the default scaling is worse than a constant (open)

**Found** from a tester's lead. On PhysioNet 2012 at 12 sites with ε = 8, the second day's pH has a mean R² of -.33 over six seeds, and .16 with its `mean` and `std`.

**Cause.** A site releases its squared errors on the scale of a `std` of 1, and pH's is 0.06. Their noise then sets the head's error unit: the mean squared error read .004 to .04 for a true .003.
The first Newton step also has the unit of a bias that is still far from 7.4, and its noise stays in the weights.

| Attempt | Mean R² |
|---|---|
| [The faster bias](low-mean-risk.md) | -.20 |
| Holding the weights while the mean error is most of the squared error (not kept) | -.39 |
| The same, with squared errors that are released relative to the last round's (not kept) | -.24 |

**Test.** `test_a_narrow_label_with_the_default_scaling_beats_a_constant_under_a_privacy_budget` is an expected failure.
