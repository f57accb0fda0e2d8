# Three commands damaged or lost files

**Found by** an independent test of the clients and connectors, on release 0.5.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `data remove` rewrote a file of a Delta Lake table that `data/` linked to by a partition, and no tool could read the table again | The erasure looked only for a child `_delta_log` | It uses the reader's `find_delta_table`, and refuses | `test_an_erasure_leaves_a_linked_delta_partition_readable` |
| An append deleted a hospital's own label file beside derived ones | The derivation removed every file that its record lacks | Such a file is an error of that task, which names both remedies. Nothing is deleted | `test_an_append_keeps_an_own_label_file_beside_derived_labels` |
| A power loss after "Wrote" removed the output of `predict` and `recalibrate` | `stage_output` renamed without a flush | It flushes each file, and then the directory | `test_a_confirmed_output_survives_a_power_loss` |

An own file could instead replace the derived ones. But a chart review of a few patients would then silently replace all labels of the task.

**Cost.** `data synthesize` and `data partition` also flush each file that they write.
