# Where the gap to boosting arises, and a residual in the linear path

**State: in the product. The goal is still missed.** [Quality](../docs/quality.md#against-gradient-boosting) has the test scores.

## Problem

After [series-curves](series-curves.md), a federation ended .009, .018 and .008 below pooled LightGBM. The guess was that noise, the codec and short cycles made most of that.

## Method

No choice used a test set. The other subjects of PhysioNet 2019 were split again, 69 / 9 / 22, at 12 and 120 natural sites. For 2012, three quarters of set B were scored.
A figure is the mean over tasks in thousandths, without `sepsis_next_12h`, with "small". All are measured. **One run has a standard deviation of about 2.**

"Pooled" is a smaller network on the same fixed inputs, with 400 Adam steps. The **model of a federation** is that network under the product's local steps, momentum, whitening and decay, without noise.
It takes a tenth of the time, and matched the product within 2 at 12 sites and on 2012. Its rows have one or two runs.

## The parts of the gap

| | Runs | 2019, 12 sites | 2019, 120 sites | 2012 |
|---|---|---|---|---|
| LightGBM, untuned | 1 | 772 | 778 | 829 |
| Pooled, with a group lasso on the inputs, and four more inputs per code | 1 | 772 | 775 | 823 |
| That, with a bias for each site that the test rows lack | 1 | 763 | 770 | |
| The product before its finishing rounds | 1 or 2 | 755 | 764 | 821 |
| That, without the encoder's noise | 1 or 2 | 757 | 764 | 823 |
| Without any protection of subjects: no noise, clipping or frozen codes | 1 | 755 | 764 | |
| Without absences | 1 | 755 | | |
| With heads that are refitted on the pooled embeddings, against the served heads of a longer cycle | 1 | +1 | | |
| With a cycle twice as long | 1 | 761 | 762 | 811 |
| The product after its finishing rounds | 1 or 2 | 752 | 763 | 823 |
| The model of a federation, with the rows dealt to random sites, against natural ones | 4; 1 | +3 to +12 | +8 | |

**The guess was wrong.** Noise, clipping and absences cost at most 2. The codec was not removed by itself, but the model of a federation has none and scores no higher.

The largest part is what distinguishes the sites. A site's local steps first fit its own bias and head, so the encoder gets only the differences *within* a site, as in a model with a fixed effect per site.
The second part was a fault: the finishing rounds replaced a quarter of a good head by a worse linear path, which cost creatinine 15 and hourly sepsis 7. On 2012 the pooled network misses too.

## What did not help

| Change, at 12 sites | Result |
|---|---|
| Errors that keep their site's mean, with a slow local bias | -3 in the product. At 120 sites, the model of a federation diverges |
| Errors of the shared head; the same with pooled Newton heads and centered inputs | -5 to -16; +2 |
| One normalization of the steps for all sites; a fifth of the local movement | 0; -3 |
| Last rounds that train only the input layer, without decay | -5 to +3, and kidney injury mostly falls |
| A group lasso on the input rows at the coordinator, which gains 4 pooled | -3 |
| Rates that follow the weights more strongly; less damping of the preconditioner | +1; 0 |
| Drawing an hourly task's positives more often, which gains 6 to 9 pooled | +1. The subject minimum already does it |
| Three times the hourly task's weight | 0 |
| Inputs for a series' duration and freshness, which gain 4 pooled | -1 |
| Half the decay; twice the input layer's step; 1.5 times the encoder's step | -1; -2; -6 |
| Twice the training heads' rate; 0.4 times | -7; -4 |
| Dropout .5 with a cycle twice as long, on 2012 | +2. Dropout .2 already costs a regression 19 |

## The residual

A pooled ridge model of each head's errors gained on five of six tasks, and five gradient steps gave most of that. It needs only a summed gradient, and fits the linear path's format, sums and inference.
So a path has one more row, which the cycle's last eight or so rounds train with the head's output as an offset. That takes no round, and one more forward pass in those rounds.

| Change, each added to the one above | Runs | 12 sites | 120 sites | 2012 |
|---|---|---|---|---|
| None | 1 or 2 | 751.5 | 763.4 | 822.6 |
| A default scale of .95 for the head, in place of .75. It fails heads with few events, so the odds of the full scale follow the events | 2 | about 755 | | 822 |
| The residual, with the freshness filter and a wider bound on an hourly path's gradient | 3; 1; 2 | 758.1 | 766.8 | 822.3 |
| Not adopted: a cycle 1.6 and 1.4 times as long, at 12 sites with 1.7 times the hourly weight | 3; 1 | 760.7 | 767.4 | |

By itself, before the finishing rounds, the residual gains 4.0 and 3.8 at 12 sites, 3.6 at 120, and 0.4 on 2012. On `default` and `hospital` at 24 sites, all changes together gain 0.1 and 1.0.
Paths now go to every task of a federation with up to 8,000 events, in place of 2,000.

- **Noise limits it.** For sepsis after 24 hours, an exact gradient gains 14 to 20, and the product's gains 9. Its weights have a cosine of .55 with the exact ones. Longer steps, a wider bound and a bias of its own gained nothing.
- **It diverged once**, at twice the step without damping or clipping: hourly sepsis fell to .58. The fold models' direction is mostly noise, and understated the curvature. The residual now measures its own.
- **A task with under 200 events gets none.** `sepsis_next_12h` lost up to 40 with longer steps, and a rare task's sums are those that expose its subjects.
- **The freshness filter** was the best of four candidates on all three cohorts, with 3.0, 2.0 and 0.5 in an offline fit of the residual. In the product it gained only 0.4. All 22 inputs of the encoder gained no more than it did.
- The head's two defaults are a mixture. Their weighted mean put a spike of the prior at a scale that neither case has, and cost a regression .02.

### On the test sets

Three new seeds, paired with the commit before, with default settings, masks, noise and a tenth of the sites absent. A cell is the gap to tuned LightGBM, over all tasks.

| | 12 sites | 120 sites | 2012 |
|---|---|---|---|
| Before | -12 | -15 | -7 |
| After | -9 | -12 | -7 |
| The largest gain | Sepsis after 24 hours, +7 | Hourly sepsis, +9 | +1 |
| The largest loss | -1 | Peak creatinine, -3 | -1 |

That is about half of the gain on the data that guided the choices, whose mean omits the one task without a residual.

### What it costs elsewhere

| One paired run each | Before | After |
|---|---|---|
| Exposure of a rare task's positives in one cycle, after one / ten absences; the standard error is .02 | .83 / .78 | .82 / .78 |
| Of a common task's only positive; .05 | .71 / .82 | .72 / .82 |
| Of a validation subject; .05 | .72 / .72 | .74 / .75 |
| Mean skill of 40 heads of `benchmarks.acceptance`, none of which falls by .02 | .146 | .147 |

The observer reads the residual's gradient too, which alone gives .51 to .66. That gradient is not packed, and adds up to 22 kB to a task's update in the last rounds (calculated).

## Rounds to target

On `hospital`, the two regressions reach their targets last. At 24 sites, heads refitted on the pooled embeddings gain .006 to .013 of R² at versions 4 and 6, and at most .003 at version 8, so the encoder limits them.
Twice their loss scale gained .006 and .011 at version 6 there. At 240 sites it gained nothing from version 6 on, and cost the outcomes up to .007. Each is one paired run with "small". It was not adopted.

## Why the cycle keeps its length

The longer cycle loses 14 on `sepsis_next_12h`, so the mean of all six tasks is unchanged. It would also give an observer more rounds at the full rate.
A cycle that continues while the validation scores rise was not built. The difference to detect is about 3, and a round's absences move the summed scores by [more than a real fall](training-cycles.md). It needs paired sums of two versions.

## What remains

- About 5 to 9 of the difference between sites: interactions of a site's signature with its values, which no linear residual has. Part of it says which unit a patient is in, and does not help to rank that unit's patients.
- On 2012, no pooled network came within 4 of boosting. Both kidney tasks and the length of stay need a better model, not a better federation.
- One run at 120 sites ended with `sepsis_next_12h` as `no_evidence`, although its head had an AUROC of .72. It has about 13 validation positives. Evidence from a related task's head is still not built.
