# A custom encoder differed in each process

**Found by** an independent test of the clients. A factory kept a random projection from NumPy as a plain attribute. Every check passed, and two runs of `mtfed predict` differed by up to .82.

**Cause.** The federation stores parameters and buffers, and seeds only PyTorch. No check compared two instances.

**Fix.** `init`, `admin apply`, a site's first round and every prediction now build a second instance, and refuse the encoder if its outputs differ. Seeding NumPy's global generator would have missed `default_rng()` and `random`.

A second independent test then drew the constant when the module is imported, so that both instances shared it. `init`, and an `admin apply` that changes the encoder, therefore also compare with a new process.

**Cost.** One more call of the factory in each check, and about 6 s for those two commands on a busy machine. A federation that already has such a module is not told.

**Test.** The case `RandomAttribute` in `tests/model/test_encoder_checks.py`, and `test_init_refuses_an_encoder_that_draws_a_constant_when_it_is_imported`.
