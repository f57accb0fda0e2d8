# An additive code in a hashed subspace

This entry replaces the uplink of [codec](codec.md) and [codec-allocation](codec-allocation.md), all of
[codec-low-rank](codec-low-rank.md), and the arithmetic of [accumulation](accumulation.md).

**Problem.** Masks need updates that add as integers. The deltas of release 0.2.0 had levels, scales, signs and factors of their own
at each site, and added only after decoding. At 0.4 MB, 40M parameters have 0.08 bit each, and an additive code needs about 8.

Scores below are the mean and the worst task's gap to the pooled model, ×1,000, with R² scaled so that -20 is the target. Each
is one run on seed 0, with a tenth of the sites absent. Differences under 2 are noise.

## Options, from prototypes

| Uplink at 0.4 MB, 24 sites | Mean score |
|---|---|
| The codec of 0.2.0 | .800 |
| A shared random subset of the parameters | .587 at version 4, and stopped |
| Bases from the last step, at 2.7M | .732 against .795 |
| **Hashed axes, with a new seed in each round** | .798 |
| One fixed hashed subspace | .782 to .797; an MLP at most .771 |
| Hashed axes at 4.5 MB | .799 |

The last row is why the size does not depend on the pace. A year then keeps a tenth of the steps' bytes, and a new site at 1 Mbps
replays a whole cycle in a minute.

## Decisions

- **One rotation over all tensors.** Rotating each tensor alone pads every bias to 4,096 values, and needs a width per tensor. Each tensor is
  divided by its expected RMS, and the concatenation is rotated. A tensor whose range is too wide measures mostly rounding noise, which is
  0.3 of the expected RMS at 240 sites, so its range shrinks by itself.
- **Step scales travel in the update.** The first round has no measured range, and a custom encoder's scales come from PyTorch, which a
  replica lacks. Stored definitions cannot gain a field. So the coordinator takes the median of the sites' scales, which depend on no data.
- **64-bit terms for the tasks.** 32 bits would save 5 kB per update, and need a range for counts from 10 to 10⁸.
- **16 bits when everything fits.** "small" then has no rounding noise that matters.
- **An overflow refuses the round.** A refusal has no state, so the next plan is told the reason, and widens the range.

## The gain of a hashed matrix

A subspace with the fraction `f` of the directions holds `√f` of a gradient's norm. The prototype had no rule: it used 3 at 24 sites and 6 at
240, where 8 to 11 is unbiased. The gain is `f^-¼`.

| Exponent | 2.7M parameters at `f` = .01, 240 sites, round 10 | The same, 24 sites, round 12 | 40M, 24 sites, round 8, earlier heads |
|---|---|---|---|
| .12 | -11/-30 | -5/-18 | |
| **.25** | -9/-21 | -8/-26 | -13/-69 |
| .4 (40M: .38) | -12/-28 | | -16/-51 |

"small" has -6/-19 in the first column. More sites average more of the noise, so the best gain grows with them, but slowly.

## What did not close the gap to "small"

Each at 2.7M and 240 sites, against -9/-21. f3ffcb8 has the first.

| Change | Round 10 |
|---|---|
| A preconditioner for the expansion | -9/-22 |
| The input layer's step times 1.6; and the expansion's times 2 | -9/-21; -11/-23 |
| The projection's step times 2; times 0.5, with the expansion's times 2 | -9/-24; -10/-22 |
| A task-weight exponent of .4; local steps times 1.5 with a lower server rate | -10/-24; -9/-24 |
| A whitening gain of 3; a quarter of its damping; half the decay | -11/-24; -12/-28; -9/-22 |

The last tasks are the two nonlinear ones. Not tried: momentum for hashed matrices, which would double a snapshot, and one subspace for two
rounds.

Hashing an embedding table moves its padding row, because a bucket is shared. Tables that are not hashed keep it.

## The code that resulted

| Segment | Encoding |
|---|---|
| Encoder | The coefficients times the site's weight, each tensor divided by its range. They are concatenated, padded to blocks of 4,096, rotated as in a step, and rounded stochastically to 8 bits, or to 16 if all parameters then fit |
| Task | The record of `aggregation/terms.py`, as 64-bit multiples of `2^-20` |

A tensor's range is 6 times the RMS of its previous sum at 8 bits, and 96 times at 16 bits. A value that overflows wraps around, which the
inverse rotation turns into white noise. A sum that is nearly uniform refuses the round, and the next plan has a wider range.

## The gain at full size

This section replaces the rule `f^-¼` for custom encoders, and adds a factor for all. The runs above used 2.7M parameters with 128 buckets, whose
random features are much noisier than the 1,952 of "40m". They hid that "40m" was undertrained at 240 sites. Each row below is one run at full size. Factors are
relative to the former steps of the projection and the expansion. \* marks runs with every batch limited to 96 rows, as on a slow link, which costs about 1.

| Cohort, round 10 | Factors | Preconditioner | Mean / worst | `drug_reaction` | `length_of_stay` |
|---|---|---|---|---|---|
| `default` 2, 47,000 events; "small" has -8/-17 | 1, 1 | No | -12/-29 | -27 | -17 |
| | 2, 1 | No | -9/-22 | -22 | -18 |
| | 1, 1.8 | No | -11/-24 | -24 | -17 |
| | 3.5, 1.8 | No | -12/-32 | -16 | -32 |
| | 2, 1.4 \* | No | -10/-24 | -24 | -17 |
| | 2.3, 1.5, with a task-weight exponent of .4 \* | No | -10/-23 | -23 | -19 |
| | 2, 1 \* | Yes | -11/-24 | -24 | -18 |
| | 3.2, 1.7 \* | Yes | -10/-20 | -19 | -20 |
| `default` 1 | 2.1, 1.3 \* | Yes | -9/-22 | -22 | -18 |
| | 2.9, 1.8 \* | Yes | -9/-21 | -19 | -21 |
| `hospital` 1, 29,000 events | 1.4, 0.85 \* | Yes | -5/-21 | +1 | -13 |
| | 2.3, 1.4 \* | Yes | -8/-36 | 0 | -36 |
| | The same, with 0.55 of a regression's loss scale \* | Yes | -8/-29 | -4 | -29 |
| `default` 0, 24 sites, 12,000 events | 1, 1 | No | -7/-17 | -1 | -11 |
| | 2, 1 | No | -8/-22 | -13 | -11 |
| | 3.5, 1.8 | No | -14/-44 | | |

The preconditioner gains nothing at a low gain, and allows a high one. I took the fall of `length_of_stay` on `hospital` for an oscillation, but it
is steady, and a lower loss scale leaves it: the block overfits. So the best gain grows with the data. The square root of the events was too flat. **The coordinator multiplies
a hashed step by the events over 28,000, from 0.6 to 1.8**, and the projection's own factor is 1.65. That is a fit to these four cohorts.

### Custom encoders

A residual MLP of 40M parameters peaked early, and then lost .038 on one task. The journal had blamed the missing decay. `default`, 24 sites, one run each:

| MLP | Change | Mean at the end | Largest fall |
|---|---|---|---|
| 1.7M parameters | None | -29 | 8 from round 10 |
| | Decay of up to 1.5 times the hashed step's norm | -29 | 12 |
| | Of up to 1.5 times its part along the gradient | -40 | 19 |
| 40M | None | About -33 | 38 from round 8 |
| | **No gain, in place of `f^-¼`** | -20 | 7 from round 10; 17 from round 4 |

Behind a LayerNorm, decay only raises the effective rate. The gain was the cause. f42f86a has the decay. Not measured: a large custom encoder at 240 sites, where the lower gain may cost rounds.
