# What a bound on one subject in a validation report costs (open)

**Found by** `tests/model/test_released_values.py`. Every other sum of a task has new noise of twice one subject's effect. In a masked report, one extreme subject with 40 rows exceeds half of the noise in 44 of 50 sums.
It moves a regression's `loss_sum` by 38 beside noise of 2, and an outcome's `label_sum` by 5.4 beside 1.

**Cause.** A report's noise was sized for an ordinary subject. The bounds are far wider: a subject weighs up to 3, a log loss reaches 13, and a squared error 100.
And the [probability of a flip](validation-reports.md#noise) follows the site's minority class, so one subject also changes other subjects' randomized labels.

## Options

| Design | New noise of a masked sum: an outcome's labels, its loss, a regression's loss |
|---|---|
| The present one | 1, 8, 2 |
| Noise of twice the present bounds | 8, 80, 600 |
| Narrower bounds: every subject has the weight 1, logits are within ±8, and a regression's errors within ±2.5. The standard errors and the check of drift allow for the noise | 2.7, 22, 12.5 |

The metrics are those of one trained model on the 12 natural sites (seed 71), which have 754 to 1,289 validation subjects per task. A range is the 16th to 84th percentile over 100 draws of all noise.
Exposure is the AUROC with which an observer tells the only positive among a site's 12 validation subjects from another positive. It has the site's report on that model, with one sum's new noise for each absence.
That is simulated for 2,000 sites from the outputs of `aki_after_24h`, with a standard error of .01. The site's own report without that noise gives .61 in every design. The scripts are not committed.

| | Without noise | Present | Twice the present bounds | Narrower bounds |
|---|---|---|---|---|
| Exposure after one / seven absences | | .57 / .59 | .49 / .53 | .54 / .57 |
| AUROC of `aki_after_24h` | .775 | .75 to .81 | .73 to .84 | .74 to .81 |
| Of `sepsis_hourly` | .801 | .72 to .89 | .56 to .74 | .70 to .85 |
| Of `sepsis_next_12h` | .735 | .64 to .82 | .48 to .69 | .58 to .78 |
| Predicted over observed, `sepsis_hourly` | 1.19 | 0.96 to 1.61 | 0.70 to 2.55 | 0.45 to 0.85 |
| The same, `sepsis_next_12h` | 1.21 | 0.86 to 1.89 | 0.54 to 2.29 | 0.69 to 2.19 |
| R² of `peak_creatinine` | .923 | .91 to .94 | None in any draw | .90 to .94 |

- **Twice the present bounds** leaves no R², and takes a rare task's AUROC toward chance.
- **Narrower bounds** report wrong values. With equal weights, an hourly task's predicted over observed is 0.62 instead of 1.19 without any noise, because the model is calibrated for other weights.
  Six tests of `test_validation.py`, `test_validation_rounds.py` and `test_reported_metrics.py` fail. Three of them are those of a long-tailed label's R², and the others state the present weight and noise.
- **They are no bound either.** 6 of the 50 sums still exceed half of their noise. At a site without a positive, the first one moves `label_sum` by 3.0 beside noise of 2.7, although its own term is at most 1.33. The rest comes through the probability of a flip.

**Decision.** Neither is in the tree, and `test_the_noise_of_a_validation_report_is_twice_one_subjects_effect` stays an expected failure.
A bound needs a probability that the plan sets from the federation's prevalence, and a public limit on the weights, which a task's `row_ratio` could give. Both change the plan's format, and were not built.
