# A thief's invitation survived every rotation

**Found by** an independent test of recovery.

**Cause.** An invitation never expires, and no rotation looked at them.

**Fix.** Once the former token is invalid, `rotate-token` voids each unused invitation that its own `admin/` has no
record of, and names the sites. Voiding all of them would have made a routine rotation cost every pending enrollment.

**Test.** `test_a_new_token_voids_the_invitations_of_its_thief`.
