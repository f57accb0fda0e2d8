# Sites with a budget hardly counted in a head's mean

**Found** in the project's record, as [a limit](limits-of-a-budget.md). Beside one exact site of 8,000 subjects, six sites of 500 with a higher risk and ε = 3 left the mean risk at .68 of the truth, as `converged`.

**Cause.** A site scales its noisy sums down until their noise is its share, here to a tenth. That is right for sites that are alike, and wrong for the bias if they are not.

**Fix.** In a finishing round, a site whose released mean error is beyond its noise raises the weight of that error and of its curvature (`model/training/budget_bias.py`). This uses only released values, so it costs no budget.

| Gain, for an error of z standard deviations | Higher risk | Alike |
|---|---|---|
| None | .68 to .70 | 1.00 to 1.02 |
| 1 | 1.01 | 1.00 to 1.05 |
| 1 - 2 / z² | .98 to 1.00 | 1.01 |
| 1 - 4 / z² | .94 to .97 | 1.00 to 1.02 |

Those are three seeds of the case above. The kept rule has 3, and two limits that were calculated. A site whose noise exceeds any plausible error gains nothing, or many tiny sites would add their noise.
And the weight is at most 1.4 times the exact sites' share of the subjects. Otherwise one distinct site would outweigh all ordinary sites with a budget, which keep their low weight.

| Exact subjects | Sites with a budget | Before | After (two seeds) |
|---|---|---|---|
| 8,000 | 6 of 500, with a higher risk | .68, .68 | .96, .95 |
| 8,000 | 6 of 500, alike | 1.01, 1.01 | 1.01, .99 |
| 1,000 | 12 of 500, one with a higher risk | .84, .86 | .92, .92 |
| 3,000 | 12 of 100, alike, ε = 1 | 1.00, .98 | 1.03, .98 |
| 1,000 | 6 of 500, with a higher risk | .56, .57 | **.74, .75** |

**Open.** The last row is the cost of the second limit. A limit that follows the weight that the sites really took would need more than four rounds. `tests/learning/test_budget_bias.py` has the first two rows, and the last as an expected failure.
