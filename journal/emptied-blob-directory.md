# A replica stayed ready after its blob directory was emptied

**Found by** an independent reading of the storage layer.

**How it showed.** Only `data/blobs/` of a running replica was removed. Two minutes later the replica had not repaired it.

**Cause.** The [token that shows an exchanged disk](disk-exchanged-while-running.md) is in `data/metadata/`, and only a catch-up creates the blob directories and fetches every blob.

**Fix.** The disappearance of `blobs/temporary/` also counts as an exchange of the disk, so the replica rejoins. Single deleted blobs have [another check](deleted-blobs-unnoticed.md).

**Cost.** One `stat` a second. **Test.** `test_a_running_replica_repairs_its_emptied_blob_directory` in `tests/coordinator/test_rejoin_repair.py`.
