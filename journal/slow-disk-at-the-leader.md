# A slow disk at the leader delays every round

**Found by** an independent test of the core under disk faults.

**How it showed.** With 3 replicas, 6 sites and a round every 10 s, strace delayed each `fsync` of the leader's process by 8 s, but none of its etcd. No round committed in 50 s, in 2 of 2 runs. All replicas were ready, and the rerun's status had no alert. Without the fault, 5 rounds committed.

**Cause.** `Replicator.store_blobs_durably` flushes each blob and its directory locally before it replicates it, so the plan and the commit each wait for the leader's disk, although two peers are a majority. `require_availability` gives up the role only if a single write has run for 30 s. One takes 16 s here.

**Fix.** Once a write has taken 1 s, a replica times a small flush on its own disk and at its peers, every second. If its own takes over 1 s and four times as long as that of a majority, eight times in a row,
it neither leads nor serves sites, and raises the alert `round`. Eight contrary results end that. Disks that are all slow change nothing, nor does a slow one that the majority needs.

| Option, weighed on paper | Why not |
|---|---|
| Push a blob while it is flushed locally | The sites that upload to this replica would still wait for its disk, also at a follower |
| A lower timeout for a write | All replicas would refuse their sites if they share a slow storage system |

**Rerun**, once each, with a round every 10 s. Every version had all 6 updates.

| Delay of each flush | Commits, in seconds after the fault began |
|---|---|
| 8 s at the leader | 20, 30, 40 |
| 3 s at the leader and its etcd | 12, 18, 28, 38, 48 |
| 2 s at a follower | 19, 24, 31, 40 |

An independent test of the first version found that such a replica still passed `/readyz`, so the sites behind a gateway that preferred it never delivered. That check now fails whenever the replica refuses sites. That alone did not help, because a TCP gateway reroutes only new connections, so a refusal also closes its connection.

Another then found that a restore was no drill while all replicas refused sites, because it asked the same path. It now asks `/readyz?metadata`, which needs only the metadata store, as `test_sites_that_every_replica_refuses_are_not_absent` checks.

**Cost.** One more endpoint between replicas. The detection delays one round.

**Tests.** `test_another_replica_leads_while_the_disk_of_the_leader_is_slow` and `test_a_disk_is_slow_only_beside_a_faster_majority` in `tests/coordinator/test_degraded_leader.py`.
