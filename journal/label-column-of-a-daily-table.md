# A daily table's label column was a feature

**Found by** an independent test of the data commands. With one dated row per day, `mortality` entered the schema, and the
AUROC was 0.95 where nothing predicts it.

**Cause.** A dated event is at the end of its day and its label at the start, so each label was compared with the previous
day's column. Corrections of over 5% of the positives also ended the recognition.

**Fix.** The comparison is also made with dated events at the start of their day. A code that is constant within each subject
needs an agreement of only 75%. Lowering the limit for all codes was rejected: an hourly status, such as ventilation, agrees
with its own future in most rows and is a valid feature.

**Test.** `test_the_label_column_of_a_daily_table_is_no_feature`, `test_a_label_column_stays_no_feature_after_corrections`.

**An independent check of the fix** found that the first limit, 50%, dropped a `SHOCK` event without a value that precedes
the task `shock` in 60% of its subjects. The lower limit now also needs two values, as a label column has:
`test_an_event_that_often_precedes_the_outcome_of_its_name_is_a_feature`.
