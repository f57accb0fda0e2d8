# A mean risk that was mostly noise had no mark

**Found** in the project's record. With ε = 1 at six sites of 400 subjects, six tasks' mean risks were .23 to 1.6 times the observed ones, and no head was marked for that.

**Cause.** The finishing rounds tested a head's scale against their noise, but not its bias. The noise of the summed errors there is about as large as the number of positives.

**Fix.** The [choice of the sites' weight](budget-sites-in-the-bias.md) gives the bias's standard error. Above 0.15 logits, or 0.15 label units, the head has the mismatch `mean`, and so is `stale` wherever a state is shown. It starts no cycle, because another one would have the same noise.

| Six tasks with 7% positives at six sites | Standard error | Marked | Ratio of the unmarked |
|---|---|---|---|
| 400 subjects each, ε = 1, three seeds | .37 to 4.7 | 18 of 18 | |
| 800 each, ε = 3, two seeds | .09 to .19 | 3 of 12 | .91 to 1.15 |

A larger share of the budget for the bias was not tried. At ε = 1, even all of it would leave a standard error of about .3 (calculated).

**Cost.** Such heads were `converged` or `no_evidence`, and now raise the alert for stale heads until they are replaced. A head of an earlier release has no standard error, and so no mark. The error leaves out the clipping of long stays, and the noise of a time-to-event task's survivor weights.

**Tests.** `test_an_unmarked_head_has_about_the_observed_mean_risk`, and `test_a_head_whose_mean_the_noise_hides_is_marked_and_starts_no_cycle`.
