# A complete nightly export stopped at a corrected daily result

**Found by** a second independent test of the appends. It is a regression from [a narrower overlap](answer-overruled-by-guesses.md) that no
release has.

**How it showed.** With one potassium a day, the third night corrected the second night's value, and the import asked whether that was a
second result.

**Cause.** An overlap needed a repeated earlier result of the same code and import. A daily result has none.

**Fix.** An export also overlaps if it repeats the stored result that precedes this one, from any import. Accepting any earlier result was
rejected: an export of changes that always includes a baseline would replace second results.

**Still asked, once.** The correction of a patient's first result of a code, in a table without a status, an identifier or a result time.

**Tests.** `test_a_complete_export_corrects_a_daily_result_without_a_question`, and
`test_a_repeated_baseline_does_not_show_that_an_export_overlaps` for the other side.
