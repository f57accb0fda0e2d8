# A spent budget registered another count than an unspent one

**Found by** an independent reading of the fix of [coverage](coverage-beside-budgets.md), and reproduced.

**How it showed.** A small site registered the noisy count 78, and 39 once its budget was spent. `coverage` then rose although no report had changed.

**Cause.** Only an unspent budget raised the count to its standard error.

**Fix.** Both do.

**Cost.** None.

**Test.** `test_a_count_below_its_standard_error_is_registered_alike_after_the_budget_is_spent`.
