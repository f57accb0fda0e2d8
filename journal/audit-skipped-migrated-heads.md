# The audit compared no heads across a migration

**Found by** a reading of the release notes, and reproduced with altered models.

**How it showed.** A migration's version passed although a head that its manifest lists as kept was missing, or had other weights.

**Cause.** A migration can move a head's entries, so the comparison with the parent was skipped altogether.

**Fix.** Each head that the manifest lists as trained must exist, and its weights other than zero must be among its parent's. The bias is not compared, because it takes over the means of removed outputs.

**Test.** `test_a_migration_only_moves_the_weights_of_the_heads_that_it_keeps` in `tests/admin/test_phase_invariants.py`.
