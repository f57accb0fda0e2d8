# `times` on one line verified every local code of its feature

**Found by** an independent test of the clients. Beside a verified baseline, later creatinines without a time, or on 1900-01-01, were features of 20
stays, without a warning.

**Cause.** The inspection exempted the schema's code, after the mapping had merged its local codes.

**Fix.** Each event carries [its own line's flag](verified-line-with-a-unit.md) through the inspection and the sort. The cost is one byte per event in
the temporary file. And a line `X,X,times` no longer covers the codes that are mapped to `X`.

**Test.** `test_verified_times_do_not_cover_another_local_code_of_the_feature`.

**An independent check of the fix** found that a local code without any time was still static, because the inspection no longer saw the verified
times. They count as evidence again: `test_verified_times_show_that_another_local_code_is_not_static`.
