# Which of the privacy faults are limits of the noise

Five known issues were examined again once cycles had finishing rounds. The default budget pays for 10 updates, so it ends before them. A `round_count` of 19 covers a small federation's whole cycle at the same ε.
Cells are measured on the cases of `tests/learning/test_pooled_fixed_point.py`, one for each seed.

| Case | 10 updates | 19 updates |
|---|---|---|
| R² of pH with the default `std`, 8 sites of 150, ε = 3 | -1.5, -2.4, -9.2, -10.7 | .05, -.28, -.12, .00 |
| Predicted over observed: one exact site of 8,000, and six of 500 with a higher risk at ε = 3 | .71, .69 | .67, .67 |
| The same ratio: a stay's outcome at every hour, 12 sites of 150, ε = 8 | 1.13, .92, 1.06, .93, 1.08, .93 | .88, 1.06, 1.15, .96, 1.18, 1.42 |

So 19 helps the narrow label and harms the hourly mean, and the default stays.

| Issue | Verdict |
|---|---|
| A narrow label | Still a fault, since more rounds remove most of it. A fix needs a cycle that fits the budget, and so a coordinator that knows the sites' remaining updates |
| Unequal weights | A limit. [Equal weights](budget-ignored-small-sites.md) made the mean less accurate where sites are alike. A weight that follows a site's own residual was designed and not built: the default budget is spent before the finishing rounds, which fit the bias to the other sites |
| The hourly mean | A limit. Its mean is 1.01 and its deviation .09. The sampling error of its 137 positives is .08 (calculated) |
| The margin of growth | A limit. The test's noise follows from its cost. At ε = 3, a task of 90 subjects registers the weight of 3, and counting it takes a tenth of the site's updates (calculated) |
| A rare task's positives | A limit of sums without differential privacy. No single sum causes it: each of them gives an AUROC of .53 to .67, and all together .73 / .76 |

## Exposure before and after

One run each of `python -m benchmarks.exposure COHORT --cycle-count 1`, on `hospital` with 24 sites and seed 11. Cells are the best statistic after one / repeated absences, with the control in brackets. The new run also scores the linear path's gradient.

| Subject | Targets | Release 0.4.3 | With linear paths, and without the fitted rules |
|---|---|---|---|
| The only positive | 24 / 24 | .68 / .66 (.62 / .60) | .69 / .70 (.64 / .64) |
| A rare task's positive | 121 / 99 | .74 / .76 (.55 / .58) | .73 / .76 (.57 / .59) |
| A regression's outlier | 8 / 8 | .72 / .74 (.67 / .69) | .77 / .82 (.71 / .63) |
| The only validation positive | 24 / 24 | .63 / .60 (.48 / .45) | .54 / .60 (.56 / .44) |

The standard errors are about .05, .02, .10 and .05. The path's gradient alone gives .60 / .58 for the rare task.

## Budgets at all sites in release 0.6.0

The manual's table was measured again at 6885fce2. Its mean AUROC fell from .717 to .706 at ε = 8, from .659 to .623 at ε = 3, and from .522 to .512 at ε = 1. So ε = 3 was repeated.

| Code | Mean AUROC with seeds 0 and 1 | Outcomes at chance |
|---|---|---|
| Release 0.5.0; seed 0 is its manual's figure | .659, .675 | 3, 2 |
| 1f69a036, before the coordinator chose the budgets' weights | .644, .600 | 4, 6 |
| With the later fixes | .623, .645 | 4, 2 |

One head that ends at chance moves the mean by up to .02, so two seeds do not establish the loss of about .03. But all four later runs are below both of 0.5.0, and the loss would predate 1f69a036. Its cause was not found.
