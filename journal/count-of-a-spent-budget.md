# A spent budget registered another count than an unspent one

**Found by** an independent reading of the fix of [coverage](coverage-beside-budgets.md), and reproduced.

**How it showed.** A small site registered the noisy count 78, and 39 once its budget was spent. `coverage` then rose although no report had changed.

**Cause.** Only an unspent budget raised the count to its standard error.

**Fix.** Both do.

**Cost.** None.

**Test.** `test_a_count_below_its_standard_error_is_registered_alike_after_the_budget_is_spent`.

**A later reading** found that this floor followed the current `epsilon`. Lowering it from 3 to 0.1 after the budget was spent raised a registered count from 46 to 353, and so lowered `coverage`. The floor is now the standard error under the budget that
released the counts. `test_lowering_epsilon_after_the_budget_is_spent_keeps_the_registered_count` shows it.

With site processes at ε = 0.5, two sites of 40 subjects registered the same counts before and after their budgets were spent.
