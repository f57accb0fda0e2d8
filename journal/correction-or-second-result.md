# A second result replaced the first, and a retraction removed other results

**Found by** reading the record ([the first attempt](second-result-of-one-time.md)), and by reading the merge.

| How it showed | Fix |
|---|---|
| `K,5` after a stored `K,4` of that minute replaced it | The import asks once, and the batch's record keeps the answer to `--changed-results` |
| A retraction of 4 also removed a stored 5 of that minute | A retraction with an equal stored result withdraws only that |
| A file with a retraction and a result that was entered again lost both | A retraction withdraws one equal row. If that row follows it, the import asks |
| A correction in the second file of one import counted beside the first file's result | A row with the status of a correction supersedes it |

**Cause.** Without a `result_id`, the time was taken for a key, although two results can share it.

The question is skipped where the export shows a correction: by two identifiers, two result times or a status, or because it repeats an
earlier result of the stored one's subject, code and import, and so would repeat that result too. `--dated-results replace` states that an export
has all results of a date, and so also answers it. A row without a time has no second result. Two wider guesses were
[removed again](answer-overruled-by-guesses.md).

Keeping both rows and warning was rejected: a corrected 50 would stay in the maximum channel. A refusal confirms nothing, and after
`replace` the earlier row stays in the batch's `replaced/`.

**Cost.** A nightly job with bare corrections stops once. The tests of such corrections now give the answer, in two fixtures and five
calls. `test_a_file_of_corrections_needs_no_option` asserted the guess, and now has the status `corrected`.

**Not fixed: a cut number.** A file that ends in `13` without a line break may be complete, or may have had 139. Holding back every such
row would drop the last row of each file that a spreadsheet or a script has saved so, until an export that may never come.
`test_a_first_export_does_not_store_a_plausible_cut_number` and `test_a_correction_without_a_final_line_break_may_start_the_stored_number`
are back as expected failures. The second has the same form as `test_an_export_that_ends_within_its_last_column_replaces_nothing`, with the
opposite expectation.

**Tests.** `test_a_second_result_of_one_time_in_a_later_export_is_kept`, and the tests of retractions and questions in `test_corrections.py`.
