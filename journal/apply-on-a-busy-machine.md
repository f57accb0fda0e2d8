# `admin apply` took 40 s on a busy machine

**Found by** `test_masks_and_a_suspension_survive_a_migration_whose_leader_dies`, in a full run under load. The site that it holds during
the command had stalled by then, so the round was refused. Two tests of `test_migrations.py` that hold a site likewise had failed once, without a kept log.

**Cause.** Planning a migration used a thread per core for a tiny encoder, and each operation waited for all of them.

**Fix.** It and the checks of a custom encoder use the thread limit of the evaluation. With 32 cores at a load near 100, planning three added
codes took 19, 31 and 31 s before, and 0.02 to 0.03 s after. The cluster tests are unchanged.

**Test.** `test_a_small_encoder_is_migrated_on_one_thread`.
