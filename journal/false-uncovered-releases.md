# `site status` reported releases outside a budget that had none

**Found by** an independent test of the masked round, after a lost ledger was repaired.

**Cause.** A lost ledger's flag was guessed from the egress log: any update with reports counted as one without a
budget. Since 0.3.0, updates under a budget have reports too.

**Fix.** The flag travels with the spent total, so the log and the coordinator both have it. For a log of an earlier
release, only reports before the first registered total count. Enrollment writes a ledger, so that a missing one is
known to be lost.

**Test.** `test_a_running_site_does_not_renew_its_budget` compares the whole status before and after the loss.
