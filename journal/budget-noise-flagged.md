# The noise of a budget was taken for a fault

**Found by** the independent check with 1,000 sites.

**How it showed.** A correct site with ε = 8 and `round_count = 2000` flagged one update as scaled down, 1 of 15,750 such updates, and `mtfed status` named it as faulty.

**Cause.** The limits of a head's gradient and norms followed from the site's count, with room for the noise of a site without a budget. At a `budget_gain` near 1 the budget's own noise was .59 of the gradient's limit, and the gain that undoes the clipping can triple it.

**Fix.** Each of the two limits is at least the [field's own](oversized-statistics.md), which has the budget's weight, gain and noise.

**Cost.** A fault at such a site must exceed that noise to be flagged.

**Test.** `test_the_noise_of_a_budget_at_its_full_weight_is_not_flagged`.
