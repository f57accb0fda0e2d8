# `evaluate --by` put rows into the wrong group

**Found by** an independent test of the clients.

**Symptom.** `--by BP=140` put `160/90` under 140. For a flag with both `1` and `yes`, half of the rows were `unknown`.

**Cause.** A text gives a second event, such as `BP//SECOND_VALUE` or `DIABETES//YES`. The grouping pooled the second number with the first, and kept only the more frequent kind of result.

**Fix.** Only the code's own numbers count as its numbers. A result without one has the group of its category, and beside 0 and 1 a word such as `yes` is that number.

**Test.** `test_each_row_is_in_the_group_of_its_result` in `tests/model/test_command_results.py`.
