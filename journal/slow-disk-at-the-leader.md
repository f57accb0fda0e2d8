# A slow disk at the leader delays every round (open)

**Found by** an independent test of the core under disk faults.

**How it showed.** With 3 replicas, 6 sites and a round every 10 s, strace delayed each `fsync` of the leader's process by 8 s, but none of its etcd. No round committed in 50 s, in 2 of 2 runs. All replicas were ready, and the rerun's status had no alert. Without the fault, 5 rounds committed.

**Cause.** `Replicator.store_blobs_durably` flushes each blob and its directory locally before it replicates it, so the plan and the commit each wait for the leader's disk, although two peers are a majority. `require_availability` gives up the role only if a single write has run for 30 s. One takes 16 s here.

**Proposed fix.** Push a blob while it is flushed locally, and count the local flush as one acknowledgement of the majority. Then no threshold is needed, but the readers that expect the leader to have its own blobs must be checked. A smaller change is to resign, with an alert, once writes were pending for most of the last 30 s and a peer reports faster ones.

**Why it is open.** Neither was built, because no independent test could follow. A lower `_WRITE_TIMEOUT_SECONDS` only moves the threshold, and would make all replicas refuse their sites if they share a slow storage system.

**Test.** `test_another_replica_leads_while_the_disk_of_the_leader_is_slow` is expected to fail: no version commits in 40 s. The rounds resume when the fault ends.
