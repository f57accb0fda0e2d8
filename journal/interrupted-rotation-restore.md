# An interrupted rotation blocked `restore` and `recover`

**Found by** an independent test of recovery.

**Cause.** `admin/` stores the trust chain after the cluster has published it, and a restore refused any chain that was
longer than its own.

**Fix.** A longer chain is accepted if the directory's authority has signed it. The restore then installs each pending
secret that the chain has published, after checking that it has all of them. A drill changes nothing, and asks to repeat
the rotation.

**Test.** `test_a_restore_finishes_a_rotation_that_was_interrupted_after_its_publication`, for all three rotations.

**An independent test** restored with a copy of `admin/` that had kept the `ca.key.new` of an earlier rotation, and the replicas
trusted that retired authority. A restore now deletes a pending secret that the chain has already published
(`test_a_restore_from_a_copy_that_keeps_deleted_files_trusts_no_retired_authority`).
