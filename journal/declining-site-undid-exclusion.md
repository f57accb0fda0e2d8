# A site that declined every round undid `exclude-absent` (open)

**Found by** reading the registration, and reproduced with four of seven sites whose training fails.

**How it showed.** The command named the four sites, and training stayed stalled.

**Cause.** The command only withdrew the label counts. A running site registers them again at its next poll, which raised the quorums again. A site that crashes in every round does
the same at its restart.

**What failed.** Storing the exclusion until the next receipt is not enough alone, because `plan_round` computes the quorums again from all members.

**Test.** `tests/cluster/test_excluded_sites.py`, an expected failure.
