# One wrong database can halt the cluster until an operator decides

**Found by** an independent reading of the guarantees. They had listed this halt as a rule, although release 0.3.1 promised to survive one corrupt disk.

**How it shows.** One database has a wrong record with a valid checksum, as after a lost write. The third replica is behind the last etcd snapshot, or has just copied one of the two. Nothing wrong is served and nothing is lost, but no
replica becomes ready. If the third replica is down instead, two of three are faulty, and no promise covers that.

**Cause.** Two databases differ, and there is no third witness.

**Fix.** etcd sends no entries from before its snapshot, but keeps at least 64 MB of its log's files. In a dispute, the lagging member's supervisor fetches the missing entries from the leader's files, and appends them to its own log.
Its etcd applies them to its own database, which is then an independent witness. The entries have the log's checksums, and are committed, since they precede a snapshot.

**Cost.** One more endpoint between replicas, which only a dispute uses.

**Open.** The halt remains if those files no longer reach back to the lagging member, or if it has replaced its database by a copy. The two disks can then be mirror images: each has a valid record, and nothing that produced it.
No rule can choose between them without more stored redundancy. These were weighed on paper only:

| Option | Why not |
|---|---|
| The lagging database decides | It has only the records from before its absence. A lost write is as likely to be a later one |
| Each member replays its log and compares | The log begins at a snapshot, whose state is the disputed database |
| Each transaction updates a digest of all records | A database would then show its own fault. But all writes would conflict on one key, and a deletion of a prefix would first have to read it |
| Prefer the leader's database | An [earlier fix](corrupt-database-spread.md) did so in effect, and the wrong record replaced the right one |

**It is a limit.** Take two histories that differ in one value of one write from before the snapshot: `v` in the first, `w` in the second. In the first, disk B has `w` instead; in the second, disk A has `v` instead.
Each has one faulty disk, and both leave A with `v`, B with `w`, the same logs and the same third replica. A rule that reads the disks chooses alike in both, and so serves a wrong record in one. Halting is the only safe answer
without more stored redundancy. The digest of the third option would add that, at the cost of serializing every upload's receipt, for a case that needs a lost write and a long absence at once. It was not built.

**Tests.** `test_one_wrong_database_beside_a_lagging_member_needs_no_operator` and `test_a_copy_does_not_decide_between_two_databases` in `tests/storage/test_corrupt_database.py`. The second requires the halt, the intact record, and the
recovery once the faulty disk is emptied.
