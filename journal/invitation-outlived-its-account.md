# A revoked operator's invitations still enrolled sites

**Found by** a reading of the documented limits.

**How it showed.** After `admin user revoke`, that operator's unused invitation still replaced a site's key, until `rotate-token`.

**Cause.** The cluster did not record who had issued an invitation.

**Fix.** A site's record has the token hash of the inviting account, and the enrollment's transaction requires that account. Voiding the invitations in the revocation's own transaction would grow with their number, and a revocation must never be too large.

An independent test then found that a restore revived a replaced key if the inviting operator was revoked after the backup: it removed the account first, and so took the invitation for unusable. It now judges invitations by the backup's own accounts.

**Cost.** Revoking a user to replace a token also ends that user's invitations. One that an earlier release stored names no account, and still needs `rotate-token`.

**Tests.** `test_a_revoked_operators_invitation_enrolls_no_site` and `test_a_key_stays_replaced_by_the_invitation_of_an_operator_who_was_revoked_later`.
