# A site that declined every round undid `exclude-absent`

**Found by** reading the registration, and reproduced with four of seven sites whose training fails.

**How it showed.** The command named the four sites, and training stayed stalled.

**Cause.** The command only withdrew the label counts. A running site registers them again at its next poll, which raised the quorums again. A site that crashes in every round does
the same at its restart.

**What failed.** 11ee8c0 made a returning site a member that counts toward the quorums only after its next update. A rare head then trained on 4 of 7 sites in the round of their return. Small sites
declined under a quorum of 1, and so never counted again. It was undone.

**Fix.** Every member still counts, and the site delays its registration instead. The coordinator tells an excluded site so, with the training settings. The site then trains a round that it does not send, through
the code of `site dry-run`, and writes a file of the update's size. It registers only if that succeeds. Until then it reports the failure's code, and repeats the trial after four times its duration. A site that crashes in
training crashes before it registers. The trial draws on a copy of the privacy ledger.

A trial cannot repeat two declines: that of a round without masks, and that after a refused update. Both need the site's operator, so the site stays excluded until it consents or restarts.

Repeating the declined assignment was rejected on paper: its settings can be the fault, and the site would never learn that they were corrected.

A trial that fails wrongly would exclude a site for good. So I ran one at every third version of four federations, with small sites, privacy budgets and two custom encoders. All 50 passed.

**Cost.** A returning site trains for up to 10 s before it registers. One optional field in a response; sites of 0.4.0 ignore it, and return as before. A fault that only real rounds show, and that is neither of those
two declines, still ends the exclusion.

**Tests.** `tests/cluster/test_excluded_sites.py` and `tests/site/test_exclusion.py`.
