# Low-rank updates for custom encoders

**Replaced** by [additive-code](additive-code.md). Low-rank updates cannot be masked, and are removed.

The block code ([codec-allocation.md](codec-allocation.md), design A) adds white noise, and the server's whitening amplifies it. A site's
delta has most of its energy in a few singular vectors. Design B sends those, in the same bytes. Compression may cost 0.003 on the mean
score and 0.01 on any task.

## Quality

Cells are the mean and the worst task's test score minus an uncompressed run's, averaged over the last three rounds. **Each is one run on
one seed**, which is too few to resolve 0.003. The cohort is `nonlinear` with 24 sites, 60% of them slow. The MLP has three hidden layers
of 1,024, and the transformer two layers of width 192. "Lowest" forces the rates of a 40M-parameter model at continuous pace on these much
smaller ones: about 0.08 bit for the step and slow sites, and 0.25 for fast sites.

| Algorithm of "Redesign the training round", 12 rounds, 24,000 subjects | MLP | Transformer |
|---|---|---|
| A, continuous pace | -.0014, -.006 | +.0003, -.003 |
| B, continuous pace | -.0002, -.002 | -.0004, -.003 (11 rounds) |
| A, lowest | -.0012, **-.014** | +.0059, **-.016** |
| B, lowest | -.0002, -.006 | +.0139, +.002 |

The transformer's gains are no merit of the codec: its uncompressed run was unstable, with falls at versions 2 and 7.

| Algorithm of 63de519, 20 rounds, 60,000 subjects, an earlier form of B | MLP | Transformer |
|---|---|---|
| A, continuous pace | -.0031, -.007 | -.0005, -.002 |
| A, lowest | -.0064, -.022 | -.0121, -.039 |
| B, lowest, always with its residual (unbiased) | -.0048, -.011 (17 rounds) | -.0078, -.027 |
| B, lowest, which may omit the residual | -.0005, -.006 | -.0075, -.023 |

"40m" with A at the lowest rates lost .0012 on the mean and .009 on a task (`default`, 8 sites, 12,000 subjects, 9 rounds).
Not measured: "40m" with B, the 10-minute pace, 240 sites, and a custom encoder of 40M parameters.

## Cost

CPU time for 40M parameters at 0.08 bit, on one core of an oversubscribed machine. B has rank 16.

| | Encode | Validate | Add to the sum |
|---|---|---|---|
| A | 88 to 130 ms | 1 ms | 8 ms |
| B | 600 ms | 18 ms | 69 ms |

B's exact sum needs a float64 product of 1.3 GFLOP per update, and a second model-sized sum.

## Choice

Neither design is best everywhere, so both stay, with no setting. B contains A, which codes its factors, its residual and every step.
Custom encoders use B, because A missed the limit per task at the lowest rates. The built-in encoders use A, because B alone would exceed a replica's
0.05 CPU-seconds per site, and A was within the limits on "40m". A alone is the commit "Allocate the codec's rate per block, and choose the
rates automatically", and B is "Send a custom encoder's large matrices as low-rank factors".

## What failed

- I first coded each vector times its singular value, so that plain squared error would allocate the bits. Short vectors share a block, so a
  weak one got a strong one's noise, and the decoder divided that by its small singular value. One test delta decoded with 2.6 times A's
  error. The vectors now have norm 1, and the blocks have explicit weights.
- Keeping B unbiased loses most of its gain on the MLP: at these rates a coded residual is nearly all noise.
