# `rotate-token` voided invitations of its own directory

**Found by** an independent test of the core.

**How it showed.** Beside an `invite` of 240 sites, the rotation voided two confirmed invitations, and reported them as foreign.

**Cause.** An invitation is recorded after its commit, and the rotation read the records before the cluster's.

**Fix.** Both hold a lock on `admin/invitations/`: an invitation from before its commit until its record, and the rotation while it compares and voids.

**Cost.** Either can wait for the other, for up to 2 minutes. **Test.** `test_a_rotation_of_the_token_voids_no_invitation_that_is_being_recorded` in `tests/admin/test_rotation.py`.
