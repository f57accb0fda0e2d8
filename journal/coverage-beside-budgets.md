# `coverage` is too high beside sites with a privacy budget

**Found by** an independent test of the masked round. **Open.**

**How it shows.** With five equal sites, three of them with ε = 3, `coverage` is .79 for a true .40. The alert for miscalibration then judges a minority of the labels.

**Cause.** Such a site registers the count of a site without noise whose update is as precise, `n² / (n + k)`, where `k` depends on its budget.

**Why it stays.** The coordinator knows neither `n` nor `k`, so a small site with a large budget and a large one with a small budget register the same. The site would have to register its noisy count too, which is already paid for. That change of the protocol has not been tried.

**Test.** `test_coverage_counts_all_labels_of_the_sites_with_a_budget`, an expected failure.
