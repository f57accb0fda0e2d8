# Sites that returned one after another never reached the head

**Found by** an independent test of the crash of a rare task's sites. Of 3 crashed sites of 7, one returned and started a `return` cycle. The other
two returned after it and started nothing. The head was `converged`, and predicted 245 of 391 positives.

**Cause.** After a `return` cycle, every label that had missed its training was taken for that of a site which only ever validates.

**Fix.** The cycle records `returned_counts`. Only labels that were delivered both just before the cycle and in its first validation round
are discounted. A cycle of 0.4.0 has no such record, so the upgrade repairs its head. The case now predicts 395 of 391.

A test of this fix found endless cycles beside a site on a slow link, which was still catching up in each first validation round. So labels
that two `return` cycles in a row have missed start no third.

A site with over half of the labels still started endless cycles, as in 0.4.0. Discounting it too (02e979c) was undone: after one outage within
another site's `return` cycle, the head was `converged` on 1,922 of 4,376 labels, and predicted .75 of that site's positives against .88.
[Return attempts](return-attempts.md) have since replaced the discount, and fixed both cases.

**Cost.** One cycle for each late return that adds a quarter of a task's labels.

**Test.** `test_sites_that_return_one_after_another_each_start_a_cycle` and `test_a_site_that_crashes_in_the_cycle_of_its_return_starts_another`.
`test_slow_sites_that_miss_the_first_validation_too_start_no_endless_cycles`.
