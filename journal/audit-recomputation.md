# The audit passed versions that it had not recomputed

**Found by** a review of the documents and the journal.

**Cause.** It stopped at the first version that lacked an input, whatever the reason, and the oldest retained version
always lacked its parent's optimizer state.

**Fix.** Retention keeps that state. The audit knows which versions should have their inputs, lists those that did not
under `skipped_versions`, and then fails as incomplete.

**Cost.** At a fast pace, an audit without `admin pause` can now fail.

**Test.** `test_the_audit_passes_only_if_it_has_recomputed_every_retained_version`.
