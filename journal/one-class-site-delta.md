# A site with one class sent a huge first delta

**Found by** two independent tests, of the masked round and of a real cluster on PhysioNet 2019. Small sites without a positive were flagged or suspended in round 1.

**Cause.** A local step's rate is the errors' RMS over the gradient's RMS, so that the errors' size cancels. The gradient came from *centered* errors and the
numerator from uncentered ones. Under a constant first head, a site with one class has equal errors, the centering removed nearly all of the gradient, and the rate
rose in proportion. The privacy noise passes through the same rate. The site also measured its errors against its own label variance, which is nearly 0.

**Fix.** The numerator uses the centered errors. Until the federation has measured a binary task's squared error, the expected one is at least the default of 0.1 that the plan assumes.

| First delta over the largest expected one, PhysioNet 2012 | Before | After, 3 seeds |
|---|---|---|
| 17 sites of 1 to 300 stays without a positive | 0.6 to 28.5 | 0.02 to 0.13 |
| 5 sites with both classes | 0.06 to 0.18 | 0.06 to 0.23 |

**Cost.** A rare outcome's first step is shorter, by the root of its prevalence over 0.1. Its signal and its noise shrink alike.

**Test.** `tests/learning/test_one_class_sites.py`.
