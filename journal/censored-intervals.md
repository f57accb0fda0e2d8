# Censoring within an interval biased the risks

**Found by** an independent test of the trained model, and one of end-to-end use, on release 0.5.0.

**How it showed.** With the horizons 30 and 365 days:

1. Follow-up with a mean of 60 days gave 2.0 to 2.7 times the true risk, as `converged`.
2. A site with 180 days of follow-up had only positives in the second interval. The sites with complete labels were then told that theirs were wrong.
3. If a tenth of the subjects reached the second interval, the finishing rounds halved its risk.
4. `init` accepted a horizon of 90 days for a definition that censors at 30.

**Causes.** Every event counted, and a censored row only if it had passed the interval's middle. That is right only for censoring that is uniform over the interval, and a constant hazard. Validation and the card had the same labels, so they could not show it. For 3, the linear path divided an output's sums by the subjects of the whole task.

## Options

| Option | Verdict |
|---|---|
| A piecewise exponential likelihood | Right only for a constant hazard, even without any censoring. It needs another loss in every sum |
| Inverse probability of censoring weights from each site's own labels | One subject changes the others' weights, which no bound on a subject's term covers. A site whose follow-up ends within an interval has no weights |
| A censored row is a survivor with the weight `odds(its time) / odds(the interval's end)` | Chosen. For each censoring time, the expected events over the weighted survivors are the interval's odds. Without censoring nothing changes |

The weight is applied by a draw, so that every sum, metric and check still reads binary labels. Weights on rows would have changed the samplers, the bounds, the validation's pairs and the card's counts. The draw loses some survivors, of which there are usually far more than events.

The odds need the hazard's shape. I simulated Weibull times with the shape k, 30 times each, with the noise of a round. The table has the estimated over the true risk at 365 days, as mean ± deviation.

| Subjects, risk | k | Follow-up | 0.5.0 | Constant hazard assumed | Fitted shape (chosen) | Kaplan-Meier |
|---|---|---|---|---|---|---|
| 13,500, .049 | 1 | Exponential, 60 days | 2.60 | 1.01 | 1.01 ± .12 | 0.91 ± .29 |
| | 0.5 | | 3.05 | 1.34 | 1.11 ± .16 | 0.99 ± .21 |
| | 2 | | 1.31 | 0.46 | 0.76 ± .29 | 0.98 ± .45 |
| | 0.5 | 180 days for 60% | 1.59 | 1.09 | 1.02 ± .05 | 1.01 ± .05 |
| | 2 | Uniform, 400 days | 0.78 | 0.78 | 0.99 ± .07 | 1.03 ± .08 |
| 30,000, .3 | 0.5 | Exponential, 60 days | 2.01 | 1.20 | 1.02 ± .04 | 1.01 ± .04 |
| | 2 | | 1.15 | 0.47 | 0.97 ± .07 | 1.02 ± .09 |
| 3,000, .2 | 2 | Exponential, 60 days | 1.21 | 0.46 | 0.63 ± .17 | 0.89 ± .42 |

The fit is a Gaussian process on the log hazard in the log time, averaged over three scales, of which one is a constant hazard. Where almost nobody is followed to the end, it leans toward that constant. Its RMS error was then still at most about that of Kaplan-Meier.

## Details

- The shape is one sum of 16 values for each output, in three training rounds of a cycle. One round could miss the only sites with a long follow-up, and every round would average the noise away.
- A site keeps the constant hazard's weights if the coordinator's would leave it fewer survivors than it has admitted, so its class minimum holds whatever the directive says.
- The baselines of revisions also use those constant weights. Otherwise a new shape would look like revised data.
- The shape is pooled over the sites, as a pooled Kaplan-Meier curve is. If the sites with a short follow-up also have another risk, both are biased a little.
- The path takes an output's own subjects from the round's sums. The finishing rounds clamp the path and the residual separately, and the served path clamps their sum. That differs only if one of them saturates, which it did because of the wrong count.

## What remains

An independent retest used log-normal times, so that sicker patients also have their events earlier. The mean risk at 365 days was .280 for a true .326, and `recalibrate` turned a correct .319 into .260.
All rows share one survivor weight, which is exact only if the odds of all patients are proportional within an interval. The simulations above had a weak effect of the features, which hid that.
A weight for each row needs the shape of that row's hazard, which the model does not have. More horizons give it, because a short interval has few censored rows. This is open.

**Cost.** A site splits its labels again three times in a cycle. Under a privacy budget, the sum takes 15% of those three rounds' cost, and 70% of a first round's.

**Tests.** `tests/learning/test_censoring.py`, `test_any_censoring_and_any_hazard_give_the_true_risks`, and the horizon's case in `tests/data/test_task_definitions.py`.
