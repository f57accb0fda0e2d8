# Under a budget, another tool's 1 beside `None` was dropped

**Found by** an independent test of the clients. MIMIC-IV has the lowest eye opening as 1 with the text `None`. Training lacked that value and `predict`
had it: R² .86 instead of .92.

**Cause.** Under a budget, a word of a quantity loses its number, because [an import may have given it](static-codes-under-a-budget.md). That rule did
not ask whether the code was imported.

**Fix.** It covers only the codes whose words may have numbers from an import, as without a budget. The cost: if an append gives numbers to the words of
another tool's code, which needs all of its values to be 0 or 1, that tool's numbers beside words are dropped from then on.

**Test.** `test_another_tools_number_beside_a_word_is_a_value_under_a_budget`.
