# A removed task kept its diverged head

**Found by** an independent test of the core. Five tasks were removed before a `divergence` cycle and added again after it. The length of stay ended at an R² of .32 to .41, against .45 as a new task, and another task once ended `converged` at -.52.

**Cause.** The cycle [marks the heads that miss its reset](stale-head-missed-the-reset.md), but only those of the current tasks.

**Fix.** It also marks the removed tasks' heads. Such a head does not train the encoder in the round of its return, which clears it. With real processes, the two tasks then ended at .48 and .38.

**Test.** `test_a_task_that_was_removed_during_a_divergence_cycle_returns_with_a_cleared_head`.
