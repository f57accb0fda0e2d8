# `predict --task` scored other rows for a task without local labels

**Found by** an independent test of the clients. A hospital had labels of one task at hour 24. With `--task` and another task, all 500 stays were scored at their last event, and risks differed by up to .52.

**Cause.** `predict` looked for the label files of only the selected tasks.

**Fix.** If none of those has any, it uses the label files of the model's other tasks, as it does without `--task`. The tester's 500 risks are now equal.

**Test.** `test_a_task_without_local_labels_has_the_same_rows_when_selected_alone`.
