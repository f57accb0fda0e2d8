# A majority never became ready, because it waited for an expired blob

**Found by** an independent test of the cold start.

**How it showed.** `retained_round_count` was raised, all replicas restarted, and one crashed during the cold start. The other two repeated "cannot fetch blob plan/1/..." until it returned.

**Cause.** The catch-up asks for every blob that retention would keep, and some of those no longer exist. A replica that is catching up is no witness of a loss, so two of them could never decide it.

**Fix.** The catch-up skips a finished round's plan, update, optimizer state or snapshot once a majority has answered without it. It does not count as lost, so a later read or scrub asks again. Steps, manifests, the initial snapshot and the open round's blobs keep the strict rule.

**Cost.** While a replica is unreachable, another can be ready without a dispensable blob that only the first has. If that is the [last copy of the optimizer state](optimizer-state-on-one-replica.md), the next round resets it.

**Test.** `test_a_majority_that_is_catching_up_waits_for_no_expired_blob` in `tests/coordinator/test_rejoin_repair.py`.
