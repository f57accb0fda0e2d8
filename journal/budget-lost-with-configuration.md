# A privacy budget ended without notice when site.toml was lost

**Found by** independent tests of the fix for [the restarted budget](budget-restart.md). After the manual's steps, the
site sent exact counts and updates.

**Cause.** A site.toml without a budget meant consent to send without one, although `enroll` writes such a file, and an
old copy of the state directory can have one.

**Fix.** A site with a total above zero, in any copy, needs a budget or `allows_updates_without_budget`. Two narrower
attempts each failed an independent test:

| Attempt | Missed |
|---|---|
| Infer the loss from a new ledger | A lost site.toml beside an intact ledger, a copied ledger, and a site that had once run without a budget |
| `enroll` writes a key that requires a budget | An old copy of the directory, and a refused enrollment. A failed one also blocked a site that never had a budget |

**Cost.** A site that has ended its budget on purpose needs the key after the upgrade.

**Test.** `test_a_budget_that_is_lost_with_site_toml_does_not_end_silently`, and `tests/site/test_budget_recovery.py`.

## After a restore

**Found by** a reading of that fix. After a restore from a backup that predates a site's first spending, a new state directory had the total 0 in every copy, so the site sent exact counts.

**Fix.** A restore marks each site's total as outdated until the site sends counts or an update. A new state directory that enrolls before then needs a budget, or the operator's word: the old ledger, the deletion of the new one, or `allows_updates_without_budget`.

At first any registration cleared the mark. An independent test cleared it with the empty one of a blocked site, and then enrolled again.

**Cost.** A site that never had a budget needs that step too, because no record can tell the two apart.

**Test.** `test_a_restore_and_a_new_state_directory_do_not_end_a_budget`.
