# `evaluate --by` put rows into the wrong group

**Found by** an independent test of the clients.

**Symptom.** `--by BP=140` put `160/90` under 140. For a flag with both `1` and `yes`, half of the rows were `unknown`.

**Cause.** A text gives a second event, such as `BP//SECOND_VALUE` or `DIABETES//YES`. The grouping pooled the second number with the first, and kept only the more frequent kind of result.

**Fix.** A second number is no value of the code, and beside 0 and 1 a word such as `yes` is that number. A row without the more frequent kind of result has the group of the other kind.

A first fix took only the bare code's numbers, and each row's last result of either kind. A retest found that it lost the numbers of `LAB//50912//mg/dL`, and that a later `POTASSIUM//ORDERED` replaced a value.

**Tests.** `test_each_row_is_in_the_group_of_its_result` and `test_other_events_of_a_code_do_not_replace_its_numbers` in `tests/model/test_command_results.py`.
