# The version before a migration had no metrics (partly open)

**Found by** reading the project's records.

**Cause.** A manifest holds its parent's metrics, which the sites measure in its round. A migration has no round of the sites.

**Fix.** After a cycle's end, the parent's model has been scored already, so the migration repeats those metrics as any validation round does.

**Open.** A version that a migration follows during a cycle is never scored. No option was built. Its metrics belong in the migration's manifest, and need a round of the sites, which the migration is promised not to wait for:

| Option | Why not |
|---|---|
| A validation round before the migration | A migration commits without any site, also in a paused federation. It would wait for a quorum |
| The migration's own metrics, one round later | They are the parent's only if the predictions are preserved, which no manifest records. Then the next version has them already |
| The sites score the parent in the round after the migration | They would need the former features and encoder, and the migration may replace an encoder that they cannot run. Each would also send one more report |

**Test.** `test_the_version_before_a_migration_has_metrics`, which is an expected failure during a cycle.
