# Two copies with different budgets both got their claim

**Found by** an independent test of the [budget claim](budget-of-two-copies.md).

**How it showed.** Copies with a `round_count` of 30 and 25 both sent updates in 4 rounds. The updates cost .88, and .55 was charged.

**Cause.** A claim had only the new total, and any higher total was granted, even one that started from the same total.

**Fix.** `UploadRequest.release_cost` states the update's cost. The coordinator denies a claim if its stored total lies within that part. It still raises the total, and keeps the earlier claim's ID, so that a repeated request is denied too.

**Cost.** A 0.4.0 replica refuses the new field, which only a site with a budget sends. The coordinator is upgraded first anyway.

**Test.** `test_a_site_charges_a_new_update_after_the_claim_of_a_stopped_copy[lower_cost]`.
