# A migration that 0.5.0 had left pending changed the served predictions

**Found by** an independent test of the upgrade.

**How it showed.** `admin apply` ran under 0.5.0 during an open round, and the replicas were then upgraded. An added code changed the multiclass and time-to-event predictions by up to .04, and a new encoder left every task untrained, without an alert.

**Cause.** `admin apply` decides whether a migration may reach the served model. The new replica committed the stored step as it was, although the earlier release had made no such comparison. A backup can hold such a step too.

**Fix.** A pending step of an earlier format counts as not compared, so it migrates only a challenger, unless the model has no heads. Discarding it would have lost a confirmed command.

**Cost.** Such a migration is served only after a cycle, even if it would have preserved the predictions.

**Test.** `tests/formats/test_pending_migration.py`.
