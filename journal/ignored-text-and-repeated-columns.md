# The import ignored a column of text results, and merged two wide columns

**Found by** an independent test of the clients. Beside `numeric_value`, `positive` and `negative` in `result_text` became the same event. In a wide
file, two columns `BP` with 120 and 80 became one code.

**Cause.** Texts were read only from `text_value`, and the names of wide columns were not compared.

**Fix.** `result_text`, `text_result`, `value_text` and OMOP's `value_as_string` stand for `text_value`. `result` and `value` do not, because they may
hold a status or a number in another unit. A row with different values under one name is refused. Equal ones, as after a join, pass.
The cost: two readings of one code in one row need two names, which `--rename` can merge.

**Tests.** `test_text_results_are_read_under_another_column_name`, `test_a_repeated_column_of_a_wide_file_must_repeat_its_values`.

**An independent check of the fix** found that a dated row that 0.4.2 stored without its text stays beside the result, like an order. The repair needs
`--dated-results replace`: `test_a_dated_result_replaces_the_event_that_was_stored_without_its_text`.
