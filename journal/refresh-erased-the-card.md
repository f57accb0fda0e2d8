# `evaluate --refresh` erased a task's figures

**Found by** an independent test of the operator's tools. After a change of a task's definition, the sites rightly send no counts for an earlier version. The refresh then replaced an AUROC of .864 by no figure, for good.

**Cause.** The card read only the version's last evaluation.

**Fix.** For a task without counts, it goes back through the earlier evaluations, which the manifests still have, and a warning names the one that it shows. So cards that were erased come back too.
Keeping the index at the earlier evaluation would have lost the other tasks' new counts.

**Test.** `test_a_refresh_without_counts_keeps_the_earlier_figures`, which failed before.
