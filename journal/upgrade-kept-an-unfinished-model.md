# An upgrade kept the model of an unfinished cycle

**Found by** the [check of an upgrade from 0.4.3](new-user-check.md#an-upgrade-in-the-middle-of-a-cycle): the challenger was discarded in every run, so the model of version 6 stayed .02 of AUROC below a converged one.

**Cause.** The upgrade drops the unfinished cycle, and the challenger's prior then took the served model for its equal. With standard errors of 2 to 25% and losses that count five times, chance decided against it.

**Fix.** Such a challenger has the prior of changed data for all tasks, as one that interrupts a first cycle already had. A clear loss still discards it.

**Test.** `test_the_challenger_of_a_cycle_that_an_upgrade_has_interrupted_is_expected_to_gain`, whose challenger was discarded before.
