# Four learning tests rested on one draw of the noise

**Found by** CI: one test failed, and three strict expected failures passed.

**Cause.** These runs are deterministic, but a site's noise is keyed by the model's hash. Any change of one bit therefore draws all later noise anew. The commit that did so was not identified.

Freezing the large matrices costs .015, .045 and .039 with seeds 1 to 3 at 69c315c, and .038 with seed 1 at 974f262. After 10 rounds the figures are .029, .047, .055 and .046.

**Fix.** `tests/learning/test_large_matrices.py` applied its limit of .02 to the mean of three seeds for a while. It has its single seed again, whose frozen gap is .042 at b411226. The .015 lay
within the spread between draws, and no commit was found that lowered the mean. Each expected failure tries five or six seeds with its old limit, and passes only if all do.

## The same tests on another CPU

Two tests that passed on an Intel Xeon failed at the same commit, 19083266, on an AMD EPYC. The thread count made no difference.
A simulated site's key still contained the base model's hash, so the last bit of a sum chose the rows and the noise of every later round.

The skill of `test_a_federation_that_grows_from_a_pilot_scores_like_one_with_all_subjects`, and of its control, on the EPYC:

| Kernels | Key with the hash | Key without it |
|---|---|---|
| AVX-512 | .1874, .2091 | .17929, .21282 |
| `ATEN_CPU_CAPABILITY=avx2 OPENBLAS_CORETYPE=Haswell` | .2015, .2008 | .17929, .21282 |
| `MKL_CBWR=COMPATIBLE` | .2081, .2214 | .17930, .21281 |

| Option | Result |
|---|---|
| Pin every library to one instruction set | Not tried. It would leave the kernels that users run untested, and each change of the code would still draw anew |
| Omit the hash from a simulated site's key | **Chosen.** Runs with one seed are now paired across CPUs and commits. A deployed site keeps the hash |

The new draw failed that test. Over nine seeds its ratio is .96 with a standard deviation of .08, against a limit of .9, so it now takes the mean of six.
The test of heads without a signal allowed one false positive in 4 heads, and now allows 4 in 16. Six seeds each gave 1.
The test of smaller batches failed too. Its ratio over 4 rounds has a mean of .86 and a standard deviation of .10, because the reference's sampling error lowers it. Over 16 rounds it is .95 to 1.02, and the limits are narrower.

## A label without a signal

The constant noise of the finishing sums drew this test's noise anew, and its skill became -.0104, against a limit of -.01.
Over 12 draws, release 0.5.0 has a mean of -.0020 and misses the limit once (-.0129). This release has -.0022 and also misses it once.
So the head has evidence by chance in both, in 4 or 5 of 12 draws, and the one draw hid that.
The limit of -.01 now applies to each of the 12 draws, as an expected failure. The passing test requires that limit of 11 draws, -.015 of all, and a mean above -.005. For the original draw that is less strict, as an independent review noted.
