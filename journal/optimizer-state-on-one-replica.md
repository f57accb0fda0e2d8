# The optimizer state was only on the leader

**Found by** reading [the catch-up's cost](catch-up-waited-for-an-expired-blob.md), and reproduced on three replicas whose followers were patched not to aggregate.

**How it showed.** The leader was killed after version 7. Version 8 had `is_optimizer_reset`, although no disk was lost.

**Cause.** No commit replicated the optimizer state. Each replica computes its own, or recomputes it from an earlier state and the retained updates. A follower acknowledges updates and deletes expired ones whatever its aggregation does.
Once that lagged by over `retained_round_count` versions, only the leader could continue.

**First fix.** A job beside the aggregation fetches the previous version's state when the replica has none of a retained version. That fetch is asynchronous. With it stalled too, as by a slow link, the same kill still reset the state.
The manual was weakened to say so, which a review refused.

**Fix.** A round finishes only once a majority has a state from which the next one can be recomputed. The leader asks its peers while it pushes the step, and remembers the answer until that state expires. It pushes the parent's state only if no majority has one.

| Option that lost, not built | Why |
|---|---|
| Commit every state to a majority | Every round would wait for that transfer, also on slow links between the replicas |
| Wait for the unreachable replica | One failure would halt a majority for data that training restores |
| Keep the updates until the follower has caught up | They are on a majority, so each replica would have to know the others' progress, and the disk use would have no bound |

**What remains.** Like an update, the state is on a majority, and not on all replicas. If one of its two holders is down, the other has lost its copy and the third replica lags beyond the retention, it is reset.
The only other choice then is to halt until the stopped replica returns. That case is an expected failure.

**Cost.** One small request to each peer in two or three rounds, beside the step's transfer. While a majority lags beyond the retention, one round in `retained_round_count` waits for the state's transfer.

**Tests.** `tests/coordinator/test_optimizer_copies.py`. `test_the_optimizer_state_survives_a_leader_whose_followers_fetch_none` failed with a retention of 1 and of 3.
