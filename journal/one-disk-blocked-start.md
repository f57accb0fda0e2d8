# One old or empty disk blocked a start

**Found by** an independent test of the storage layer.

**How it showed.** One `data/` from before a restore blocked every cold start. A new cluster with one empty `data/` reported all three disks as empty or corrupt.

**Cause.** The former cluster's log had the higher term, so every cold start selected it. Founding a cluster needed the marker on every disk.

**Fix.** A log counts only if most logs have its cluster ID, and if the database is not of an earlier epoch. The second test is needed at a restored cluster's first start,
when the old log is the only one. A cluster is founded if a majority is marked and unused and no other disk has a log: a cluster that had a leader left a log on a majority,
of which one disk is intact. The others join as learners.

**Cost.** If every disk is lost and a majority returns as `init` wrote it, the cluster starts again at version 0. Before, that took all of them.

**Tests.** `test_a_new_cluster_starts_with_one_empty_disk` and `test_a_disk_from_before_a_restore_blocks_no_start` in `tests/storage/test_cold_start.py`.
