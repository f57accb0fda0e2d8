# A restore undid a revocation

**Found by** an independent test of the operator's tools. It showed in three ways: `admin/` was copied with `cp -a`; the
backup was of a cluster whose disk had been rolled back; and a revoked site with a new invitation became a member again,
which raised the quorums.

**Cause.** A revocation overrode an invitation only by deleting its file. Whether a backup had a change was decided by
round numbers, which a rolled-back cluster passes again. A site without a key kept its label counts.

**Fix.** A revocation names the invitation that it voids, and an invitation lists the earlier ones of its site. A backup
that has one of those is outdated, whatever its round. An invitation that the directory does not know came from another
copy of it, and the round numbers still decide there. A revoked or suspended site loses its label counts with its key.

**Cost.** Version 2 of both records.

**Test.** In `tests/admin/test_site_keys.py`: `test_a_copy_that_keeps_deleted_files_has_the_revocation`,
`test_a_backup_of_a_rolled_back_cluster_revives_no_key` and `test_a_restore_makes_no_revoked_site_a_member`.
