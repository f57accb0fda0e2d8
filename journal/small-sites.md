# A subject counts alike at any site

**Problem.** On 120 natural sites of about 130 subjects, the mean was .02 below pooled training, where 12 sites with the same labels lose .01.
A refit of the heads gained little. The embeddings' norm fell from 2.2 to 0.9: the weight decay outran the steps.

A local step is divided by its gradient's RMS, which is mostly sampling noise. So a batch of 32 has a learning rate √8 times lower than a
batch of 256. And 320 draws from 130 subjects fit those subjects, after which the steps carry no signal. A prototype corrected both with
`s = Σn² / Σn / 800`, where 800 was fitted to this data set.

**Rule.** It is per site, and uses only existing settings. A site of 1,280 subjects fills the largest batches; `s` is its fraction of that.

1. The site's steps are `s` times as long, and its delta is divided by `s`. A subject then moves the local model equally at any site.
2. The encoder's gradient passes through training heads that have moved by the same fraction.
3. The delta is divided by the root of the batch size over the largest, which gives every site one learning rate.

Part 3 raises the mean rate, so the server's rate went from 1.4 to 1.

Scores are the mean and the worst task's gap to the pooled model, ×1,000. Each is one run on seed 0, with a tenth of the sites absent. The worst
natural task has 49 test positives, and varies by 15 between runs.

| Variant | 120 natural sites, round 12 | `default`, 240 sites, round 8 |
|---|---|---|
| None | -22/-36 | -9/-30 |
| Part 1 with `√s`; with `s` | -25/-54; -22/-34 | |
| Part 3 alone | -23/-67 | -14/-50 |
| Parts 1 and 3 | -21/-28 | |
| Parts 1 and 2 | | -9/-31 |
| Parts 1 and 2, and the root of part 3 | -15/-28 | -11/-36 |
| All, at a server rate of 1.4 | -12/-27 | -15/-58 |
| **All, at 1.05, with the final heads** | -11/-19 | -10/-21 |
| The same at .85 | -14/-24 | -8/-22 |
| Part 3 as one factor for the federation, from its mean site size | -15/-31 | -14/-61 |
| Slower training heads at small sites, with the delta scaled up | -18/-43 to -128/-545 | |
| The training head moved halfway to the head | -22/-53 to -461/-1534 | |

No part works alone. The natural sites prefer a higher rate than the synthetic ones, and 1 is a compromise.

## Sites smaller than a batch

At 180 sites of 10 subjects the training heads diverged. Their step is divided by the embeddings' variance, which ten subjects
underestimate, so it has a floor from the federation's embedding norm. Their rate is also scaled by the subjects over the batch size. The
preconditioner removed each subject's own direction; a damping of `1.5 / n` took the mean from -72 to -55.

That federation still misses by far. A central refit on its encoder gives about -45, so the encoder is the larger cause. No noise, half the decay and a
longer cycle changed the mean by under 10, and a higher rate diverged.

## Oscillation

Without local saturation, the sharpest directions oscillate: consecutive deltas have cosines of -.2 to -.7. On a generated cohort of 48 sites, a
rare task then lost .04 to .1. f3ffcb8 has two remedies.

| Remedy | Rare task, 2 seeds | 120 natural sites |
|---|---|---|
| None | -41, -84 | -10/-17 |
| A secant step along the previous delta | -43, -41 | -11/-30 |
| A rate that falls with a negative cosine | -16, -28 | -21/-34 |
| The same, only below a cosine of -.2 | -41, -27 | -21/-33 |
| **A decay of at most .27, and half weight at 50 events, not 100** | -15, -32 | Its decay was already .27 |

The oscillation was not the cause. The decay is limited by the step's norm, so large steps allowed the full decay, which erased the rare task's
feature. On real data the weak directions make progress while the sharp ones oscillate, and a lower rate costs that progress.

## Many codes

Half weight at 50 events let the encoder memorize low-prevalence tasks on the hospital cohorts, which have over 230 codes: on one holdout cohort
`delirium` peaked in round 5 and then lost .02. The half-weight count is now 0.7 per code. Holdout seeds 1 and 2 were used to choose it.

| Half weight at | `hospital`, 24 sites, end | `hospital` seeds 1 and 2: rounds; last worst task | Holdout seeds 1 and 2, worst task at round 12; at the end |
|---|---|---|---|
| 50 | +6/-5 | 9, 9; -19, -18 | -32, -34; -36, -40 |
| **0.7 per code, about 165** | | 10, 10; -14, -14 | -34, -24; -31, -28 |
| 230 | +8/+1 | | -29, -23 |

It halves the falls and costs one round, but no holdout cohort reaches the target: with less weight, tasks that have a feature of their own learn it too
slowly. One weight cannot serve both. Not tried: a weight or a prior per task from its validation sums, which would tell memorizing from learning.

## Weights from the affinity

The measured affinity tells the two kinds of task apart: the other heads explain about .03 of an unrelated head, and .2 to .5 of a related one. f42f86a uses that. Neither rule was kept.

| Rule | Result |
|---|---|
| An unrelated task gets up to 2.4 times the weight | `default` 2: -9/-17 against -7/-15. `drug_reaction` did not gain, so it lacks data and not weight |
| A related task needs up to 300 events for half of its weight | 120 natural sites: -11/-22 against -13/-29 over 4 seeds, but -13/-28 over 3 more runs with other noise. 12 sites: no change |

Other changes at 120 natural sites, over 3 seeds each, against -11 to -13 in the mean:

| Change | Mean / worst |
|---|---|
| A subject's weight up to 10 times the median's; up to 1 times | -17/-39; -12/-29 and -13/-33 |
| A half-rate age of at least 8.5 | -13/-30 |
| Dropout of .15; momentum of .8; 1.5 times the decay | -15/-33; -15/-28; -16/-31 |

Smaller initial values of the input layer and the projection changed 12 sites by about -1.
