# `>999` was dropped as a sentinel

**Found by** an independent test of the clients. A creatinine of `>999` gave a risk of .14, and `>998` one of .80.

**Cause.** Sentinels were matched by number, after the text with the bound was gone.

**Fix.** The reader moves such a bound by one part in a million, so that neither the features nor a derived scaling drop it.

**Test.** `test_a_bound_is_no_sentinel`.
