# `>999` beside the number 999 was a sentinel

**Found by** an independent test of the clients, as a lead that was then reproduced.

**Cause.** The import drops `text_value` where `numeric_value` is set, so the reader could not see [the bound](bound-taken-for-a-sentinel.md).

**Fix.** The text is kept if it is a bound of that number, and the number is a sentinel. An independent check showed that an append then doubled such a
dated row of 0.4.1, so it is now compared by its number.

**Tests.** `test_a_bound_beside_its_number_is_no_sentinel`, `test_a_dated_bound_that_was_stored_without_its_text_may_be_repeated`.
