# `CULTURE//POSITIVE` never occurred in imported data

**Found by** an independent test of the clients. The AUROC fell from .87 to .62.

**Cause.** The import stores `positive` with the number 1, and an event with a number gave no second code.

**Fix.** Such a word also gives its code if the schema or the mapping has it. A derived schema still has only the flag. There is no cost.

**Test.** `test_a_word_with_a_number_also_gives_the_code_of_the_schema`.
