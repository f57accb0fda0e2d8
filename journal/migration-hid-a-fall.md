# A migration that ruined a task raised no alert

**Found by** an independent test of the operator's tools.

**How it showed.** After a task's strongest code was removed from features.csv, its AUROC fell from .90 to .57. There was no alert, and the latest version was the best.

**Cause.** The ranking keeps earlier versions across a cycle only if the last round reported the validation data as unchanged, and the same model scores no worse than before. A migration has no round, and its version is another model. Each rule alone dropped the history.

**Fix.** The last round before the migration says whether the data is unchanged, and the migrated model's score is not taken for a change of the data.

**An independent check** found that this caused a bug. The sites replaced an assay, and a migration added its code. A version with a true AUROC of .58 stayed the best over one with .75, with an alert to use it.
No site reports a change of its data during a cycle, and a new code or scaling usually comes with one. So only a migration without either keeps the ranking. Judging by the migrated model's first score would miss exports that follow it.

**That left two wrong answers**, which were known issues of 0.4.2. A misspelled code is a new one, so its fall raised no alert. And if the sites also stopped exporting a removed code, the earlier version stayed the best although it no longer worked.
Reading found two more ways to lose the alert: a migration on data that is appended daily, and any cycle that interrupts another. An independent test found that a backup ignored the change of features, and named a version with an AUROC of .50 for the cluster's .84.

**Their cause.** One list of versions decided both the best version and the alert.

**Second fix.** Versions that may not suit the current data are retired: they are never the best, but a fall against them raises the alert, which says so. It ends when the score recovers, when a later cycle starts on changed data, or with `admin retrain` after the cycle.
A `new_task` or `return` cycle says nothing about the data, so it continues the ranking of the cycle that it interrupts. A backup and a replica share the code that reads a migration.

| Option | Why not |
|---|---|
| The sites report whether their exports still have a removed code | Not built. Their past patients keep a discontinued assay, so no stored data shows that the next ones lack it. Only features.csv says which codes a model may rely on |
| Keep the best version across `admin retrain` during a cycle | The manual prescribes that command after a change of labels, after which the earlier version is obsolete |

**Cost.** After a code is removed by mistake, the best version is the best one without that code, and only the alert names the better one. The same holds after `admin retrain` during a cycle. A deliberate change that lowers a score raises an alert until it is accepted.

On real processes, a discontinued code now gives the latest version as the best (AUROC .749). A removed and a misspelled code each give the alert, with .62 against .90.

**Tests.** `test_a_migration_that_ruins_a_task_raises_an_alert_and_its_parent_is_not_the_best`, the tests of `RankedHistory` in `tests/aggregation/test_ranking.py`, and `test_neither_the_cluster_nor_its_backup_names_a_best_version_that_needs_a_removed_code`.
