# `recover` dropped intact versions

**Found by** an independent test of the operator's tools.

**How it showed.** One bit flipped in the record of a refused round. `recover` continued from version 2, although every manifest and step up to version 6 was intact.

**Cause.** It cut the history at the first round that lacked any blob. It also stopped at a survivor without readable metadata, whose blobs were then left out.

**Fix.** No version depends on a refusal record. A lost one is replaced by a record that says so and names the lost hash, and the confirmation lists those rounds.
A survivor without readable metadata supplies its blobs, and the confirmation says that too. A blob on a bad sector counts as missing there, and is taken from the next source. A missing manifest or step still ends the history, because every later audit and backup needs it.

**Cost.** The receipts of that refused round are gone, as they were before.

**Tests.** `test_recover_keeps_the_versions_after_a_lost_refusal_record` and `test_recover_needs_no_certificate_...` in `tests/admin/test_survivors.py`.
