# An outdated ledger was not repaired from the egress log

**Found by** an independent test of the fix for [the restarted budget](budget-restart.md). After a restore, 6 updates
left on a budget of 3. With the ledger of the enrollment put back, `site status` denied exact releases, which 0.3.1 had
reported.

**Cause.** The log was read only if the ledger was missing.

**Fix.** A site with a budget reads it once per process, and `site status` always does. Counts or a piece of an update
without a total mark a release without a budget.

A site that was invited before a restore, and enrolls from a new directory after it, still gets the mark. Nothing
records whether it ran in the lost interval, so the status now says that its records cannot rule such releases out.

**Cost.** One read of the log, of up to 1 GiB, at the start of a site with a budget.

**Test.** `test_the_log_shows_the_exact_releases_that_an_outdated_ledger_lacks` and
`test_the_log_repairs_an_outdated_ledger_after_a_restore`.

**A second independent test** flipped one bit of a logged total, which crashed the site or spent its budget for good. A total now
counts only if two lines have it. The test also put back a whole state directory, after which the status denied exact counts.
Label counts at the coordinator without any total now show them. `tests/site/test_budget_recovery.py` has both.
