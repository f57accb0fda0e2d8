# A row that a complete export omitted stayed stored, also a death

**Found by** reading the record.

**How it showed.** A source deleted a wrong death, or moved a result to another patient. After the next complete OMOP or FHIR export, the patient was still labelled dead.

**Cause.** An export of only changes omits rows too, and nothing stated which kind a site has.

**Fix.** One stored question, `--omitted-rows`. It is asked only if the export has the patient's own row, repeats most stored rows, and omits a row within its period.
With `remove`, one marker for each subject lists the complete tables, and the journal keeps it. A missed export therefore cannot bring a deleted row back.
The rows are removed before the merge, so a row that is wrongly taken for omitted is added again from the export.

| Rejected | Why |
|---|---|
| Inferring completeness | An ETL that cuts its history would delete it |
| Obeying the stored answer without a guard | One cut file, or one export of changes, would delete nearly everything |
| Journaling the omitted rows' keys | A row that only a missed export adds would stay |

**Wrong guesses.** The period first began at the earliest event, so one long visit or late result made an export of the last week ask. For [a rolling export](early-omission-raised-no-question.md), it now begins after a tenth of the most common code. An independent test found that. A first import wrote no markers, because nothing was stored. An older export that followed then kept its deleted rows.

**Cost.** Appending the OMOP sample of MIMIC-IV again took 12.9 s of CPU for 12.4 s, and with `remove` 13.2 s and 10% more memory, in one run each. A nightly job stops once. The batch record of the unreleased format 2 has the answer.

**Still open.** A patient whom the export omits altogether stays, because an export of some patients looks the same.

**Tests.** `test_omitted_rows.py`. `test_a_death_that_a_complete_export_omits_is_removed` expected the removal without an answer, and now expects the question first.
