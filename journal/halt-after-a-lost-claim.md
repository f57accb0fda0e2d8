# The surviving copy of a site dropped every update

**Found by** an independent test of the [budget claim](budget-of-two-copies.md), which caused it.

**How it showed.** A site with a privacy budget ran twice, and the copy that was uploading was stopped. The quorum needed the site, and every round was refused until the other copy was restarted.

**Cause.** After an unread round, a site reuses its noisy sums without a charge. It therefore claimed the same total again, which the stopped copy still held.

**Fix.** After a `conflict`, the next round does not reuse the sums. It is charged, and claims a new total.

**Cost.** The round of the stopped copy is refused and stays charged. While both copies ran, this [drained the budget](copies-drained-the-budget.md).

**Test.** `test_a_site_charges_a_new_update_after_the_claim_of_a_stopped_copy[equal_cost]`.
