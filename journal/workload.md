# Local steps that follow the data and the time

**Problem.** A site took 10 steps in a round, whether it had 500 stays or 200,000, and 8 seconds or 10 minutes. At 600,000 stays, 6 of 14 tasks ended off target. And at the default pace, the target took 7 to 12 rounds where 6 were the goal.

**Decision.** `learning/workload.py` multiplies the steps by 1 to 4, and lowers the weights of small tasks. Every figure is measured in one run with "small", and is a test AUROC or R².

## Large data

The `large` variant, with each site's head sample limited to 2,048 subjects to save time. A cell is the mean of 14 tasks.

| 1 million stays, 24 sites, 50,000 codes, 350,000 events | Version 6 | 10 | 14 | 18 | 22 |
|---|---|---|---|---|---|
| 10 steps | .666 | .685 | .696 | .701 | |
| 40 steps, with the lower weights | .690 | .705 | .714 | .718 | .721 |

At version 18, 13 tasks gain .008 to .058. The task with 29 events loses .011. Neither run reached the cycle's end, and this cohort has no pooled baseline here.

| 200,000 stays, 16 sites, 1,024 codes | Version 6 | 10 | 14 | 30 |
|---|---|---|---|---|
| 10 steps | .650 | .664 | .669 | .675 |
| 40 steps | .659 | .649 | .645 | |
| 40 steps of 0.4 times the length | .660 | | | |
| 40 steps, with the lower weights | .658 | | | |
| 40 steps, with half weight at 1,400 events in place of 250 | .665 | .662 | | |

I expected large sites to be reason enough for more steps. But at 200,000 stays, 40 steps gain at most .025 on the large tasks at one version, and cost the tasks with 70 to 400 events up to .1. The lower weights only delay that. So the events limit the steps too, and this cohort keeps 10.
The constant of 70,000 lies between these two cohorts, and the multiples 2 and 3 were not measured. Nor was the gain of the lower weights by themselves at 1 million stays.

## Rounds to target at 240 small sites

`default`, seed 4, with definition version 4; the last two rows are from a slightly later commit. A cell is the worst task's margin to its target, in thousandths.

| Change | Version 4 | 5 | 6 | 7 |
|---|---|---|---|---|
| None | -35 | -23 | -26 | Just under 0, and +2 at version 8 |
| Heads that are refitted on the pooled embeddings: a bound on any better head step | -22 | | -16 | |
| 8 probes in place of 4 | -37 | -22 | -18 | -2 |
| 20 steps | -112 | | | |
| 0.7 times the encoder's step | -75 | -37 | -13 | -3 |
| A momentum of 0.75 | -72 | -30 | -26 | |

**Six rounds were not reached, and the default pace's time buys nothing here.** A site of 500 subjects already covers them twice in a round, so more steps only lengthen the same gradient step, which then overshoots. Even perfect heads miss the target at version 6, because the encoder still oscillates.
More coefficients were measured before: [ten times as many learn no faster](additive-code.md).

## What limits large data

One run each of "small" with masks and noise on cohort `large` 1, which is also the seed that these choices were made on. Head samples had 3,000 subjects, to save time.
The variant's logit has known components, so a regression of the outputs on them shows which fraction of each a model has learned.

| 1 million stays, 24 sites, 40 steps, version 29 | Mean of 14 | `length_of_stay` | `peak_lactate` | Its weight | Its level, shape, trend, common codes and tail, in % |
|---|---|---|---|---|---|
| Boosting, on 400,000 and on all 32,548 rows | | .345 | .384 | | |
| 10 steps (version 30 of an earlier commit) | | .275 | .267 | | |
| Weights by labels | .720 | .344 | .357 | .024 | 91, 63, 63, 93, 35 |
| **Weights by events, up to 30,000** | .719 | .347 | .376 | .066 | 103, 74, 67, 99, 44 |
| The same with 0.3 times the weight decay, at version 12 | .705, against .711 | .328 | .357 | .066 | 102, 72, 66, 98, 39 |

The regressions had missed for two reasons: too few rows, and a weight by labels, although a regression's label says several times as much as a rare outcome's. The new weights
cost `discharge_home` .013, and `septic_shock` (29 events) .029. The last two rows had the exponent 0.5, and the second of them kept every 8th hourly row.

**A proxy for 10 million stays** gave the small tasks the labels that they have there, about 350,000 each, on the same million stays.

| Proxy, 13 tasks | Version 12 | 20 | 29 | 40 | `peak_lactate` at the end (boosting: .477) |
|---|---|---|---|---|---|
| A half-rate age of 12.5 | .7325 | .7408 | | | .441 |
| 0.1 times the decay, flatter weights and twice the tail's step | .7319 | | | | .424 |
| **A half-rate age of 18** | .7285 | .7398 | .7449 | .7466 | .457 |

At version 40, all 13 tasks are within .02 of boosting, `peak_lactate` only just. The tail stays at about 50%, and a longer step does not raise that, so it is limited by the rows seen, as the
[screening](sparse-input-layer.md) predicts. The first row's run ended at version 20, with about .002 to come, so the longer cycle gains about .004.

- **A cycle grows** with the root of the events from 400,000 on, up to 42 rounds. A million stays keep 29: a prototype at 600,000 fell after round 36.
- **"40m" had 10 steps of 64 rows** at continuous pace, because the time model was 13 times too slow for it, and the round's target time ignored the steps. It now takes 40 full steps, and a multiple above 1 adds its
  steps to the target time. That is 16 times the rows of [the run at 10 million stays](where-the-time-goes.md#10-million-stays), which has not been repeated. No large cohort has run "40m" with 40 steps yet. A repeat needs `--round-count 42`.
