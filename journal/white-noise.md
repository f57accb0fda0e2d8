# White noise in the encoder's sum

This entry replaces the encoder's noise of [subject-exposure](subject-exposure.md). [persistent-noise](persistent-noise.md) tried a second part.

**Problem.** The noise was added to each row's error. It brought a rare task's membership AUROC from over .9 to about .8, but 12 natural sites lost
.010 of their mean score, and their target. Privacy and accuracy seemed to conflict on small federations.

Quality is the mean and the worst task's gap to the target's reference, ×1,000, on 12 natural sites at round 14, averaged over 4 to 6 seeds. The standard
error of the mean is about 1.5. Exposure is the combined AUROC after one / repeated absences, from one run on `hospital` with 24 sites and seed 1. Its standard error is
about .05 for the only positive, and .02 for the rare task. e5f7c64 has the former noise.

**A wrong guess.** I thought that the noise did its damage by pushing the local steps off their path. Adding all of it in the last step changed nothing.

**Cause.** Noise in the errors has the covariance of the gradients. It therefore harms every direction in the same proportion. But an observer gains from
each of hundreds of weak directions, while predictions depend on a few dozen strong ones. For inputs with the eigenvalues `λ` in `d` dimensions,
equal protection costs `d Σλ²` with such noise, and `(Σλ)²` with white noise (calculated).

White noise in all coefficients would also fill the 50 output directions that no head reads, at several times the norm of the sum (calculated, not run).
So the noise is white along one axis only. A site takes one more backward pass, on 32 rows with random errors, which gives each tensor's noise its scale and its tasks' directions.
It then replaces the slices along the longest axis by normal ones. That needs no knowledge of the architecture, and works on hashed coefficients.

| Noise, in events at the full rate `r = 1` | Quality | Only positive | Rare task |
|---|---|---|---|
| None | -9/-18 | | |
| In the errors, `600 (1/r - 1)`, at most 5 times 600: the former default | -20/-35 | .76 / .71 | .78 / .86 |
| The same, all in the last step | -22/-42 | | |
| White along the longest axis, `600 (1/r - 1)` | -11/-16 | .75 / .73 | .84 / .86 |
| White along both axes of the expansion | -14/-30 | | |
| White, `600 / r`, at most 5 times 600 | -15/-26 | .61 / .66 | .78 / .76 |
| White, `300 / r` | -11/-19 | .67 / .66 | .83 / .83 |
| **White, `600 / r`, divided by the square of the row gain** | -11/-21 | .63 / .75 | .80 / .80 |

Early noise is cheap, because later rounds correct it, and it closes the rounds that the former schedule left open. The last row fixes a unit: a subject's error in an
hourly task is a mean over rows, about .3 for a positive, so that task had 11 times the noise that it needed. That row was measured with a limit of 40 on `1 / r`. The limit is 10, which keeps a small
site's delta within its own bound.

The normal values come from a cryptographic stream. PyTorch's generator has a 32-bit seed, which an observer could search.

**What remains.** The rare task misses .67 after one absence. The versions' outputs alone give .66, and the heads' sums about .65, so no noise in the encoder reaches it.

## Centering

Every figure above has uncentered random errors, which was a fault. A batch's errors are centered, so an output bias has almost no gradient, and its normalized rate is very high. The noise passed through that rate, and moved a
custom encoder's mean risk from .47 to .23. A test's precondition found it. With centered errors the risk stays at .46 to .48. On 12 natural sites the mean score is .003 lower over three seeds, at 240 sites it is unchanged, and exposure is .67 / .74 and .81 / .85. Each difference is within
about two standard errors.
