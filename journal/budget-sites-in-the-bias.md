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

**That rule was replaced**, because the last row stayed a quarter too low, as did sites with unequal budgets, and every version before the finishing rounds.

## The coordinator chooses the weight

A site's own error is too noisy to decide by, and the right weight depends on all sites. The sites now send five numbers that depend only on their costs and noisy counts (`learning/budget_weights.py`). From their sum, the coordinator knows for any gain
the noise of the mean error, and the share of the subjects that others stand in for. It takes the gain with the least expected error, if two groups of sites differ by 0.7 logits. The sites apply it in the next round: in a finishing round to the mean error,
and in a training round to all of the head's terms, with the noise of a single round, so that it is lower there.

| Option | Verdict |
|---|---|
| The sites send the rest of their error in a second sum | Not built. The coordinator could subtract it, and with it those sites' share of the noise that covers the exact sites |
| Groups differ by 1 logit | Measured below. Eight sites of 100 at ε = 1 then moved the mean of a like site of 3,000 to between .79 and 1.11, where it had been .95 to 1.03 |
| Mark the versions before the finishing rounds | Not built. The gain calibrates them |

Cells are predicted over observed risk with 1 logit, over all tasks and three seeds (two for the third row's "after"). A higher risk is 1.5 logits. Skill is ×1,000, at the end.

| Sites | Round 10: before | After | End: before | After | Skill |
|---|---|---|---|---|---|
| 8,000 exact; 6 of 500 with a higher risk, ε = 3 | .63 to .66 | .86 to .98 | .94 to .97 | 1.02 to 1.03 | 79, 77 |
| 1,000 exact; the same | .45 to .53 | .98 to 1.04 | .71 to .75 | 1.03 to 1.04 | 73, 103 |
| 2 of 600 exact; 5 of 500 with a higher risk; 4 tasks | .46 to .61 | .83 to 1.10 | .60 to .79 | .95 to 1.10 | 73, 102 |
| 2 of 1,500 at ε = 8; 4 of 700 with a higher risk at ε = 2 | .54 to .72 | .84 to .94 | .70 to .73 | .94 to 1.05 | 64, 93 |
| 3 of 1,000 exact; 2 like ones of 500 at ε = 3; 4 tasks | .90 to 1.14 | .92 to 1.13 | .94 to 1.07 | .94 to 1.17 | 70, 68 |
| 3 of 700 exact; 3 like ones at ε = 3; 4 tasks with 3% positives | .60 to 1.54 | .66 to 1.19 | .88 to 1.24 | .90 to 1.40 | 21, 21 |

With 0.7 logits, on 12 natural sites of which every second has ε = 3 (`benchmarks.exposure.cost --mixed`, seeds 81 to 83), the mean AUROC was .711, .706 and .708 before, and .717, .706 and .713 after.
The regression's R² went from .804 to .813. The risks' ratios were .87 to 1.01, and are .89 to 1.08. No head was marked. Without a budget, no sum and no step changes.

Beside exact sites, a regression or a task with several rows per subject has a wide limit on a subject's error, which multiplied the budgets' noise. Sites with a budget now clip to a narrower one, by the noise that their gain adds.
The figures above predate that. Cells are for 2 exact sites of 900 and 4 of 700 at ε = 3 with three rows per subject, and for a log-normal label at 3 exact sites of 1,500 and one or three like ones of 700.

| Limit | Standard error of an outcome's bias; a regression's | Mean ratio of the log-normal label |
|---|---|---|
| Before any gain | | 1.00 (ten seeds) |
| The wide one at all sites | .19; .12 | .89 (four) |
| The narrow one at all sites | .07; .04 | .93 (ten), lower on nine |
| The narrow one only under a budget (chosen) | .07; .05 | 1.01 (six) |

**Cost.** Where the sites are alike, the mean has more noise, as the last two rows of the table of ratios show. The plan and the update have one more field. The expected error that remains is [the head's mark](unmarked-noisy-mean.md).

**Tests.** `tests/learning/test_budget_bias.py`, and `test_small_sites_with_a_higher_risk_count_fully_under_a_privacy_budget` at round 10.
