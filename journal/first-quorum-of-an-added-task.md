# An added task's head trained on 4 of its 7 sites

**Found by** an independent reading of the quorums, and reproduced on real processes.

**How it showed.** With 3 of a task's 7 sites down when `admin apply` added it, its quorum was 3 instead of 5, and its head trained. Running sites that are still reading their data when the next round opens have the same effect.

**Cause.** A site reads only the labels of the federation's tasks, and the quorum counted the sites that had registered the new one so far. A site without its labels sent nothing, so it looked like one that had not answered.

**Fix.** The settings record the added tasks, and each site registers those that it has checked, with or without labels. Until then, a site that counts toward any quorum also counts toward the added task's. `mtfed status` names such sites while the task lacks its quorum.

| Option | Why not |
|---|---|
| Take a site's update in a round with the task for its answer | Not built. It needs no new field, but every added task would miss its first round, and a site that is too slow to deliver would never answer |
| Wait only for running sites | Not built. A crash would still lower the quorum |

**An independent check** found that this caused a halt. A running site whose only task had been dropped declined for having no task, and so never registered a check. It then counted toward the encoder's quorum too. A site now registers every task that its last read of the data covered,
and an unchecked task counts only toward its head. The same check found that a task which is dropped and added again still trained on 4 of 7 sites, so it is now checked again. So did one whose absent sites had no other task, so every enrolled site counts. A second check found that hospitals which enrolled later, and did not run yet, then made a converged task stale. An enrollment therefore marks the tasks added so far as checked.

**Cost.** A task of 7 sites waits while more than 3 others have been absent since it was added, until they return or `exclude-absent` runs. Sites must upgrade, for the capability bit 8. That includes sites that had enrolled by then but never run.

**Tests.** `test_an_added_task_counts_the_sites_that_have_not_looked_for_its_labels`, and the three that follow it.
