# A migration forgot the cycle that it interrupted

**Found by** an independent test of the operator's tools, in three ways.

| `admin apply` with a changed features.csv | Before | After | Without the change |
|---|---|---|---|
| Before the first round after the upgrade of a diverged model: AUROC | .50 | .74 to .85 | .74 to .85 |
| While diverged heads waited for their sites: R² of one | -.08 and .20 | .46 | .44 |
| At version 1: mean score | .738 | .763 | .764 |

**Cause.** The migration wrote a cycle of its own. That removed the mark of an earlier release, the marks of diverged heads and the current rate.

**Fix.** It keeps all three. The first attempt left the first row as it was, because a `new_task` cycle then replaced the `divergence`
cycle before its reset. Any cycle that interrupts the two reset rounds now starts them again.

**Test.** `test_a_migration_after_an_upgrade_does_not_prevent_the_restart_of_a_diverged_model`, `test_a_migration_keeps_the_rate_of_the_cycle_that_it_interrupts`
and `test_another_cycle_does_not_cancel_the_reset_of_a_diverged_model`.
