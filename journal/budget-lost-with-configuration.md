# A privacy budget ended without notice when site.toml was lost

**Found by** an independent test of the fix for [the restarted budget](budget-restart.md). After the manual's steps, the
site sent exact counts and updates.

**Cause.** `enroll` writes a new site.toml, which has no budget. The first fix inferred that from a new ledger, and so
missed a lost site.toml beside an intact ledger, a copied ledger, and a site that had once run without a budget.

**Fix.** Enrollment knows that it is writing a new file. If any copy of the total is above zero, it sets
`requires_privacy_budget`, and the site sends nothing until its operator sets a budget or removes that key.

**Test.** `test_a_budget_that_is_lost_with_site_toml_does_not_end_silently`.
