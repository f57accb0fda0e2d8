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

## A long tail under correct scaling, and `coverage`

**Found by** an independent test of the fix above. On PhysioNet 2012 at 8 sites, the next day's white cell count had a reported R² of .61 for a true .35.
`coverage` was 1 although a site sent no report.

**Cause.** A report clips values to ±5 `std`, and the sums did not say whether that had happened. `coverage` counted every site that delivered an update.

**The true R² cannot come from these reports.** A label of 25 and one of 10³⁸ give the same report, by design (`tests/model/test_validation.py`), and their true R² differ.

| Attempt | Result |
|---|---|
| No R² if sites with a tenth of the labels lose a tenth of their variance (9befa35) | Undone. The ranking lost its score, so one absence made version 1 the best |
| A range of ±20, with noise that grows with the square | Not built. A log-normal label with a true R² of .60 has .67 at ±5 and still .64 at ±20. The noise would add a standard error of .3 at 120 sites with 2,000 validation subjects (calculated) |
| **A noisy count of the clipped subjects** | Chosen |

**Fix.** A report counts the subjects with a clipped label or prediction. It includes the training subjects, because small sites have too few validation subjects to show a tail.
If the count exceeds 3.5 times its noise and 0.01% of the subjects, the summary has `is_clipped`, and its score is `clipped_r2` in place of `r2`. The ranking and the check for
divergence read either, so the mark changes neither. A report also carries the site's training subjects, whose sum gives `coverage`. A converged model that 0.4.0 scored is scored once more.

On the real programs, with the labels' exact `mean` and `std` (one run, 8 sites of 1,000 stays):

| Next day's median | Beyond ±5 | True R² | `r2` | `clipped_r2` |
|---|---|---|---|---|
| Heart rate, haematocrit, sodium | Up to 0.07% | .71, .70, .65 | .69, .71, .63 | |
| Urea, glucose, platelets | 0.2 to 0.3% | .91, .17, .86 | | .92, .19, .91 |
| Creatinine, white cells | 0.8%, 0.2% | .89, .35 | | .93, .61 |

**Cost.** Two more values per task, and plan version 7. A label with a mild tail also loses the key `r2`. Fewer clipped subjects than about 1.75 times the root of
the site count plus 4 stay within the noise, and so unmarked. A task whose reporting sites hold under half of its labels has no calibration alert.

**Tests.** `tests/learning/test_reported_metrics.py`, and the long tail in `tests/admin/test_dashboard_page.py`.
