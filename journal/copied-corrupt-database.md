# A member that reconnected copied a running leader's corrupt database

**Found by** an independent check of the [defences against a corrupt database](corrupt-database-spread.md).

**How it showed.** A member was cut off for 6,500 writes, and one bit of the leader's database flipped just before the link returned. Two of three databases were then corrupt, and the cluster halted until `recover`.
Writing the test showed a worse case. If the fault passes the checksums, the leader and its copy outvoted the intact database, which was deleted.

**Cause.** etcd sends its database as soon as a member that is over 5,000 entries behind answers, and neither supervisor is on that path. A corrupt database also made its intact log count as lost.

**Options.** I found no way to prevent the copy. These were weighed on paper only:

| Option | Why not |
|---|---|
| The leader keeps more entries | It only moves the limit, and a restarted leader keeps none |
| A member stops while it has no leader | It could not start again without the leader, so a partition and one crash would halt the cluster. A paused member cannot stop |
| The leader checks its database before it sends | A bit can flip after any check |
| The supervisor relays etcd's peer traffic | Raft's heartbeats would wait for the replica's event loop |

**Fix.** The copy is now checked, and both databases can be repaired.

1. A voter notices a received database by its inode, within a second, and compares it with every peer's. If one differs, it deletes the copy and keeps its log. Until a majority of the others has confirmed the copy, its
   report says so, and no peer accepts being outvoted.
2. The periodic comparison waits for every peer. It had ended at the first equal one, which could be the copy.
3. If too few disks are whole for a cold start, one member with an intact log takes the database of a stopped peer. That database must reach the member's last snapshot, and no log that is left out may be the newest.
   etcd skips the entries that the database has applied, so the member loses nothing that it had acknowledged.

On three replicas with two sites and no operator, all three had the right value 53 s after the link returned, and training continued. Most of that is the wait for the leader's periodic comparison.

An independent test found two regressions in the first version of this fix:

| How it showed | Correction |
|---|---|
| A corrupt database with a truncated log, beside an empty disk, rolled back three versions where 0.4.0 halts | A log from a faulty disk is used only if every replica reports a log. A deleted copy or an unflushed snapshot is no fault of the disk |
| A correct copy stayed unconfirmed while the third replica was down. That one returned with a flipped `create_revision`, so the copy was deleted and the cluster halted | A copy is confirmed if the current keys, values and their revisions are equal |

**Cost.** The supervisors' message has version 3, so replicas of 0.4.0 and 0.4.1 form no cluster. An outvoted member stops 2 s later. If the copy is right and the third database has a wrong record with a valid checksum,
the cluster now halts for the operator, as for any dispute between two databases.

**Tests.** The two tests of a reconnected member, `test_a_correct_copy_is_kept_...` and `test_two_corrupt_databases_are_repaired_...` in `tests/storage/test_corrupt_database.py`, and `tests/storage/test_decisions.py`.

A member that stops before it has marked its copy has [its own fix](halt-after-a-lost-copy.md).
