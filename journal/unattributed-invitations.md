# An invitation from release 0.5.0 outlived its operator's account

**Found by** the [fix for later invitations](invitation-outlived-its-account.md), which left these open.

**How it showed.** After the upgrade and `admin user revoke`, that operator's earlier invitation still enrolled a site, or replaced its key.

**Cause.** Its record names no account.

**Fix.** The history of changes has each invitation's author and sites. `admin user revoke` first voids each unused invitation without an account whose last entry is that user's, unless the administration directory has issued it. An entry is truncated at 8,000 characters, and a truncated one of that user counts for every site.

Voiding all that the directory has not issued, as `rotate-token` does, would also end those of other operators. Attributing them at the upgrade would need a migration that reads the whole history.

**Cost.** Revoking an operator reads the metadata once. After a truncated entry, it can void another operator's earlier invitation; the command names the sites. An account that was revoked before the upgrade still needs `rotate-token`.

**Tests.** `test_a_revoked_operators_invitation_of_release_050_enrolls_no_site` and `test_a_revocation_voids_only_that_operators_invitations_of_release_050`.
