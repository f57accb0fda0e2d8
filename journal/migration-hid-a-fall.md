# A migration that ruined a task raised no alert

**Found by** an independent test of the operator's tools.

**How it showed.** After a task's strongest code was removed from features.csv, its AUROC fell from .90 to .57. There was no alert, and the latest version was the best.

**Cause.** The ranking keeps earlier versions across a cycle only if the last round reported the validation data as unchanged, and the same model scores no worse than before. A migration has no round, and its version is another model. Each rule alone dropped the history.

**Fix.** The last round before the migration says whether the data is unchanged, and the migrated model's score is not taken for a change of the data.

**Cost.** Data that changes between that round and the next is not noticed, so its effect on the score is attributed to the migration.

**Test.** `test_a_migration_that_ruins_a_task_keeps_the_best_version_and_raises_an_alert`.
