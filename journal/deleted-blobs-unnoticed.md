# A replica stayed ready after its blobs were deleted

**Found by** an independent reading of the [check for an emptied directory](emptied-blob-directory.md).

**How it showed.** Blob files of running replicas were deleted, but not `temporary/`. Nothing noticed it in two minutes, so a rolling repair could have removed the last copy.

**Cause.** Only a use of the blob or the daily scrub looked for its file.

**Fix.** The store remembers each file that it has written or verified, and the replica compares its directories with that. A missing file raises the alert `missing_files` and starts a repair of all blobs, during which `/readyz` answers 503.
The replica keeps serving and voting. A rejoin would stop its member, which halts the cluster if another replica is down.

**Cost.** A listing every 2 s, or every 11 s with a year of rounds, whose names take about 17 MB of memory (calculated).

**Test.** `test_a_replica_is_not_ready_until_it_has_repaired_its_deleted_blobs` in `tests/coordinator/test_rejoin_repair.py`.
