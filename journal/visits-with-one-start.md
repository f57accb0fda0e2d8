# Two OMOP stays that started on one date were taken for one

**Found by** an independent test of [the correction of records](corrected-records.md).

**How it showed.** With dates only, an export that repeated one stay deleted the other's discharge and its `HOSPITAL_DISCHARGE//DIED`. If the
second stay came in a later export, its admission was missing, and its billed diagnosis got the first one's end, 8 days early. Release 0.5.0
also lost the discharge and the admission.

**Cause.** A visit's `result_id` is its concept and start, because its identifier may change.

**Fix.** `visit_keys.py` matches the stored and the new visits of one `result_id` by end and identifier, and gives each a key of its own
during the merge. Where both differ and the start is a date, `--changed-results` decides. A fatal discharge now stores its `encounter_id`.

Storing the identifier in the key was rejected: renumbered exports would duplicate each visit, and directories of 0.5.0 lack it.

**Still open, as in 0.5.0.** ICU stays have no `encounter_id`, so two of one date still share a key. A second visit with the same start and
end in an export of only changes equals the first one numbered anew. Both were [fixed later](identifiers-judged-by-table.md).

**Cost.** An ETL that renumbers visits and has only dates gets one question when it first corrects a discharge. No format changed.

**Tests.** Those of stays in `test_record_identity.py`.
