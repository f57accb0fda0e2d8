# The privacy fixes slowed the small tasks of 240 sites

**Found by** [runs of 240 real sites](where-the-time-goes.md#a-regression-against-050) beside release 0.5.0. The mean margin was .002 to .007 lower, and two cohorts needed 27 and 32 versions instead of 9 and 12.

**State: one of two causes is removed.** The other is the price of a privacy fix, and stays a known issue.

## The causes

Every figure is one run of the [proxy](rounds-to-target.md#method) with 240 sites and paired noise, and a cell is a margin over the target in thousandths. Each suspect was switched off in 5dddb11d.
"Small" is the mean of the six tasks with 100 to 190 events. `septic_shock` has 301 labels at five sites, and no weight in the encoder.

| `hospital` 605, version 9 | Mean | Small | `septic_shock` |
|---|---|---|---|
| Release 0.5.0 | 18.6 | 25 | 18 |
| 5dddb11d | 11.4 | 17 | -11 |
| Without the training heads' noise | 16.1 | 21 | 25 |
| Without the encoder's [noise for many codes](noise-for-many-codes.md#every-encoder-has-the-added-noise) | 15.5 | 25 | -12 |
| **Without both** | **17.9** | 26 | 23 |
| With each site's own first bias | 12.4 | 16 | 3 |
| Without the limits on a subject's weight and embedding in a head's step | 12.0 | 19 | -16 |
| Without any noise in the input layer; in the two large matrices | 13.5; 12.2 | 24; 18 | -29; -19 |

So two fixes explain .0065 of the .0072. The row limits cost little: f8a8f8d4, which lacks them, has 10.6 at version 8, against 9.6.

**The training heads' weights, and not their bias.** [Their noise](training-head-without-noise.md) had doubled, and it does not depend on a task's size. The first delta of `septic_shock` had a signal of norm 1.3 and noise of 3.6, and the later ones 0.2 to 0.4 and 0.7 to 1.6.
The coordinator added all of it. A head starts from its training head, takes its Newton step along it, and has a wider prior there, so it followed the noise until the decay had removed it.

## The fix

The coordinator multiplies the weights' delta by `1 / (1 + v (75 / E)²)`, for `E` events and `v` times the planned variance. The output at the mean embedding still takes its whole step. The sites send the same sums with the same noise.
The factor is relative to the largest of all tasks, because the encoder learns only through the training heads. A federation with one task, or without noise, therefore has the same bits as before.

`septic_shock` does not affect the encoder, so its heads were replayed on recorded embeddings, with full batches and 12 draws of the noise. A cell is the mean at versions 8 / 10 / 14.

| Replay | `hospital` 605 | `hospital-holdout` 606 | `hospital` 602 | `default` 601 |
|---|---|---|---|---|
| Full steps | -14 / -10 / 5 | -16 / -6 / 7 | -8 / 1 / 20 | -9 / 1 / 8 |
| With half of the noise, as in 0.5.0 | 14 / 18 / 26 | -4 / 4 / 13 | 0 / 8 / 23 | 3 / 9 / 13 |
| Damped, with 50 events | 20 / 24 / 30 | -5 / 5 / 13 | -3 / 5 / 20 | 1 / 8 / 11 |
| **With 75** | 24 / 27 / 31 | -4 / 5 / 14 | -4 / 5 / 19 | 1 / 7 / 10 |

One draw has a standard deviation of 2 to 10 at version 14, so a single run can go either way: in the proxy's run of 606, the task had 22 at version 10 with full steps, and -2 with damped ones.

| Other options, on `hospital` 605 at version 9 | Mean | Small |
|---|---|---|
| **The damping** | 15.9 | 20 |
| A fourth power in place of the square | 15.3 | 19 |
| Less damping within the span of the common tasks' training heads | 13.9 | 18 |
| The damping, and 0.6 times the weight of tasks with under 500 events | 14.4 | 17 |
| The damping, and a shrinkage of the input layer's rows that are within their rounding error | 12.0 | 13 |

A lower rate at the sites replayed like the damping, but would have changed the bounds of the noise. The last row was a wrong guess: half of the input layer's rows are at the rounding error and do not correlate between rounds, but the small tasks need their sum over the rounds.

## Confirmation

The rule was chosen on 605 and 606. These runs of the proxy came afterwards, and also have the [wider second range](second-sum-wrapped.md). The first cohort's `septic_shock` was among the replays, and the second cohort was not used at all.
A cell is the mean / the small tasks / `septic_shock`.

| | `hospital` 602, version 8 | 12 | `hospital-holdout` 603, version 8 | 12 |
|---|---|---|---|---|
| Release 0.5.0 | 18.9 / 27 / 17 | 24.9 / 31 / 25 | 8.2 / 11 / 14 | 15.6 / 19 / 13 |
| 5dddb11d | 18.4 / 23 / 22 | 24.1 / 30 / 20 | -0.2 / 1 / -33 | 10.7 / 12 / -18 |
| Damped | 17.1 / 21 / 28 | 25.3 / 31 / 34 | 3.4 / 1 / 15 | 12.3 / 10 / 14 |

**The gain is that of the scarcest task.** The six small tasks gained on 605 and not on these two, and on 602 they are .006 lower at version 7. On 603 another task is still .003 short at version 12, where 0.5.0 has none.

`natural` has seeds 61 to 63, and a cell is the last version's mean score. "Before" is the [earlier measurement](quality-after-the-fixes-of-0.5.0.md), so "Damped" also has the work on speed and the other changes since then, but not the wider range.

| | 0.5.0 | Before | Damped |
|---|---|---|---|
| 12 sites | .754 | .753 | .754 |
| 120 sites | .763 | .763 | .764 |
| 180 tiny sites | .561 | .544 | .549 |
| Acceptance, 7000 to 7059: mean skill of 158 heads | .138 | .137 | .137 |
| Its heads .01 below a constant / .03 below a pooled linear model | 2 / 2 | 3 / 2 | 3 / 1 |

At the tiny sites, the difference is one more sepsis head that keeps its evidence. In the acceptance benchmark, three heads lost .012 to .022 of skill, and one gained .015.

## What remains

The noise for many codes costs the tasks with 100 to 200 events about .004 to .008, all of it in the input layer. It hides a positive's rare codes, and those codes are what such a task learns from. The last two rows above were attempts to filter it.
Only a mean over rounds separates the two, and an observer can take that mean too. A higher weight for those tasks [raises their exposure](noise-for-many-codes.md#options), so it was not tried.
Not tried: a prior that shrinks each code's row by its evidence over the whole cycle. Nothing here ran at full size, or for a whole cycle of 240 sites.

**Test.** `tests/learning/test_training_heads.py`. With full steps, a scarce task's training head has 7.7 times the norm of a common one with the same risk, and now 2.0 times.
