# Two running copies of a site released twice and were charged once

**Found by** a reading of every use of noise, from an independent test's lead.

**How it showed.** A state directory with a privacy budget ran twice, once with one more subject. Both sent an update with noise of its own, and the total rose by one round.
One different bit of the sums gives new noise, so another CPU could do the same on equal data. Such a site could release up to twice its `round_count`.

**Cause.** Each copy added a round to the same total, and the coordinator keeps the maximum.

**Fix.** Before an update's first byte, a process claims its new total under a random ID, and reads the coordinator's copy back. The first claim of a total stays. A process that finds another claim drops its update.
The ID is stored with the update, so a restart resumes the upload. It travels in `BudgetSpending.ledger_hash`, which was unused.

Charging a second round after a `conflict` was not built. The second update has left by then, and a late one gets no `conflict`.

[Counts](counts-of-two-copies.md) have a claim too.

**What remains.** Against a malicious coordinator, each copy can spend the whole budget, and no fix is possible. A site talks only to the coordinator, which can show each copy exactly what a single site would see.
A single site must spend its budget in that run, so each copy does. Binding the ledger to an inode or a host would not help: a cloned virtual machine has the same ones, and a moved or restored directory, which must keep working, has others.
`test_two_copies_keep_the_budget_if_the_coordinator_stores_no_claim` is an expected failure.

**Cost.** Two more requests for each training round of a site with a budget.

**Tests.** `test_two_running_copies_of_a_site_release_no_more_than_is_charged` and `test_a_site_that_restarts_after_its_claim_sends_the_stored_update`.
