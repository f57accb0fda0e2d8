# A site's return among sites with a budget got rounds refused

**Found by** an independent check of the masked round's fixes.

**How it showed.** After six rounds without the second site that has no budget, its return overflowed the sum. Each repeat charged the other sites' budgets.

**Cause.** The range of the untrained tensors followed their rounding error, and fell fourfold in each round.

**Fix.** A round that trains only the input layer keeps the other tensors' ranges.

**Cost.** None.

**Test.** `test_the_return_of_the_second_site_without_a_budget_refuses_no_round`.
