# A disk that was exchanged under a running replica

**Found by** reading the project's records: the fault model excluded this case and a resumed memory snapshot, instead of handling them.

**How it showed.** etcd kept writing to its open files on the detached disk, and the replica stayed ready with an old `data/`. (With an empty one it did rejoin, so only the old disk fails the test on 0.3.1.) An operator who waited for
`/readyz` would go on to the next disk.

**Cause.** A disk was examined only when its member started.

**Fix.** The supervisor overwrites a random token in `data/metadata/token` every second, and first compares it with the last one. Another disk, or an earlier state of the same
one, lacks it. The member then stops and starts as after any restart, which examines the log and every blob. An inode number would miss a rollback in place.

**Cost.** One unflushed write of 16 bytes a second. The replica can stay ready for one second after the exchange.

**Test.** `test_a_disk_that_is_exchanged_under_a_running_replica_catches_up` in `tests/storage/test_rejoin.py`.

## A resumed memory snapshot cannot be handled

Take replicas A, B and C, with C cut off from time 0 on.

1. B is paused at time 0. A fails for good, B continues, and C is reconnected. Nothing was committed after time 0.
2. B's memory and disk are saved at time 0. A and B commit a version. A fails for good, B resumes from the snapshot, and C is reconnected.

B and C have the same memory, disks, clocks and messages in both runs. In the first, one replica is lost and rounds must continue. Doing the same in the second rolls back the
version. So any protocol either loses it, or halts whenever a replica has been paused and another is lost. Only the hypervisor can tell the two apart, so the manual says to
restart the service before a restored machine reaches the network.
