# A site that declined every round undid `exclude-absent`

**Found by** reading the registration, and reproduced with four of seven sites whose training fails.

**How it showed.** The command named the four sites, and training stayed stalled.

**Cause.** The command only withdrew the label counts. A running site registers them again at its next poll, which raised the quorums again. A site that crashes in every round does
the same at its restart.

**Fix.** The site's record stores the exclusion. A site that registers is a member again, so it can show that it works, but counts toward the quorums only after its next receipt.

**Cost.** The quorums rise one round later when a site returns. **Test.** `tests/cluster/test_excluded_sites.py`.
