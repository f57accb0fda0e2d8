# Two guesses overruled `--changed-results add`

**Found by** an independent test of the appends.

| How it showed | Cause | Fix |
|---|---|---|
| An export of only changes repeated an open visit, and its second result of a minute replaced the first | Any repeated earlier row counted as an overlap, also after an answer | Only a repeated result of the same code counts, and only without an answer |
| A dose of 2 replaced one of 20 of its minute, among eleven of 2 | A tenth of an outlier was taken for a corrected decimal mark | The rule is removed |

A batch that was imported without an answer keeps its overlaps when it is applied again. Otherwise a later `add` would revive what it corrected.

**Cost.** More jobs stop once at the question. After `add`, a correction without a status, an identifier or a result time counts beside
the stored result, even in an overlapping export. Correcting a heart rate of 800 to 80 needs the answer, so
`test_a_real_result_at_midnight_is_corrected` now expects the question and then passes `replace`, with the same final assertion. The
reproduction of that earlier bug needs the same option. `test_an_overlapping_export_corrects_a_result_without_a_question` repeated a
row of another code, which asserted the first guess, and now repeats one of the same code.

**Tests.** `tests/data/test_append_answers.py`. The same test of the appends found that three deleted tests of missed exports were missing,
and that `test_a_missed_export_does_not_undo_a_file_of_only_corrections` no longer expected the question. All four now require it.
