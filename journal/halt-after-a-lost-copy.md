# The cluster halted after a member lost the database that it had just received

**Found by** an independent test of [the repair of a corrupt copy](copied-corrupt-database.md). The second cause was known from [etcd's unflushed snapshot](etcd-before-3.5.36.md).

**How it showed.** All replicas stopped seconds after one had copied the leader's corrupt database, and the leader's disk was emptied. The cluster halted for `recover`, although only one disk was faulty.

**Causes and fixes.** The receiver's log is intact, and needs a database that reaches its snapshot.

| Cause | Fix |
|---|---|
| The marker `unconfirmed-copy` follows the receipt by up to a second. Without it, the corrupt database counted as a fault of the receiver's disk, so its log was not trusted | The database's inode is stored before etcd starts, and another inode counts as the marker. Writing the marker when the member ends would miss a kill or a power loss |
| etcd flushes a database every 2 s, so the intact one could end before the snapshot. That also halted the cluster after a power loss with etcd before 3.5.35 | The intact member applies its own log up to the snapshot, by running etcd on an isolated copy of its files. The receiver then takes that database |

A snapshot's entry is committed, so a majority stored it before the receiver did, and the newest intact log has it. The member checks the entry's term, which by Raft's log matching makes every earlier entry committed too.

A copied or restored directory has other inodes, and its log must not be trusted for that. So the record also has the change time of etcd's `member/` directory, which no copy keeps.

**Cost.** The replay needs space for a second copy of etcd's directory. A disk that is full when the inode is first recorded has only the marker.

**Tests.** In `tests/storage/test_corrupt_database.py`: `test_a_member_that_stops_just_after_a_corrupt_copy_...`, `test_a_lost_copy_is_rebuilt_...` and `test_only_a_replaced_database_counts_as_a_copy`.
The second builds the files that a power loss leaves. No real power loss was tested.
