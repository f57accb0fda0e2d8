# A diverged member answered a stale read, or delayed its peers' reads

**Found by** two independent checks of [the confirmation of revisions](member-committed-alone.md).

| How it showed | Cause |
|---|---|
| A member that had wrongly rejected a transaction answered without it, such as without a revocation | It learned of a higher revision only when a peer's watch delivered it |
| Reads at an intact member timed out while a peer had committed alone | They waited for the highest revision of any peer |

**Fix.** Each read also fetches the peers' revisions, linearizably and concurrently. It returns once those of a majority, counting the member itself, are confirmed. That majority includes an intact database, and one wrong peer is not needed for it.
The slower requests run to their end, because a cancellation would close their connections.

**Cost.** A request to each peer for each read. An administration request with two reads had a median of 9.5, 8.2 and 8.8 ms before, and 11.6, 10.0 and 12.9 ms after, in alternating runs on one loaded machine.

**Tests.** `test_a_member_that_has_rejected_a_write_returns_no_stale_read` and `test_a_peer_that_has_committed_alone_delays_no_read` in `tests/storage/test_confirmation.py`.
