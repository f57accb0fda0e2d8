# A revocation could precede its invitation

**Found by** an independent reading of an [earlier fix](corrupt-invitation-record.md).

**How it showed.** Within one round, a site was twice invited, and revoked while its records were unreadable. With the invitation's record back from a copy, a restore undid the second revocation.

**Cause.** Such a revocation got a round number above the previous one's, which it could not read.

**Fix.** It gets a random ID instead, and follows every invitation that does not name that ID. A later invitation copies it. No round number is raised any more.

**Cost.** A field in each record of format 3. **Test.** `test_a_revocation_that_meets_two_corrupt_records_follows_the_invitation` in `tests/admin/test_site_keys.py`.
