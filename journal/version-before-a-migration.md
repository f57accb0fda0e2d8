# The version before a migration had no metrics (partly open)

**Found by** reading the project's records.

**Cause.** A manifest holds its parent's metrics, which the sites measure in its round. A migration has no round of the sites.

**Fix.** After a cycle's end, the parent's model has been scored already, so the migration repeats those metrics as any validation round does.

**Open.** A version that a migration follows during a cycle is never scored. Its metrics belong in the migration's manifest, and need a round of the sites, which the migration is promised not to wait for:

| Option | Why not |
|---|---|
| A validation round before the migration | Built as a prototype, and not kept. It cannot help a paused federation or one at its `last_version`. Elsewhere it delays the migration by a version, and the sites may already export the new codes. It failed 3 of the 8 tests of `tests/cluster/test_migrations.py` |
| The migration's own metrics, one round later | Not built. They are the parent's only if the predictions are preserved, which no manifest records. Then the next version has them already |
| The sites score the parent in the round after the migration | Not built. They would need the former features and encoder, and the migration may replace an encoder that they cannot run. Each would also send one more report |

**Test.** `test_the_version_before_a_migration_has_metrics`, which is an expected failure during a cycle.
