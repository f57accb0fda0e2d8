# A restore accepted an altered record of a revocation

**Found by** an independent reading of the operator's tools.

**How it showed.** With one bit of `site_id` flipped in `admin/revocations/`, the record was accepted. It then revokes another name, so an older backup's key stays valid.

**Cause.** The records of revocations and invitations had no checksum.

**Fix.** Each now ends with its hash, in a comment that 0.4.0 ignores. A record's site ID must also match the hash in its file name, which covers earlier records too.

**Cost.** A record that was edited by hand is refused until its last line is removed. **Test.** `test_a_restore_refuses_an_altered_record_of_a_revocation` in `tests/admin/test_site_keys.py`.
