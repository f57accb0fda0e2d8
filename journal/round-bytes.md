# The bytes of a round at 1 Mbps

## Problem

With 240 real "40m" sites on a `hospital` cohort of 232 codes, a round took 13 s, of which a 1 Mbps site spent 3.7 s on the step and 2.5 s on its update. [fast-round](fast-round.md) had counted the encoder's coefficients at 32 codes, and nothing else.

| kB, `hospital` 301 | Before | Why | Now |
|---|---|---|---|
| Step: 7 linear paths | 273 | Six rows of float32 each, of which two never change | 24 |
| Step: the encoder and the heads | 157 | 295,000 coefficients at 4 bits | 58 |
| Update: the input layer | 221 | 1,224 of its 1,728 rows belong to codes without a value | 117 |
| Update: the hashed matrices | 74 | | 74 |
| Update: each linear path | 39 | 64 bits per value | 13 |
| Update: the tasks' terms, envelopes and proofs | 24 | Of a median site | 21 |

On `hospital-holdout` 305 all 14 tasks have a path. Its step fell from 636 to 109 kB, its median update from 486 to 267, and its largest from 574 to 301. On `default` 303 the step fell from 117 to 49 kB, and the update stays at about 163.

## What each change costs

One run each, in one process, with masks, noise, batches of at most 96 rows, and "40m" with 4,096 gates and rescaled steps. Cells are the mean / the worst margin over the target, in thousandths.

| `hospital` 301, each change alone | Step | Update | Version 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|---|
| Before | 430 | 318 | 9 / -41 | 16 / -15 | 8 / -75 | 16 / -24 |
| **2 bits per coefficient in the step** | 357 | 318 | 8 / -53 | 18 / -19 | 21 / -6 | 20 / -2 |
| **Two rows for a code without a value** | 379 | 212 | 5 / -64 | 18 / -25 | 22 / -7 | 23 / 1 |
| One row | 367 | 187 | 8 / -43 | 16 / -21 | 20 / -7 | 22 / 3 |
| Those codes in the rank-8 tail | 355 | 163 | 1 / -51 | 11 / -24 | 16 / -6 | 19 / 3 |

Four of a code's six fixed filters read its value. Without one, their rows saw only the small learned part of the filter, and still took 35% of the step's energy, most of it privacy noise.
One row was as good here, where a diagnosis occurs once. I kept two, because a drug's count and its recency differ, and no cohort tests that. The fall of the first row at version 10 is one task, `length_of_stay`; I did not find its cause.

| Cohorts that did not guide the choice | | Version 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|
| `hospital` 302 | Before | 11 / -40 | 16 / -21 | 20 / -1 | 22 / 5 |
| | Both, and 4-bit paths | 6 / -60 | 16 / -20 | 21 / 1 | 23 / 11 |
| `default` 303 | Before | 6 / -31 | 12 / -8 | 13 / -6 | 16 / 7 |
| | Both, and 4-bit paths | 5 / -32 | 11 / -16 | 14 / 4 | 16 / 6 |
| `hospital-holdout` 305 | Before | -3 / -64 | 8 / -31 | 12 / -16 | 15 / -7 |
| | Both, and 4-bit paths | -3 / -57 | 6 / -29 | 10 / -13 | 14 / -7 |
| | With 21-bit gradients too | -3 / -60 | 6 / -29 | 11 / -14 | 14 / -5 |

These versions precede the finishing rounds, so they do not show the paths. The real data does: with 2-bit steps and 4-bit paths, the mean score of two federations of 12 sites with ICU stays changed by +0.0002 and 0.0000
(three paired seeds each, of which none differed by more than 0.0006). They were not run with the 21-bit gradients, and say nothing about the two rows.

## Decisions

- **A path's rows are sent as changes**, with the small tensors' code, which has a scale for every 128 values and keeps a zero. A row that was zero gets 8 bits, because the inputs' mean is sent once, and its error would act as a strong direction. A finished path stays exact.
  Sending a site only its own tasks' paths would need a model hash in parts, and would save nothing for a site with six.
- **The compact input layer is definition version 5.** Changing version 4 would have made the upgrade of a trained encoder change its predictions.
- **Three values of a path's gradient share a 64-bit residue.** Sums, masks and checksums then need no change. The range is the subjects' count times their bound, so a correct sum cannot wrap. These residues have no range proof: any value of a lane is below the former limit of one site.
  At 50,000 subjects the rounding adds 3% to the noise's variance (calculated). With 16 bits it would be 30 times the noise.

## What is left

| Option | Saves at 1 Mbps (calculated) | Why it was not built |
|---|---|---|
| No path weights for the filters that a code without a value lacks | 0.7 s if every task has a path | The paths' shrinkage estimates its noise from all weights of a filter |
| A low-rank step | Little | After whitening, 32 of the input layer's 128 directions have under half of the energy |
| 7 bits in the update | 0.2 s | At 8, the rounding error is already a tenth of the sum's energy |
