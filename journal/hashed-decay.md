# Why "40m" missed targets that "small" reached

**State: in the product.** The steady decline is gone, although `peak_lactate` still moves by .004 between late versions. One task of `default` 304 is still short, and the target still takes 9 rounds or more.

## Problem

With 240 real "40m" sites at continuous pace, [`default` 304](where-the-time-goes.md#240-sites-at-70e80ee8) never reached its target. `peak_lactate` was .003 short at version 13 and .012 at version 20, and two more tasks ended short.
The same decline had caused two misses [at da437f3](time-to-target.md). I suspected the head, the bounds on a long-tailed label, and the task weights.

## Method

Every figure is one run of 240 sites in one process, with masks, noise and the row budgets of `benchmarks.time_to_target rounds`. A cell is a margin over the target in thousandths. At a high rate, a regression's margin moves by 10 between versions.

Unless a row says otherwise, it uses a **proxy** with 12 of the block's 121 chunks of gates, and without validation and linear paths, at a quarter of the time. Its steps are rescaled, so that the projection's coefficients and the expansion's weights change as much as at full size.
At versions 5 to 7, its mean margin was within 1 of the full size's.

## The cause

- "small" does not decline by version 13. It has a mean of 15.3 there, and `peak_lactate` +22, where "40m" had 7.8 and -3. So the labels and the heads' rules were not the cause.
- At version 6, the norm of the expansion was 2.5 times its initial one, and that of the projection 4 times. Each round adds a step in a new random subspace, and nothing removed the earlier ones: a hashed matrix had no decay.
- From version 6 to 7, half of the step gave `length_of_stay` an R² of .572, against .566 before and .558 after the whole. That fits a block whose steps have more effect as its matrices grow.

[additive-code](additive-code.md) had left out the decay, because one subspace cannot restore what it removes. That was right about weights, but 384 random combinations of the units restore the block's *output* well, if the step is long enough.

## Options on `default` 304

A cell is the mean / `length_of_stay` / `peak_lactate` / `drug_reaction`. "Gain" multiplies the hashed steps.

| Change | Version 8 | 10 | 13 |
|---|---|---|---|
| None | 1.7 / -22 / -15 / -16 | 1.8 / -22 / -18 / -12 | |
| Decay of both matrices | 3.9 / -21 / -12 / -11 | 7.5 / -7 / -4 / -9 | |
| Twice that, and 1.5 times the gain | -3.6 / -40 / -33 / -12 | -5.4 / -57 / -36 / -12 | |
| Decay of both; the expansion's gain times 0.4 and the projection's times 1.5 | 4.0 / -3 / -19 / -13 | 6.1 / 1 / -17 / -13 | |
| Decay of both; times 1.5 and 0.5 | 4.7 / -8 / -16 / -12 | 6.0 / -10 / -15 / -11 | |
| 1.5 times the decay, of the expansion only | 5.3 / -12 / -9 / -11 | 8.0 / -4 / -3 / -11 | |
| Twice the decay, of the projection only | 5.1 / -14 / -9 / -12 | 6.9 / -13 / -4 / -11 | |
| **Decay of the projection**, which the rows below have too | 6.1 / -9 / -5 / -13 | 7.9 / -8 / 0 / -11 | 10.8 / 7 / 7 / -5 |
| One subspace for four rounds, with momentum and 0.7 times the gain | 1.2 / -3 / -18 / -9 | 5.0 / 2 / -7 / -6 | |
| 0.45 times the weight of `length_of_stay` | 7.8 / -3 / -6 / -7 | 9.5 / 0 / 0 / -7 | 10.8 / 5 / 6 / -3 |
| 0.25 times, with 1.3 times the gain and the decay | 2.1 / -35 / -17 / -8 | | |
| Label counts capped at 30,000 in the task weights, and 0.85 times the gain | 7.7 / -1 / -4 / -9 | 10.2 / 2 / 2 / -7 | 11.8 / 7 / 9 / -3 |
| A task-weight exponent of .35 | 7.1 / -6 / -2 / -7 | 9.2 / -1 / -2 / -5 | 10.8 / 5 / 5 / 0 |
| **An exponent of .385** | 7.2 / -5 / -2 / -11 | 9.2 / -1 / 4 / -8 | 10.4 / 6 / 5 / -5 |
| **That, and an input rate of at most .5 from round 6** | 7.8 / -3 / 1 / -11 | 10.0 / 3 / 4 / -9 | 10.8 / 7 / 5 / -6 |

The exponent of .35 was the only run with all 14 tasks at target, at versions 13, 14 and 16. Two of its tasks were within .001 of the target there, so I took that for a lucky draw, and kept the smaller change.

## Options on `hospital-holdout` 306

It has 22,000 events and 242 codes, where `default` has 47,000 and 32. Its hashed gain is 0.96, against 2.2. A cell is the mean / `length_of_stay` / `peak_lactate`.

| Change | Version 8 | 10 | 12 |
|---|---|---|---|
| None | 7.4 / -21 / -15 | 9.3 / -16 / -13 | 12.8 / -2 / -10 |
| The projection's decay, and 0.6 times the gain | 5.0 / -31 / -24 | 8.7 / -19 / -19 | 12.8 / -10 / -21 |
| That, without the encoder's noise and with 4-bit steps from round 6 | 6.3 / -29 / -22 | | |
| The decay, and 1.9 times the gain | 7.2 / -20 / -19 | 9.5 / -16 / -16 | |
| The decay, and 1.4 times the gain, which the rows below have too | 8.6 / -14 / -16 | 9.5 / -17 / -10 | 14.3 / 0 / -6 |
| Label counts capped at 30,000 | 3.3 / -37 / -25 | 7.0 / -25 / -8 | |
| 5.8 times the noise's variance from round 6 | 5.2 / -25 / -17 | 6.2 / -21 / -17 | 9.9 / -7 / -15 |
| A faster fall from round 6, to half of the rate in round 7 | 7.4 / -11 / -16 | 10.2 / -2 / -12 | 12.8 / 3 / -12 |
| A constant rate of .35 from round 8 | 8.2 / -14 / -16 | 11.9 / -2 / -11 | 14.8 / 4 / -10 |
| Half of the input layer's step from round 1, with 0.7 times the projection's decay | 7.7 / -12 / -18 | 11.1 / -1 / -11 | |
| Half of its step and its decay from round 6 | 9.3 / -7 / -16 | 12.3 / 2 / -10 | 15.1 / 7 / -8 |

Here the block's decay gains nothing. The regressions wait for the rate to fall, and the input layer is the reason: its mean delta is three times that of `default`, and from round 7 has almost no cosine with the last one.
Halving it costs the rare task, which lives in that layer, .020 at version 12. So the product caps the rate instead, which leaves the rounds from about the twelfth as they were.

## Decision

| Rule, for the hashed block only | Where it does not apply, and why |
|---|---|
| The projection decays like other matrices | It fades in between a hashed gain of 1 and 2. On 12 real sites, whose gain is 0.6, even 0.3 times the decay cost peak creatinine .004, .003 and .002 in three paired seeds |
| From round 6, the input layer's rate is at most .5 | Under privacy budgets, which train only that layer. Not measured |
| The task-weight exponent falls with the root of the events per code, from 500 on, to 0.7 times | With fewer events, flatter weights cost `hospital-holdout` 2 to 7. "small" reached the target of `default` 304 with it at version 13, and not by 14 without, but its mean fell by 1 |

The first two do not apply either where sites take [more steps](workload.md). At 10 million stays `peak_lactate` still rises at the cycle's end, so it lacks steps, and I could not measure a change there.

| Cohort | Before: mean at version 10, and first version at target | After |
|---|---|---|
| `default` 303, which guided no choice but the input rate's | 6.7; none by 13 | 13.2; 11 |
| `hospital` 302, which guided the decay's threshold | 19.3; 11 | 21.2; 9 |
| `hospital-holdout` 306, with half of the projection's decay, which it does not get now | 9.3; none by 14 | 12.6; none by 13 |

| `default` 304 at full size | Version 10 | 13 | 16 | 20 |
|---|---|---|---|---|
| Before, with real sites: mean / `peak_lactate` / `drug_reaction` | 6.8 / -8 / -8 | 7.8 / -3 / -6 | 7.4 / -7 / -4 | 6.7 / -12 / -4 |
| After, in process | 9.8 / 3 / -6 | 11.1 / 9 / -5 | 11.2 / 9 / -4 | 11.6 / 5 / -2 |

The old build in process had a mean of 7.3 at version 13. `septic_shock`, with 347 labels, is up to .004 short at versions 14 to 16 of the new run, and was at target in the old one.
On PhysioNet 2019 at 12 natural sites, with the proxy and a whole cycle, the mean changed by -.0006, +.0001 and -.0001 in three paired seeds. Those choices used no test set.

## A wrapped sum cost two rounds

A last check on `hospital-holdout` 305 had no encoder step in round 2, with either build. The input layer's mean delta had grown 2.5 times since round 1, and [the range](bounded-ranges.md) allows 2.4, so the 8-bit sum wrapped.
That is meant to cost one step. But the zero delta also replaced the trust region's last one, so the radius restarted at its minimum, and rounds 3 and 4 kept .12 and .21 of their deltas.

| Mean margin at version | 5 | 6 | 7 | 8 | 10 |
|---|---|---|---|---|---|
| Before | -75.1 | -32.2 | -11.2 | 0.2 | 9.9 |
| **A zero delta leaves the trust region as it is** | -28.3 | -14.2 | -2.5 | 5.9 | 11.9 |
| Instead, twice the range after a bounded round, which avoids the wrap | -10.2 | -0.8 | 5.1 | 9.0 | 14.7 |

The wider range is better by one more round. It was not adopted [at first](second-sum-wrapped.md), because it changes the bits of every 8-bit run, and the final measurements had been taken; none of those wrapped. It is a factor on `measure_rms` for a code that `is_bounded`, and was not tried on another cohort.

## The residual's rows

From round 13 on, four large sites of `hospital-holdout` 306 trained for 6 to 10 s in place of 4 to 6. The [linear residual](residual-path.md) embedded its own rows with the served encoder, outside the row budget.
It now takes as many rows as the budget gives the heads' sample. The drawn subjects stand only for themselves, because an expansion would multiply the noise, which already limits a residual. Its effect on the residual's gain at such a site was not measured.

| At the budget's floors, full size, three alternating runs | Rows | CPU seconds of those | Of the round |
|---|---|---|---|
| 15,426 subjects | 4,056 to 1,003 | 0.60-0.71 to 0.18-0.19 | 1.9-2.3 to 1.5-1.6 |
| An hourly task of 835 subjects | 3,166 to 991 | 0.45-0.54 to 0.15-0.17 | 1.5-1.8 to 1.1 |

This core has AVX-512. Those of the slow rounds did not, and the change was not timed on them.

## What remains

- `drug_reaction` of `default` 304 is .002 short at version 22. "small" is also short at version 14.
- "40m" still has a mean 4 below that of "small" on `default`. Its block has no momentum, and keeping a subspace for that cost more than it gained.
- `septic_shock` is limited by its 347 labels, and not by the encoder: at version 7 or 8, a head fitted on the test subjects scores .044 higher in both cohorts.
- A large site's reduced head sample multiplies its noise. With all samples at their floor, `mortality` of `hospital-holdout` lost .010 in one round. Slow cores therefore cost rounds as well as time.
