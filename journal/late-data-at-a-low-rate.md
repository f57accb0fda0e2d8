# Data that arrives after the first cycle is learned less well

**Found by** an independent test of the clients, on PhysioNet 2012. A task that started after the first cycle ended `converged` at a skill of .33 for .46. After a pilot on 70 or 150 stays, an outcome with 3,000 ended at .16 for .21. Each AUROC stayed within .02.

**Cause.** A `growth` or `new_task` cycle has a peak of 0.25, however much of the data is new.

**Not fixed.** With generated data that grows from 200 to 3,000 subjects, a peak of 1 took the skill from .07 to .19, against .20 from the start. That is one run. Its effect on the other heads, on stale ones and on the versions during the cycle was not measured, so it was not kept.
Next: a peak that follows the fraction of the labels that are new.

**Test.** The expected failure `test_a_federation_that_grows_from_a_pilot_scores_like_one_with_all_subjects`.
