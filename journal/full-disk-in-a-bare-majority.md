# A briefly full disk halted a bare majority for good

**Found by** an independent test of the operator's tools.

**How it showed.** One of three replicas was down, and another's disk was full for 10 s. The cluster stayed halted until the third returned.

**Cause.** etcd exits when a write to its sparse database fails, and a stopped member starts only behind a quorum of the others, or once all answer.

**Options.** The supervisor could restart it in place, since it has run throughout. But it cannot show that the log has not lost its end, whose only other copy may be on the missing replica. That would trade P1 for availability.

**Fix.** etcd is kept from exiting. On Linux the supervisor allocates the database's blocks, and 16 MiB beyond its end. While the disk is full and a peer does not answer, it also pauses etcd and logs that, if the reservation has failed or the next snapshot's file is due within 500 entries.
The first version paused at once, and an independent test found that this stopped `status` and `revoke` needlessly.
While all peers answer it does not, because a running or restarted replica can free space by itself.

**What remains.** etcd still exits if it needs space in the seconds before the pause, or if reserved blocks do not cover a write, as with copy-on-write. The cluster then waits for every replica, as it does if only etcd is killed. That is a known issue: see below.

**Cost.** Up to 32 MiB of disk. **Test.** `test_a_bare_majority_resumes_once_its_full_disk_has_space` in `tests/storage/test_full_disk.py`. It needs a tmpfs, and is skipped where mounting is not permitted.

## Open: etcd exits while its replica runs

A majority of the replicas runs, so the guarantees allow no lasting halt. Release 0.4.2 had added the case to their table in place of listing it as a bug.

| Attempt | Result |
|---|---|
| Restart the member in place if the disk's token is intact, and its log reaches the last applied index that the supervisor has seen (prototype) | Both expected failures passed. But if the log had lost its end, acknowledged writes were lost in 2 of 3 runs. One faulty disk is within the fault model |
| Reserve space for the snapshot's file too (on paper) | etcd creates it under a new name, so no reserved block belongs to it |
| Duplicate etcd's descriptor of the log with `pidfd_getfd`, whose offset shows what etcd wrote (not built) | It could be safe, but needs Linux and the permission to trace etcd, and must follow each new segment |

**Tests.** In `tests/storage/test_full_disk.py`, `test_a_bare_majority_resumes_after_the_exit_of_one_etcd_process` and `test_a_bare_majority_resumes_if_its_disk_was_full_between_two_checks` are expected to fail.
`test_a_member_whose_log_loses_its_end_under_a_running_supervisor_loses_no_write` is the one that the prototype fails.
