# A replica that could not store blobs was ready

**Found by** an independent test of the cluster, and an independent review.

**How it showed.** A follower's disk was full, and it lacked the steps of 11 versions. `/readyz` gave 200, `mtfed status` showed `ready`, and `coordinator drain` took out another replica. No version committed afterwards.

**Cause.** `status`, the drain and `mtfed_ready` looked only at the metadata. `/readyz` added files that had disappeared and a slow disk. Nothing saw a failed write, or a round's blobs that never arrived.

**Fix.** `ReplicaHealth` derives one state, which all four read. A replica with the metadata is `degraded` while it refuses sites, its probe of the disk fails, or it has lacked a finished round's blobs for 5 s.
A degraded replica can itself be drained, since that is how its disk is exchanged.

| Question | Chosen | Rejected |
|---|---|---|
| What a failed write does | It starts a probe, which needs room for the largest failed file | Marking the replica at once: a transfer that is discarded at a round's end fails too |
| Between rounds, when nothing writes | A probe once the disk is nearly full, and one at every peer before a drain | A periodic write, which an idle replica otherwise avoids |
| When a missing blob counts | After 5 s | At once: a commit needs only a majority, so `/readyz` would alternate in every round |

**Cost.** `ReplicaStatus.state` has two new values. A gateway avoids a degraded replica, also if all are degraded. The probe flushes twice, and has 64 KiB in place of one byte.

**Tests.** In `tests/coordinator/test_false_readiness.py`, `test_no_replica_is_drained_while_another_cannot_store_blobs` and `test_a_replica_with_a_full_disk_is_nowhere_ready_and_can_be_drained`.
