# `>999` beside the number 999 was a sentinel

**Found by** an independent test of the clients, as a lead that was then reproduced.

**Cause.** The import drops `text_value` where `numeric_value` is set, so the reader could not see [the bound](bound-taken-for-a-sentinel.md).

**Fix.** The text is kept if it is a bound of that number, and the number is a sentinel. The cost: repeating such a row with only a date, which an earlier
release stored, needs `--dated-results replace` once.

**Test.** `test_a_bound_beside_its_number_is_no_sentinel`.
