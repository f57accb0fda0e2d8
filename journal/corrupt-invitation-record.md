# A corrupt record of an invitation spoiled the next invitation

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A site was revoked while its record was corrupt, and invited again in the same round. Every later restore revoked it | Such a revocation is recorded one round ahead, so that it follows the invitations of its round | A new invitation is recorded with at least the revocation's round |
| `invite` failed on the corrupt record, but had voided the earlier invitation | The record was read after the cluster's change | Both records of the site are read first |

An independent test of the first fix found that a second such revocation in that round did not follow the invitation, so a restore accepted the revoked key. It now also exceeds the earlier revocation's round, if that record is readable.

**Cost.** `invite` also fails if the record of the site's revocation is corrupt, as a restore does. The error names the file.

**Tests.** `test_an_invitation_follows_a_revocation_that_met_a_corrupt_record` and `test_an_invitation_that_meets_a_corrupt_record_has_no_effect` in `tests/admin/test_site_keys.py`.
