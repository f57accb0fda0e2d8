# A replica exited while its disk was being exchanged

**Found by** an independent test of the replicated store.

**How it showed.** A running replica's `data/` was renamed. In 2 of 3 runs it exited with "No such file or directory". Nothing was lost.

**Cause.** The check of the free space raised if it ran before the supervisor had created the directory again.

**Fix.** An unreadable `data/` has no free space, which raises the `disk_space` alert. A replica without peers still exits, because it has nothing to rejoin.

**Cost.** None. **Test.** `test_a_replica_outlasts_the_absence_of_its_data_directory` in `tests/coordinator/test_rejoin_repair.py`.

The same test once saw a replica exit on a read-only disk, with a file in `blobs/temporary/`. The deletions of partial blobs were unguarded, and now ignore an error.
`test_a_partial_blob_on_a_read_only_disk_...` in `tests/coordinator/test_transfers.py` injects it. `test_a_replica_with_a_partial_blob_outlasts_a_read_only_mount` uses a real mount, and its replica exits without the fix. It is skipped where mounting is not permitted.
