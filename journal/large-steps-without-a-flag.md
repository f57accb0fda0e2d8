# Local steps that were 50 times too large were not flagged

**Found by** an independent check of the masked round's fixes.

**How it showed.** The delta was clipped to its limit and committed, and no alert named the site.

**Cause.** The bound on what training can give assumed the worst of all sites at once: the rarest input, the smallest site and the largest errors.

**Fix.** The optimizer computes that bound with the site's own input scales, gain and error ratios. It still holds for any gradient, so no correct site is flagged.

**Cost.** None. With sparse inputs the bound stays wider, and a smaller fault is still only clipped.

**Test.** `test_local_steps_that_are_50_times_too_large_are_flagged`.
