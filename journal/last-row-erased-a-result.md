# A last row without a value erased a result

**Found by** an independent test of the clients. A file of orders without a final line break erased the creatinine of its last row, which moved a risk
by .33.

**Cause.** The append looked for a value in every column whose name ends in `_value`. [The check for a cut file](truncated-export.md) adds such a
column, with the text of the last cell.

**Fix.** That column is excluded. No other temporary column has such a name. There is no cost.

**Test.** `test_a_last_row_without_a_value_or_a_line_break_erases_no_result`.
