# A briefly full disk halted a bare majority for good

**Found by** an independent test of the operator's tools.

**How it showed.** One of three replicas was down, and another's disk was full for 10 s. The cluster stayed halted until the third returned.

**Cause.** etcd exits when a write to its sparse database fails, and a stopped member starts only behind a quorum of the others, or once all answer.

**Options.** The supervisor could restart it in place, since it has run throughout. But it cannot show that the log has not lost its end, whose only other copy may be on the missing replica. That would trade P1 for availability.

**Fix.** etcd is kept from exiting. On Linux the supervisor allocates the database's blocks, and 16 MiB beyond its end. While the disk is full and a peer does not answer, it also pauses etcd and logs that, if the reservation has failed or the next snapshot's file is due within 500 entries.
The first version paused at once, and an independent test found that this stopped `status` and `revoke` needlessly.
While all peers answer it does not, because a running or restarted replica can free space by itself.

**What remains.** etcd still exits if it needs space in the seconds before the pause, or if reserved blocks do not cover a write, as with copy-on-write. It then counts as a restarted replica.

**Cost.** Up to 32 MiB of disk. **Test.** `test_a_bare_majority_resumes_once_its_full_disk_has_space` in `tests/storage/test_full_disk.py`. It needs a tmpfs, and is skipped where mounting is not permitted.
