# Only the abnormal results of a code lost their values

**Found by** an independent test of the clients. With coma scores as `3/15`, 285 of 500 risks were wrong, by up to .54. With `Positive (A)` beside
`Negative`, 136 were.

**Cause.** `14/15` had a value only because it resembles a blood pressure. And a laboratory's flag was removed only from a number.

**Fix.** One digit out of 10, 15 or 30 is a score, and a word may have a flag. Other denominators stay text, because `1/40` is a titer. A flagged word that
is stored without a number is not refused, because a stored schema may have it as a code. The cost: the titer `1/10` gets the value 1.

**Tests.** `test_the_abnormal_results_of_a_scale_or_flag_have_values`, `test_a_flagged_word_keeps_its_code_in_a_stored_schema`.

**An independent check of the fix** found that a schema of 0.4.2 with `GCS//3/15` then refused the data, because its mean is 14.4. Under a schema with
such a code, these texts have no number: `test_a_stored_schema_with_scores_or_flagged_words_as_codes_gets_no_number`. Under a new schema, the
acuities `6/15` and `6/30` are both 6.
