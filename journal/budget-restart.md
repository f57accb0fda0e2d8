# A spent privacy budget started again

**Found by** independent tests of the masked round and of the site client. With `privacy/` deleted or replaced under a
running site, 6 updates left on a budget of 3. After a new enrollment with an old ledger, 7 left on a budget of 4. `site
status` showed the budget as kept.

**Cause.** The ledger was read at each poll but reconciled only at a synchronization, and a missing file counted as
empty. The coordinator stored whatever total it was sent, also a lower one, and its copy counted only if it had the hash
of the current secret seed. It also lagged by one update.

**Fix.** The total is one number per site, and every copy of it only rises. `LedgerFile` keeps it in memory, each poll
returns the coordinator's copy, and a lost file is also rebuilt from the egress log. Each piece of an update carries the
total, and the replica stores it before the piece. `site status` applies the same repair without writing.

The same mistake was in two more places. Deleting the ledger of a new state directory started a new budget; it now
accepts the coordinator's total, and only a higher `epsilon` gives more. A budget that was lost with site.toml ended
without notice; such a site now sends nothing until its operator decides.

One case remains: if the whole state directory is lost or outdated and the coordinator is restored before the site
connects, no copy has the total. A new state directory therefore still waits for its operator.

An independent test of this fix found [two](budget-lost-with-configuration.md) [gaps](outdated-ledger-and-log.md).

**Cost.** One metadata write per update of a site with a budget, before its receipt instead of after its round. Each
poll reads the ledger.

**Test.** `tests/site/test_spent_budget.py`. `test_a_new_state_directory_does_not_renew_the_budget` had required the new
budget after a deletion, and now requires the old total.
