# Two running copies released counts twice and were charged once

**Found by** an independent test of the [budget claim](budget-of-two-copies.md).

**How it showed.** `admin apply` added a task while a site with a budget ran twice. Each copy sent noisy counts of its own, and the total rose by 5% once.

**Cause.** Only updates claimed their part of the total.

**Fix.** New counts are stored in the ledger together with a claim of their cost, and leave only after `/v1/site/claim` has granted it. A restart repeats the same claim, so one process is never charged twice.
If the claim is denied, the counts have not left, so they are kept, and their cost is claimed again on top of the coordinator's total. If the budget does not cover that, they are discarded.

| Option that was not built | Obstacle |
|---|---|
| A claim before the noise is drawn | A crash between the two would cost a single site 5% |
| A claim inside the registration | A registration replaces the counts, so it would have to repeat those of a former policy |

**Cost.** One request for each release of counts. A replica of 0.4.1 lacks the path, so the replicas are upgraded first, as always. The ledger has the field `count_claim` only while a claim is pending.

**Tests.** `test_the_counts_of_two_running_copies_are_both_charged`, `test_counts_stay_at_the_site_if_a_copy_has_just_spent_the_budget` and `test_a_site_that_restarts_during_the_claim_of_its_counts_is_charged_once`.
