# Label files that differ after a dot were one task

**Found by** an independent test of the data commands. `mortality.365d.csv` replaced the labels of `mortality.30d.csv`.

**Cause.** The task was the name up to the first dot.

**Fix.** Only the extension is removed. If the part before the dot is a known task and the whole name is not, the suffix may
be a date, so the file needs `TASK=`.

**Test.** `test_label_files_that_differ_after_a_dot_are_not_one_task`.
