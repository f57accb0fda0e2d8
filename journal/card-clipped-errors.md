# The model card had false errors for a regression at the default `mean` and `std`

**Found by** an independent test of the trained model.

**Symptom.** Haemoglobin had an MAE of 0.015 g/dL (0 to 0.039) for an exact 1.27.

**Cause.** The counts clip the label and the prediction at 5 std, so both became 5. The bins are also too wide for labels that vary little, far from `mean` or at a much smaller scale.

**Fix.** The card reads that from the histograms, so stored evaluations are corrected too.

| The histograms show | The card |
|---|---|
| Over 4% of clipped labels, which no labels with that `mean` and `std` have | No figure, and the reason |
| Most errors in the two bins next to 0, and a mean error under 0.03 std | The same |
| Bins that cause over 5% of the labels' variance | No R², and the reason |
| Fewer clipped labels, beyond the noise | Each interval extends to the value with those labels at 10 std, their mean in the heaviest Pareto tail that has a variance |

A few labels far beyond 10 std, which the true `std` cannot have, still go unnoticed. Wider bins were not built: the noise of a bin counts with its squared value, and already gives R² an error of .16.

**Test.** `test_the_error_of_a_regression_is_right_with_any_mean_and_std` and `test_each_figure_of_a_regression_is_covered_or_withheld_for_its_scale` in `tests/tasks/test_card_figures.py`.
