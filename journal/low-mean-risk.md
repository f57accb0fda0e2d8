# A task's mean prediction ended too low

**Found by** a search for generated data that shows [the remaining bias under a budget](budget-lowered-the-risks.md). Its control, without a budget, had the larger bias.

**How it showed.** With the logit -5 + 3xy at three sites of 1,500 subjects, the mean prediction over the mean label was 1.31 at version 5, and fell steadily to .81. Without noise it ended at .75.

**Causes.** A trace of each round's sums beside the true errors showed the first two, and one under a budget the third.

1. **The bias lagged.** It took the head's fraction of its step, 15% at the end, while the encoder and the weights kept moving the mean output. Its gradient stayed 3 to 4 standard deviations from zero. That was .14 of the missing .19.
2. **Its gradient was not the mean error.** A row is divided by its embedding's norm if that is above the mean. The positives' norm was twice the mean, and the prior makes their risks too low. That was the other .05.
3. Under a budget, the tasks' shared bound also clipped that part of the error.
4. Without masks, a site lowered its 11 largest regression errors to the eleventh, which cuts off a long tail.

**Fix.**

1. The bias has the steady-state gain of a Kalman filter: near 1 for an exact sum, and about the former one for a noisy sum.
2. The terms have one more value, the error that the row weights omit. It is inside the subject's bound and has the same noise.
3. The shared bound restores it together with the bias's gradient.
4. The 11 errors become their mean. In it, an outlier counts up to the eleventh plus 10 times the gap to the twenty-second.

Cells are before and after, on seeds that chose no constant. Ratios are on the training rows, for the lowest task. Skill is 1 minus the test loss over a constant's, ×1,000. Runs of real and `hospital` sites without a budget have a tenth of the sites absent.

| Cohort | Runs | Predicted over observed | Mean skill |
|---|---|---|---|
| -5 + 3xy | 3 | .79, .95 | 515, 523 |
| -5 + 1.2x² | 3 | .81, .97 | 443, 447 |
| -6 + 3x | 3 | .85, .95 | 469, 473 |
| Log-normal, 3 sites of 170 | 6 | .81, .92 | -3, 5 |
| The same, of 1,500 | 3 | .91, .97 | 16, 18 |
| The same, 10 masked sites of 50 | 12 | .95, .97 | 10, 10 |
| PhysioNet 2012, 12 sites | 3 | 1.00, 1.01 | 193, 191 |
| The same, ε = 50 | 3 | .81, 1.01 | 111, 123 |
| 12 natural sites | 3 | .97, .99 | 214, 214 |
| The same, ε = 8 | 3 | .93, .99 | 151, 150 |
| 180 natural sites | 3 | .83, .91 | 114, 117 |
| `hospital`, 24 sites | 1 | .97, .96 | 255, 254 |
| The same, ε = 3 | 3 | .81, .80 | 61, 57 |

| Option that lost | Result |
|---|---|
| The posterior mean under a prior that falls with the rate, or with its square | With 36 positives, the RMS of the ratio's logarithm rose from .10 to .22 and .24 |
| A wider drift beyond 3 standard deviations, and a divisor that follows the noisy curvature | At ε = 2 it rose from .105 to .169 |
| Without the third part | .124 there, and .096 with it. The lowest ratio was .91, not 1.01 |

**An independent check** found that this caused a bug. Absent sites counted as noise of a fixed size, so when a site with a tenth of the subjects and most positives missed the last round, the ratio fell from 1.01 to .77.
The gain beyond the head's rate now fades as a few percent of the subjects are absent. The tables predate that; the 12 natural sites then had a skill of 215.

**Cost.** Updates have format 5. Without masks, a regression outlier raises each of the 11 equal errors by up to about one such gap.

**What remains.** With a tenth of the subjects absent in every round, the bias lags as before, and the first cohort ends at .82. That is an expected failure. The real cohorts showed no such lag.
With 500 subjects of a long tail, the noise moves the mean by 8% (standard deviation). One subject can be that much of it, and the noise must hide that subject: even an even average of 12 rounds leaves 5% (calculated).
The rest of the bias at ε = 3 had [another cause](budget-ignored-small-sites.md).

**Further attempts at absences.** None was kept, because each harmed another case. Cells are predicted over observed on all sites' rows, as the mean of three or four seeds. Unless stated, a tenth of the subjects is absent.

| Absence | Now | Fading by the root of the squared shares | The same, and forgetting a long absence | Subtracting the error's jump when an absence starts |
|---|---|---|---|---|
| The first cohort: one site, for the whole cycle | .84 | .84 | .94 | |
| The same from round 8 | .83 | .83 | .91 | **.78** |
| The same, with a random 2 of 20 sites | .88 | .88 | .89 | |
| A site with most positives, in the last round | .91 | .91 | .91 | .99 |
| In the last 3 rounds | .74 | .74 | .72 | .85 |
| In the last 6 rounds | .60 | | | .82 |
| Ten small sites with most positives, in the last round | .91 | **.78** | **.78** | |
| A fifth of 1,500 like subjects, from round 9 (lowest seed) | .91 | | | **.77** |

The sums cannot tell the encoder's drift from an absent site's other prevalence. The sixth row is a further expected failure: the head fits the sites that deliver, and a `return` cycle needs 25% more labels.

**Tests.** In `tests/learning/test_pooled_fixed_point.py`: the interaction, the site that misses the last round, the strong outcomes under a large budget, and the long tail without masks. The long tail's noise is an expected failure there.
