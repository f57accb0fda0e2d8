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

## A weight for each stratum of the risk

An independent retest used log-normal times, so that sicker patients also have their events earlier. The mean risk at 365 days was .280 for a true .326, and `recalibrate` turned a correct .319 into .260.
All rows shared one survivor weight, which is exact only if the odds of all patients are proportional within an interval. The simulations above had a weak effect of the features, which hid that.

| Option | Verdict |
|---|---|
| Inverse probability of censoring weights, from the pooled or the site's own follow-up | Not built. It keeps only the rows that were followed to the interval's end: 8% with a mean follow-up of 120 days. If the follow-up depends on a feature, the patients with a short one keep only their events |
| Several internal outputs for each interval | Not built. It changes every stored head, and each output needs its own minimum of positives |
| The same weights, for each of eight strata of the model's output | Chosen. The odds are nearly proportional within a stratum. A row is in one stratum, so a subject's bound and the noise of each value are unchanged, and its label depends only on its own features and the public model |

The Gaussian process now covers all strata. Its simplest prior has proportional hazards, and two others let the slope in the log time change with the logit. The sums are taken in rounds 0, 5 and 9. The mean of the last two replaces the first, in which the head ranks nothing.
`evaluate`, `recalibrate` and adaptation stratify by the version's outputs. A site scores its censored rows when the weights change, and once more with the cycle's final model, so that a restart gives the checks of drift the same rows.

The table has the fitted over the true risk of the interval from 30 to 365 days, before → after, for a logistic model of one feature. Each is the mean of 8 simulations, whose deviation is .02 to .05 for 9,000 subjects at a risk of about .3.

| Subjects, noise | Times | Exponential follow-up of 120 days | 120 days for 80% | 120 days for the sicker half |
|---|---|---|---|---|
| 9,000, 2 | Log-normal, risk .32 | 0.80 → 1.02 | 0.80 → 0.99 | 0.46 → 1.04 |
| | Exponential | 0.94 → 0.98 | 0.95 → 0.99 | 0.73 → 0.98 |
| | Weibull, k = 0.5 | 0.97 → 0.99 | 0.98 → 0.99 | 0.86 → 1.01 |
| | Weibull, k = 2 | 0.93 → 0.95 | 0.96 → 0.98 | 0.78 → 0.83 |
| | Log-normal, risk .04 | 0.81 → 0.75 | 0.83 → 0.86 | 0.22 → 0.34 |
| 1,500, 2 | Log-normal, risk .32 | 0.85 → 0.97 | 0.79 → 0.96 | 0.49 → 0.83 |
| 12,000, 10 | Log-normal, risk .32 | 0.78 → 0.97 | 0.78 → 0.95 | 0.45 → 0.97 |
| | Log-normal, risk .04 | 0.66 → 0.60 | 0.81 → 0.67 | 0.26 → 0.29 |
| 12,000, 30 | Log-normal, risk .32 | 0.77 → 0.78 | 0.77 → 0.86 | 0.46 → 0.86 |
| | Weibull, k = 0.5 | 1.07 → 1.13 | 1.00 → 1.13 | 0.85 → 0.99 |

Federations of five sites in process, with "small" and the horizons 60 and 365 days, gave these mean risks:

| Subjects per site | Times and follow-up | True | After |
|---|---|---|---|
| 2,000 | Log-normal, exponential | .320 | .304 |
| 2,000 | Exponential, 120 days for the sicker half | .280 | .264 |
| 2,000 | Log-normal in four features, 120 days at four sites | .245 | .255 |
| 400 | The same | .245 | .218 |
| 2,500, ε = 8 | Log-normal, exponential | .320 | .258 |

**What remains.** With few late events, or under a privacy budget's noise, the prior of a constant hazard outweighs the sums, and a steeply rising hazard is underestimated. Eight strata have eight times the noise variance in their total, so a few such cases are worse than before.
If no patient of some risk is followed to the horizon, no estimator has data for it.

**Cost.** The sum has 128 values for 16, and needs a pass over a head's sample of subjects in three rounds. A site scores its censored rows four times in a cycle. Without a budget, a site with more rows than 16 times a head sample's subjects scores those of a hashed sample, and the others get the weights of all strata together. A review found that one subject could displace others in both samples. The sampled sum therefore has √2 times the noise, and the rate of the scored sample is a power of two that follows no outcome. A fit takes about 10 ms for 2, which made `evaluate --by` four times slower. The resamples of that and of `site compare` therefore share one fit, so their intervals of the losses omit its error. Under a privacy budget, the sum takes 15% of those three rounds' cost, and 70% of a first round's.

**Tests.** `tests/learning/test_censoring.py`, `tests/model/test_event_time_samples.py`, `tests/learning/test_censoring_without_proportional_odds.py`, `test_any_censoring_and_any_hazard_give_the_true_risks`, and the horizon's case in `tests/data/test_task_definitions.py`.

## Attempts at a steep hazard with few late events

None was kept. Each cell is the geometric mean of the fitted over the true risk from 30 to 365 days, and the RMS of its logarithm, in 18 simulations with three kinds of follow-up and exact outputs. The last column is over eight kinds of times and risks.

| Change | 9,000 subjects, noise 2: rare, log-normal | 1,500, 2: the same | 12,000, 100: common, log-normal | 12,000, 100: common, exponential | 12,000, 100: all |
|---|---|---|---|---|---|
| None | .84, .26 | .55, .68 | .75, .31 | .97, .08 | .302 |
| No prior of a constant hazard | .87, .22 | .55, .69 | .76, .30 | .97, .13 | .307 |
| The strata's times at risk shrunk toward a common curve | .84, .26 | .56, .68 | .75, .30 | .98, .08 | .304 |
| The strata's levels centered on their logits | .85, .25 | .56, .67 | .75, .30 | .98, .07 | .299 |
| All three | .87, .21 | .57, .67 | .76, .30 | .98, .11 | .302 |
| Times at risk without noise, as a bound | .87, .21 | .56, .68 | .77, .28 | .99, .08 | .303 |

With only the widest priors, the third column rose to .82 in 12 simulations, and the last to .327 from .297. So the limit is the information in the events, and not the estimator. A sum of a few moments in place of 64 bins would have about a quarter of the noise (calculated), and a noise of 30 gives .85. It needs another format, and was not built.

The rows that a large site does not score keep the bias of a shared weight: with an eighth of them scored, the risk is .82 of the true one. Leaving their subjects out would remove that bias, but changes the site's counts, and was not tried. All of these cases are expected failures.
