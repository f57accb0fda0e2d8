# Wrong metrics and recalibration for labels far from `mean` and `std`

**Found by** independent tests of the model's answers and of the dashboard.

| How it showed | Cause | Fix |
|---|---|---|
| With the default scaling, haemoglobin had R² 1.000 ± 0.001 for a true .69 | A report clips labels and predictions to ±5 `std`, so both became 5 | A site with over 4% of its labels beyond that range reports nothing for the task, and `site check` says why. No correct scaling has more, by Chebyshev's inequality |
| A stay in days was predicted 19% too low, also after `recalibrate` and `site export` | All three fitted labels that were clipped to ±20 | The limit follows the site's own upper quartile where that exceeds 2. An impossible label is still clipped |
| A log loss of 0.000, and a standard error of 0 | A noisy sum was clamped at 0, and the error was proportional to it | A loss is its posterior mean, as the AUROC already was. The error includes the sums' own noise, and R² is omitted if the labels' variance is within it |

A wider range was rejected: it bounds one subject's term, and the report's noise would have to grow with its square. For the same reason the metrics of a skewed label
describe that label clipped to ±5 `std`, which flatters its R² (.73 for a true .54 on a log-normal cost).

**Cost.** Such a task has no metrics, no best version and no `shift` cycle. A site with a privacy budget keeps the fixed limit of 20, because its quartile would depend on other subjects.

**Tests.** `tests/learning/test_reported_metrics.py`, and the default scaling in `tests/learning/test_pooled_fixed_point.py`.
