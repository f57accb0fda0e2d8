# A restore revived a key whose revocation had ended in an error

**Found by** an independent test of the operator's tools. `admin revoke` lost its response, or `admin/` was read-only. `status`
showed the site as revoked, and after a restore of an earlier backup its updates were in new versions.

**Cause.** `admin/` got its record only after the command had returned.

**Fix.** The record is durable before the command is sent, and is taken back only if the command certainly had no effect. Without a
writable `admin/` nothing is revoked, and the error says so. Revoking anyway with a warning was tried first, and left the restore wrong.
An invitation needs no such record: after an error nobody has its token. A reader of this fix found that a corrupt record of the
invitation blocked the revocation, and that a failed command took back the record of a concurrent one. Both have a test beside those below.
Ignoring that record then let a restore revive a site that was invited in the same round, so such a revocation counts as one round later.

**Cost.** A revocation that was interrupted before it was sent takes effect at a restore.

**Test.** `test_a_restore_agrees_with_a_revocation_that_ended_in_an_error` and `test_a_revocation_that_cannot_be_recorded_has_no_effect`.
