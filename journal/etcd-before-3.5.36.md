# Two bugs of etcd before 3.5.36

**Found by** the project's conformance check, in etcd's changelog. Neither was reproduced.

**Why the minimum stays 3.5.30.** Debian's package is 3.5.30, and no later build was available, so a higher minimum could not be tested, and would refuse a Debian installation.
`scripts/install_etcd` already prefers 3.5.36.

| Bug | State |
|---|---|
| A leader that has removed itself can answer a read with an old value | Only a replacement removes a member that may be running. It now first reads who leads, and waits if that is the member. An election between the two requests is not excluded |
| The directory of a received snapshot is not flushed | A power loss can leave a log that continues from a missing database. That counted as a corrupt disk, so a second faulty disk halted the cluster, and `recover` lost the writes that only this log had. The member now keeps its log, and [takes a peer's database](copied-corrupt-database.md). A learner's directory is flushed before it counts as rejoined |

A flush by the supervisor would not close the second: etcd acknowledges the snapshot before the supervisor can learn of it.

The peer's database must reach the snapshot, and etcd flushes a database every 2 s. A peer whose database is behind [first applies its log](halt-after-a-lost-copy.md).

**Tests.** `test_a_member_is_not_removed_while_it_leads` in `tests/storage/test_rejoin.py`. `test_a_power_loss_that_removes_a_received_database_loses_no_write` in `tests/storage/test_corrupt_database.py` builds the files that such a power loss leaves.
