# A custom encoder differed in each process

**Found by** an independent test of the clients. A factory kept a random projection from NumPy as a plain attribute. Every check passed, and two runs of `mtfed predict` differed by up to .82.

**Cause.** The federation stores parameters and buffers, and seeds only PyTorch. No check compared two instances.

**Fix.** `init`, `admin apply`, a site's first round and every prediction now build a second instance, and refuse the encoder if its outputs differ. Seeding NumPy's global generator would have missed `default_rng()` and `random`.

**Cost.** One more call of the factory in each check. A value that is drawn once, when the module is imported, is the same in both instances and still passes.

**Test.** The case `RandomAttribute` in `tests/model/test_encoder_checks.py`.
