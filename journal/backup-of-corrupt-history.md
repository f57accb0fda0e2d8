# `backup` exited 0 on a corrupt history

**Found by** an independent test of storage, with a corrupt etcd database.

**Cause.** It verified the blobs, but not the metadata, which then replaced that of the last good backup.

**Fix.** Before it writes anything, it verifies every version's signature, the sequence of rounds, and that the records
of a version agree.

**Cost.** One signature check per version in each run.

**Test.** `test_a_corrupt_history_replaces_no_backup`.
