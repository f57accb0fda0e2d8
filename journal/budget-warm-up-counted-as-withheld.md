# With budgets at all sites, no masked cycle converged

Found by an independent test of training: 5 sites with ε = 3 and no fault started a second cycle "because a task's sites returned", which spent the rest of the budget.

**Cause.** Under a budget the encoder has no gradient until a head has weights, which takes three rounds. Those rounds counted as withheld, and had over a fifth of the cycle's rates.

**Fix.** Beside a budget, a round counts as withheld only once a head has weights. `tests/learning/test_head_marks.py::test_a_masked_cycle_with_budgets_at_all_sites_ends_once` shows it.
