# A migration that ruined a task raised no alert

**Found by** an independent test of the operator's tools.

**How it showed.** After a task's strongest code was removed from features.csv, its AUROC fell from .90 to .57. There was no alert, and the latest version was the best.

**Cause.** The ranking keeps earlier versions across a cycle only if the last round reported the validation data as unchanged, and the same model scores no worse than before. A migration has no round, and its version is another model. Each rule alone dropped the history.

**Fix.** The last round before the migration says whether the data is unchanged, and the migrated model's score is not taken for a change of the data.

**An independent check** found that this caused a bug. The sites replaced an assay, and a migration added its code. A version with a true AUROC of .58 stayed the best over one with .75, with an alert to use it.
No site reports a change of its data during a cycle, and a new code or scaling usually comes with one. So only a migration without either keeps the ranking. Judging by the migrated model's first score would miss exports that follow it.

**Open.** A misspelled code is a new one, so its fall raises no alert. That is an expected failure. A fix needs a report of changed data that does not depend on the model, which was not built.

**Cost.** If the sites also stop exporting the removed code, the earlier version stays the best although it no longer works, as the same check showed. No update depends on a code outside the schema, so the coordinator cannot tell.
The alert states that condition, and the case is an expected failure. The fix stays because the fall is real in both cases, and was silent.

**Test.** `test_a_migration_that_ruins_a_task_keeps_the_best_version_and_raises_an_alert` and `test_a_version_that_needs_a_replaced_code_is_not_the_best`.
