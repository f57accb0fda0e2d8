# A challenger without any known gain was promoted

**Found by** reading the project's records.

**How it showed.** After a cycle at ε = 8, a challenger at ε = 2 replaced the model. At three sites of 100 subjects, a challenger that was a constant replaced a head with an R² above .4.

**Cause.** An unknown gain counted as its prior mean, which is 0 for unchanged data, and a sum of 0 promoted. And under budgets every gain was unknown, at any size: such a site reserves no validation subjects, so it paid for the comparison of none.
The test of that comparison had given its sites a `tuning` split.

**Fix.**

1. A site with a budget compares the models on its training subjects, as its finishing rounds do. The release has the same bound and cost.
2. Each finished head records the sum of its subjects' weights, which grows with the root of the budgets' cost. If the two models' differ by a quarter, the prior moves by 3% toward the more precise one. It is the largest sum of the finishing rounds: an independent retest noticed that one absence would lower the last round's.
3. If a task's gain is unknown, lacking evidence in only one model counts 5% against that model.
4. A sum of exactly 0 keeps the served model in a cycle that the data has started.

| Option | Why it was not built |
|---|---|
| A tie always keeps the served model | `admin retrain` would never take effect with few subjects or without `reports_metrics`, although it is the repair for most faults in the changelog. So a requested cycle still wins if nothing separates the two models |
| The model with the higher `evidence` wins a tie | After a change of the labels that no site reports, the served model's evidence is about the old ones |

**Cost.** A site with a budget scores both models in the last round of a cycle, on four rows of each subject, or with a custom encoder of half of them. That takes no longer than a training round (calculated). The early comparisons have no time for it, so budgets alone promote no challenger early. A model that has memorized them is favored, as far as its budget lets it, and so is one that was trained before the site had a budget.

**Tests.** `tests/learning/test_uncertain_challengers.py` and `tests/aggregation/test_unknown_gains.py`.
