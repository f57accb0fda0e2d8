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

## Not built

A longer cycle for more data. A prototype gained .005 from 49 rounds in place of 31 at 600,000 stays with 10 steps, and fell after round 36. It was not measured with 40 steps.
