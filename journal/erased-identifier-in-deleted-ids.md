# A batch's journal kept an erased patient's identifier

**Found by** an independent test of the appends, before any release.

**How it showed.** After `data remove --subject MRN777`, a FHIR export with `DELETE Patient/MRN777` stored that text. So did earlier deletions, such as `Observation/MRN777-2`.

**Cause.** A missed export must not revive a resource that a newer one deleted, so the journal lists deletions of which no event is stored. They name no subject, so an erasure cannot find them.

**Fix.** `journal/deleted.json` has keyed hashes, like the list of erased subjects, and with its limit: a reader can test a guessed identifier. Dropping the list was rejected, because deleted results would return.

**Cost.** Applying such a batch again hashes each `result_id` of the affected subjects in Python. That was not measured.

**Test.** `test_no_file_has_the_identifier_of_an_erased_patient`.
