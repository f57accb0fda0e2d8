# The optimizer state was only on the leader

**Found by** reading [the catch-up's cost](catch-up-waited-for-an-expired-blob.md), and reproduced on three replicas whose followers were patched not to aggregate.

**How it showed.** The leader was killed after version 7. Version 8 had `is_optimizer_reset`, although no disk was lost.

**Cause.** No commit replicates the optimizer state. Each replica computes its own, or recomputes it from an earlier state and the retained updates. A follower acknowledges updates and deletes expired ones whatever its aggregation does.
Once that lagged by over `retained_round_count` versions, only the leader could continue.

**Fix.** A job beside the aggregation fetches the previous version's state when the replica has none of a retained version. By default that is one version before it could no longer recompute the latest.

| Option that lost, not built | Why |
|---|---|
| Commit the state to a majority | Every round would wait for that transfer, also on slow links between the replicas |
| Wait for the unreachable replica | One failure would halt a majority for data that training restores |
| Keep the updates until the follower has caught up | They are on a majority, so each replica would have to know the others' progress, and the disk use would have no bound |

**What remains.** The fetch is asynchronous. The state is still reset if the leader fails while both the aggregation and that transfer lag beyond the retention at every other replica,
or while those replicas are catching up after the loss of their disks, which is beyond the fault model.

**Cost.** One directory listing for each change of the round. A lagging follower downloads one state in `retained_round_count` rounds, at most.

**Test.** `tests/coordinator/test_optimizer_copies.py`.
