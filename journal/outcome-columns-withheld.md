# A wide table's outcome column was a feature at the row's time

**Found by** reading the record. [A question](outcome-columns-and-turnaround-times.md) had been undone, because it stopped tables whose outcome column holds the labels.

**How it showed.** Without an `end_time`, a column `died` was known at the admission.

**Fix.** A column that is named as an outcome is stored with a `known_time` in the year 9999, and the summary names it. It is no feature, while definitions and the test for label
columns, which ignore that time, still see it. `at_start` and a repeated import release it. Names with `prior`, `history`, `score` or the like are predictors. `ICU LOS`
raises the question that `los` does, because it may be the hours so far.

| Rejected | Why |
|---|---|
| A status that excludes the rows | Definitions would lose them |
| A proposal in the rules | It does not apply under a privacy budget, and it would change the answers of `serve` |

**Wrong guesses.** A name without its word breaks made `temperature_admission` a readmission, as an independent test found. The survey took that time for the event's own, and proposed a static column as timed, which `at_start` could not undo.

**Cost.** A predictor with such a name, as `readmitted` may be, is missing in new rows until it is stated. An outcome under another name, or in a long table without a time, still leaks.

**Tests.** Those of outcome columns in `test_standard_leaks.py`.
