# Labels outside `allowed_tasks` were read

**Found by** independent tests of the masked round and of the limits. A site that allowed only mortality named an HIV patient
in its log, and `labels/hiv/held_out/` changed the count that it registered.

**Cause.** The reader never got the policy, and searched all tasks for splits, label columns and times.

**Fix.** The reader takes a `ReadPolicy`, and neither lists nor opens an excluded directory. A code that is named like an
excluded task cannot be compared with its labels, so it is ignored with a warning until it is `verified`.

**Test.** `test_the_labels_of_an_excluded_task_are_never_read`,
`test_a_damaged_file_of_an_excluded_task_does_not_stop_a_site`.
