# Fixed curves of each series: definition version 4

**State: in the product. The goal is missed.** On the test set, the mean gap to boosting falls from .024 to .009 at 12 sites, and from .030 to .018 at 120, against the published scores of version 3 on the same seeds. On 2012 it is .008, against .013 for version 3 with the new step gain and finishing.
On `default` at 24 sites, the mean test score of three new seeds is .8007, against .8018 for version 3, and equal at round 9. [Quality](../docs/quality.md#against-gradient-boosting) has the test scores.

## Problem

[encoder-search](encoder-search.md) reached LightGBM on pooled data with 3,000 Adam steps. A cycle on PhysioNet has about 7 rounds at a high rate, so 70 local steps.

## Method

Every figure is measured, with "small". Choices were made on the tuning split: 2019 at 12 natural sites, scored on all tuning subjects, and 2012 at 12 random sites. A cell is the mean over
tasks at the last training round, without `sepsis_next_12h`. The runs are the product's round with masks, noise and a tenth of the sites absent. **One run's mean has a standard deviation of about
.003**, so a single run shows only large effects. LightGBM has .790 and .827 there, which is optimistic, since it is tuned on a part or all of those rows.

## Features, in a pooled ridge model

A ridge model is deterministic and takes seconds. Its penalty is the best of six per task. It already beat the federated network, which showed that the network lacked inputs and overfitted, and did not lack capacity.

| Inputs | 2019 | 2012 | Largest effect |
|---|---|---|---|
| The six fixed filters | .751 | .809 | |
| Those, of normal scores | .722 | .811 | Peak creatinine -.149 |
| A: filters, and 4 sigmoids each of the last and the mean normal score | .762 | .816 | Hourly sepsis +.022 |
| A, of standardized values | .759 | .815 | |
| A, with sigmoids of only the last value; of the minimum and maximum too | .761; .761 | .816; .817 | |
| A, and the last value clipped at 20 std in place of 5 | .779 | .815 | **Peak creatinine +.088** |
| A, and the recency at twice the scale | .765 | .818 | Sepsis +.009 |
| A, and the count of the last 8 hours | .764 | .818 | Hourly sepsis +.006 |
| A, and the change from the previous value | .762 | .817 | Creatinine rise +.002 |
| A, and the first value; the duration; the range | .760; .762; .762 | .816; .817; .816 | |
| A with the unclipped value, the recency and the count | .784 | .818 | |
| That and the change, with each input's prior refitted to its weight | .789 | .820 | Creatinine rise +.009 |

The normal score assumes a log-normal code with the schema's mean and std. It needs no quantiles, so `data schema` and the summaries reveal nothing new, and a hand-written features.csv works. The three further
channels read only a series' last two events and a count, so the feature cache is unchanged. Peak creatinine gains only .024 on the test set: a few extreme tuning subjects made most of the .088.

## In the federation

| Change | Runs | 2019 | 2012 |
|---|---|---|---|
| Version 3 | 1 | .749 | .802 |
| Version 3, with 4 learned tanh units per code, on normal scores | 1 | .745 | .808 |
| Version 3, with 30 local steps; with a cycle twice as long | 1 | .737; .754 | .801; .777 |
| Version 3, without the noise | 1 | .750 | .804 |
| The basis, in which a seldom nonzero input has a higher rate as before | 1 | .770 | .813 (round 10) |
| The basis, at equal rates | 4 | .776 | .808 |
| And rates that follow the weights | 1 | .780 | .811 |
| At equal rates, 0.6 and 0.4 times the step | 2 | .772 | .815 and .816 |
| At equal rates, 1.5 times the step | 2 | .777 | |
| And the input layer's step divided by √3. **Chosen**, with the step gain | 3 | .777 | |
| That, without the division; and with a higher weight of the hourly task | 3 | .779; .781 | |
| The mean output of four federations | | .778 | .813 |

The division keeps the layer's step as long as in version 3. Without it, small sites with six regression tasks and sites with a privacy budget overshot in tests. The recency input is limited
below for the same reason: as a large constant, it made the mean output oscillate under a budget.

A factorial design of 36 runs per cohort gave each change's effect around the basis, in thousandths, with a standard error of 1.1. It omits peak creatinine.

| Change | 2019 | 2012 |
|---|---|---|
| A cycle 1.5 times as long | +4.1 | -6.3 |
| Momentum .7 | -4.3 | +3.7 |
| Dropout .2 | -4.2, and R² -30 | +4.1 |
| A ReLU block | +2.8 | -3.2 |
| Less whitening at the site; none at the coordinator | -1.5; -0.4 | +3.1; +2.3 |
| More decay; more decay of the training heads | -0.7; -1.4 | +1.1; +2.4 |
| Twice the input layer's rate; the block's | -1.3; -0.2 | +1.2; -1.5 |
| No learned filter; a smaller initial input layer | -1.2; -0.6 | +0.8; -1.0 |
| A decay per input row that falls with its weights | +0.7, and R² +11 | +1.5 |

**Nearly every setting has opposite signs**: 2019 is undertrained, and 2012, with a sixth of the subjects, overfits. The decay rises with fewer events, but both are at its limit. So `compute_step_gain` shortens
the step instead. Its two constants rest on these two cohorts. A step of 1.5 lost .007 on the synthetic cohorts, so the gain is at most 1.

## Wrong guesses

| Guess | What happened |
|---|---|
| The optimizer needs more steps | More steps overfit. Fixed inputs gain at once, and learned units per code did not gain on 2019 |
| More channels gain nothing | The clip at 5 std was the largest single loss |
| An ensemble is the large gain, as it was pooled | Four seeds gain .002 and .004 |
| The decay per row can be at the coordinator | It cannot tell a quantity's rows from a diagnosis's, whose weights are larger. `hospital` fell from .789 to .702. The site scales the rates instead |
| Small sites should move further before they scale their delta | 2012 fell to .804 |
| The finishing rounds keep a better encoder's gain | Their prior assumed memorization at any amount of data, and gave the head's own part a scale of .5. Kidney injury and hourly sepsis lost .008, and now lose up to .003 |

## A U-shaped risk in the linear path

A rare outcome's evidence comes from the path's folds, so a purely nonlinear one had none. The path now also reads the square of each code's level. Of 32 outcomes with about 50 positives, 20 get evidence
and an AUROC of about .72, at a gain of 1 as at 1.6. The noise of the path's gradients hides the rest. On 70 heads of `benchmarks.acceptance`, the mean skill of the square signals rises by .024, that of the linear ones falls by
.002, and none falls by .02. Of 36 labels without a signal, none had evidence. The gain is 1.25 and not 1.3 because of one seeded test, in which two such labels are near the threshold.

Not built: evidence from the output of a related task's head, which the encoder has not fitted to this task's labels. It would need a further sum.

## A finishing step that overshot

On `hospital` at 24 sites, two new seeds gained .001 and .002 over version 3. In the third, `sepsis` fell from an AUROC of .867 to `no_evidence`. Its path's output was short and had a long tail, so the first
Newton step on that scale was several times too long. The sums at that point stayed in the running means, and outweighed the later ones. A standardized coefficient of an outcome now rises by at most 1 in a round, and
a replay of those rounds keeps .867. In a simulation of such heads, 17 of 40 had ended with a scale of 0, and none does now. The figures above predate this limit.

## What remains

- **Kidney injury.** On the tuning rows, the ridge model has .803 and the federation .810. LightGBM has .812 with stumps, .819 with trees on the 14 channels, and .829 tuned on all 30. So the gap is spread over selecting inputs per task, interactions and features.
- **The hourly task's path** has an AUROC of .70, where pooled logistic regression has .775.
- Not tried in a federation: the forecasting loss, a wider "small", and a rate per task and input.
