# Four learning tests rested on one draw of the noise

**Found by** CI: one test failed, and three strict expected failures passed.

**Cause.** These runs are deterministic, but a site's noise is keyed by the model's hash. Any change of one bit therefore draws all later noise anew. The commit that did so was not identified.

Freezing the large matrices costs .015, .045 and .039 with seeds 1 to 3 at 69c315c, and .038 with seed 1 at 974f262. After 10 rounds the figures are .029, .047, .055 and .046.

**Fix.** `tests/learning/test_large_matrices.py` applied its limit of .02 to the mean of three seeds for a while. It has its single seed again, whose frozen gap is .042 at b411226. The .015 lay
within the spread between draws, and no commit was found that lowered the mean. Each expected failure tries five or six seeds with its old limit, and passes only if all do.
