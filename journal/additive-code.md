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
