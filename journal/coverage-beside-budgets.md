# `coverage` was too high beside sites with a privacy budget

**Found by** an independent test of the masked round.

**How it showed.** With five equal sites, three of them with ε = 3, `coverage` was .79 for a true .40. The alert for miscalibration then judged a minority of the labels.

**Cause.** Such a site registers the count of a site without noise whose update is as precise, `n² / (n + k)`, where `k` depends on its budget. The coordinator knew neither `n` nor `k`.

**Fix.** The site also registers `n`, the noisy count that its budget has already paid for, and `coverage` divides by it. The weights stay as they were. Giving no `coverage` beside such a site
would have turned off the best version and both alerts of its tasks.

An independent test of this fix found a `coverage` of 1 once the budgets were spent, which by default is before the first cycle ends: such a site withdraws its tasks. Its last
noisy counts now stay in its record, and count until it is revoked or registers otherwise. The site also keeps registering them, because the record lacks those of a budget that was spent under 0.4.0.

**Cost.** `noisy_counts` in the registration, the site's record and the plan. From both counts the coordinator can derive what one update costs of the site's budget, which it also sees in the spending. A site of
0.4.0 counts with its weight until it is upgraded.

**Tests.** `test_coverage_counts_all_labels_of_the_sites_with_a_budget`, and `tests/site/test_coverage.py`, which had .92 for a true .5.
