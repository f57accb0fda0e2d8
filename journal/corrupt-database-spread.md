# One corrupt etcd database spread to every replica

**Found by** an independent test of the storage layer. The project's records had noted that an altered value can go unnoticed.

**How it showed.** One bit of version 2's record flipped on the leader of a cold start. A lagging member received that database as a snapshot, the two copies outvoted
the intact one, and the supervisor deleted it. With a bit of the settings flipped, the corrupt replica served, and a momentum of 0.65 replaced 0.9 everywhere.

**Cause.** bbolt has no data checksums, so the only defence was a comparison of hashes. It needed a majority of *peers*, which a cold start never has, and an undecided
comparison passed. It also counted a copy as a witness.

**Fix.** A vote alone cannot work: when the third member is far behind, two databases differ and nothing says which is right. So there are now two defences.

| Defence | When | What it finds |
|---|---|---|
| Each value has a checksum of its key and value | Every read. A mismatch stops the member | An altered record, also in a running member |
| `database.py` walks the stopped member's B+ tree | Before each start, because etcd can send a snapshot before it serves a client | The same, and a damaged page, revision or member list. The disk then reports no log |
| A majority of all members, itself included, must have the member's hash | Before it serves, and every minute | A lost write, or a record from before the upgrade |
| The leader must be confirmed in that way, and match its checksums | Before a member deletes its data, or starts so far behind that it gets a snapshot | Nothing is copied from a disputed database |

A member whose log reaches the leader's snapshot replays the log on its own database, so it may join a dispute and decide it. A cold start takes another member only if too few
such logs exist. A peer that fails its own checksums outvotes nobody. Revisions are compared by linearizable reads, which finds a member that lags and so fails its compactions.
The confirmation also closes the gap in [safe-rejoin.md](safe-rejoin.md): a member that has applied overwritten entries is outvoted before it serves.

The first fix lifted that rule after four failed cold starts, so that one full disk could not block two others. An independent check showed that each dispute is such a
failure: after about six minutes the corrupt database was copied and outvoted the intact one. It also found that a flipped bucket name passed as an empty database.

I first meant to treat different compaction revisions as a difference. They are transient, and can be so on intact members, so they count as no answer.

Records of 0.3.1 are written again with checksums at the first start, after the confirmation. Replicas of 0.3.1 cannot join, because the supervisors' message has a new version.

**Cost.** 12 bytes a record. With a year's 105,120 records of 450 bytes, in one run on a loaded machine: 0.9 s for the walk at each start, 3.7 s for the leader's
checksums before a copy, and 33 s for the first start after the upgrade. If two databases differ, both match their checksums and the third member is far behind, the cluster
halts for the operator.

**Tests.** `tests/storage/test_corrupt_database.py`, and `test_no_number_of_failures_...` in `tests/storage/test_decisions.py`.

A running leader can still send its database to a member that reconnects. [That copy](copied-corrupt-database.md) has its own defences.
