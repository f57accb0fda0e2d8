# An interrupted rotation blocked `restore` and `recover`

**Found by** an independent test of recovery.

**Cause.** `admin/` stores the trust chain after the cluster has published it, and a restore refused any chain that was
longer than its own.

**Fix.** A longer chain is accepted if the directory's authority has signed it. The restore then installs each pending
secret that the chain has published, after checking that it has all of them. A drill changes nothing, and asks to repeat
the rotation.

**Test.** `test_a_restore_finishes_a_rotation_that_was_interrupted_after_its_publication`, for all three rotations.
