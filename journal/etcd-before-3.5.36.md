# Two bugs of etcd before 3.5.36

**Found by** the project's conformance check, in etcd's changelog. Neither was reproduced.

**Why the minimum stays 3.5.30.** Debian's package is 3.5.30 and conda-forge's newest is 3.4.16, so a higher minimum could not be tested, and would refuse a Debian installation.
`scripts/install_etcd` already prefers 3.5.36.

| Bug | State |
|---|---|
| A leader that has removed itself can answer a read with an old value | Only a replacement removes a member that may be running. It now first reads who leads, and waits if that is the member. An election between the two requests is not excluded |
| The directory of a received snapshot is not flushed | **Open.** A power loss can then leave a member that cannot start. It counts as a corrupt disk and rejoins, so a loss needs a second faulty disk |

A flush by the supervisor would not close the second: etcd acknowledges the snapshot before the supervisor can learn of it.

**Tests.** `test_a_member_is_not_removed_while_it_leads` in `tests/storage/test_rejoin.py`. `test_the_minimum_etcd_flushes_a_received_snapshot` in `tests/storage/test_binary.py`
is an expected failure, and checks only the version.
