# `Not Critical` excluded every normal result (partly open)

**Found by** an independent test of the clients. Release 0.5.0 had the same result.

**How it showed.** A column `critical_status` with `Critical` and `Not Critical` left 10 of 100 results. Only a line of the summary counted the others.

**Cause.** Any status with `not` or `never` was known to exclude its row.

**Fix.** It is known only if the negated word is one of an event, such as `given` or `collected`, or if another word excludes the row. Otherwise an import asks, and `serve` refuses. A stored row stays excluded until the answer, so no upgrade turns a dose that was not given into a feature.

The same test found the opposite: `Non-Administered` and `To be given` counted as given, by their last word. Such a phrase is now unknown too. A stored one stays an event until the answer.

**Still open.** Another tool's directory is read without an import, so nothing asks. Refusing it would stop running sites whose negations are true exclusions.

**Tests.** `test_a_negation_of_another_word_than_the_event_gets_a_question`, `test_a_phrase_does_not_state_the_event_by_one_word`, and the open one in `test_foreign_columns.py`.
