# A truncated record of a revocation was accepted

**Found by** an independent reading of the [records' checksums](revocation-records-without-checksums.md).

**How it showed.** A restore accepted 34 truncations of one site's two records. A revocation without its `token_hash` does not follow the invitation of its round, so the key stays valid.

**Cause.** The checksum is the last line, and was optional, because release 0.4.0 wrote the same format version without one.

**Fix.** Format 3 requires it. An earlier record must end with a line break, but one that was cut just after a line still passes: release 0.4.0 can have written those bytes.

**Cost.** Earlier releases refuse the new records. **Test.** `test_a_restore_refuses_a_truncated_record` in `tests/admin/test_site_keys.py`.
