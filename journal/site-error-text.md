# An error text that was not UTF-8, or a panic of Polars, ended `site run`

**Found by** independent tests of the site client and of the limits, with a proxy's reason phrase and a file name in
GBK.

**Cause.** Such text has surrogate escapes, which msgspec refuses to write to the egress log and the activity file. A
panic of Polars is no `Exception`.

**Fix.** `MtfedError.__str__` escapes surrogates, so every consumer of a message gets valid text. A panic, and a
library's `SystemExit`, decline the round like any other failure.

**Test.** In `tests/site/test_status_and_audit.py`: the failing proxy, the damaged file and the panic.
