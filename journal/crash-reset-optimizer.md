# A crash just after a commit reset the optimizer

**Found by** an independent test of the cluster.

**How it showed.** All replicas were killed within one flush of a commit that followed three refusals. The next version had `is_optimizer_reset`, although no disk was faulty.

**Cause.** Retention deleted the parent's optimizer state while another job had yet to store the new one, which can only be recomputed from it.

**Fix.** Retention keeps the state of each retained version's parent. It is the same change as in [ready-without-all-blobs.md](ready-without-all-blobs.md).

**Cost.** One more optimizer state on disk.

**Test.** `test_the_state_from_which_the_latest_optimizer_state_follows_is_kept` in `tests/coordinator/test_rejoin_repair.py`.
