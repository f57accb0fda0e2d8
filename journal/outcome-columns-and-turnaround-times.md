# An outcome column and a turnaround time were known at the row's time

**Found by** reading the record.

**How it showed.** In a `--wide` table without an end time, a column `died` became a feature of the admission. A result beside
`turnaround_minutes` counted from its specimen's time.

**Cause.** Only a later time in another column, or the name of a discharge, raised the question of when a column is known.

**Fix.** The names of deaths, outcomes, readmissions and lengths of stay raise it too, and so does a column that is named as a delay, unless the
table has a result time. Asking about every column of such a table was rejected: hourly charts have dozens, and none is an outcome.

**Wrong guess.** `TAT` counted as a delay in a wide table too, where it is a coagulation test. An independent test found that.

**Undone for outcomes.** The question also stopped a wide table whose outcome column holds a task's labels, which is already kept out of the features: 11 cases of
`tests/data/test_leakage.py` failed. The import cannot know that before the labels arrive. Those names are removed again, and [a later fix](outcome-columns-withheld.md) needs no question.

**Cost.** A job with a turnaround time stops once. An outcome is still refused only if it is static and gives nearly all labels.

**Tests.** Those of wide tables and turnaround times in `tests/data/test_standard_leaks.py`.
