# One subject moved some sums by more than their noise covered

**Found by** a reading of release 0.4.2's cross-validation and outlier rule, and confirmed by removing single subjects. The same runs showed the fault in the squared errors, which is older.

Noise covers a subject if it is twice the subject's effect: 2.2 for 1.1. An observer with all other records then has an AUROC of .64 from one sum (calculated).

## Cross-validation

**Cause.** A subject also moves the other folds' predictors, without a bound. And the sums were constant while their noise was new in each round, so 14 rounds left a quarter of it.

**Fix.** In a predictor, no subject counts more than the median one, by its rows' distance from the mean. Each sum also has an offset that is keyed by its value and not by the round: 4.4 for the covariance, and 2.2 for the others.
The new noise of each round stays, because the other sites' offsets cancel in the difference that an absence shows.

Each subject was removed from sites of 20, 72 and 400, with the others' folds held fixed. The AUROC is calculated for the subject with the largest effect, from the mean and variance of the sums over 30 secret draws of the folds. Cells are the worst of 9 sites, before and after.

| Data | Largest change of the covariance | AUROC, 1 round | 14 rounds | 42 rounds |
|---|---|---|---|---|
| PhysioNet 2012, mortality | 2.0, 2.0 | .69, .60 | .92, .62 | .97, .62 |
| PhysioNet 2019, `sepsis_next_12h` | 2.2, 2.0 | .68, .61 | .93, .64 | .99, .64 |
| PhysioNet 2019, `sepsis_hourly` | 0.8, 0.6 | .55, .54 | .68, .54 | .77, .54 |
| `hospital`, readmission | 2.2, 2.2 | .73, .62 | .96, .65 | .99, .65 |
| 1 or 8 codes without signal | 7.1, 5.1 | .73, .61 | .80, .62 | .83, .62 |

With every value of one subject set to ±5, the largest change fell from 7.8 to 2.7, on four cohorts of 72 to 3,000 subjects. Their unaltered subjects reached 3.1. The variance changed by at most 1.14.

**The covariance's bound is measured, not proven.** Without a signal, one subject can reverse a predictor. The secret folds reverse it too, which is why the last row is no more exposed.
The expected failure removes one subject from each of 400 sites of 400, with a single feature and no signal. The change exceeds 5.1 at 9 of them, and reaches 14.6. Their AUROC was not calculated.
Two provable designs were rejected by calculation. Noise on the predictor acts like 4 random subjects per code, which halves the correlation with 600 codes and leaves a rare outcome none. The norm of the features' covariance needs their effective dimension.

## The outlier rule

**Cause.** The 11 largest errors became their mean. That spread an outlier over 11 subjects, each of which stayed within the bound.

**Fix.** An outlier counts in that mean with at most one error unit. The rest goes into its own term of `clipped_sum`, as under masks, so the bias is still corrected.

| Largest change of the head's terms | 0.4.1's rule | 0.4.2 | Now |
|---|---|---|---|
| 240 sites of 24 to 500 subjects, four labels | 1.2 to 1.9 | 1.9 | 1.35 to 2.2 |
| Parallel gradients, as in the test | | 3.8 | Under 1.1 |

The ranges are over two and three trained models. The highest values are single sites with creatinine. Any top-coding lets a subject move the level of 11 errors, so it cannot have the exact 1.1 of a masked round.
The expected failure has exactly 11 outliers among 72 subjects. Removing one lowers the other 10, and moves the gradient by 2.9, or by 8.7 with parallel gradients. Under masks it moves by 1.0.

## The squared errors

**Cause.** Their sum is not in error units, but had the noise of sums that are. A subject adds up to 6.25 mean squared errors: 25 in the test, and more with the default `std`. A stay with 40 times the mean row count added 10.

**Fix.** Each subject's part is clipped, and the noise is twice that limit. Top-coding no longer raises an error in this sum. It still gave a subject up to 2.7 limits at 24 subjects, and 1.6 at 72, so a top-coding site doubles its share of that noise.

**Failed.** Squared errors without any top-coding have an exact bound, but their wider unit took the R² of two sites of 20 subjects from .52 to .32.

## Cost

Cells are the held-out skill before and after, over 8 or 16 seeds. The two regressions have a standard error of .03 to .05, and the others of .006 or less.

| Two sites of 20, regression | Creatinine, 210 stays | No signal, 600 subjects | Hourly outcome, 120 stays | Mortality, 900 stays |
|---|---|---|---|---|
| .534, .546 | .716, .704 | -.005, -.006 | .534, .529 | .193, .191 |

A site's cross-validation reads its features four times, not twice.

**Tests.** `tests/model/test_sensitivity.py`.
