# Under a privacy budget, an hourly task was fitted per subject

**Found by** an independent test of the clients. Even at ε = 50, the remaining hours of a stay were predicted at 68% of the truth, with an R² below 0.

**Cause.** A site with a budget draws one row of each subject, and gave it the weight 1. A short stay therefore counted as much as a long one, whereas other sites count rows.

**Fix.** The row has the weight of its subject's rows, over the federation's rows per subject. That ratio and the [clipped sum](clipping-biased-the-mean.md) are two more values of the same release, within the
same bound, so the privacy cost is unchanged. The site passes them on only if they exceed 3.5 times their noise.

Weighting only the head's terms gave 77% of the true risk on generated data, because the encoder's gradient still pulled toward the subjects' mean. Weighting both gives 92%. The rest is the bound on a subject.

**Test.** `test_every_row_counts_equally_under_a_privacy_budget`.
