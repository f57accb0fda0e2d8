# A migration that was repeated after a restore made sites download the initial weights

**Found by** an independent retest of [held initial weights](repeated-initial-weights.md).

**Symptom.** After a restore and the same `admin apply`, the challenger's restart was downloaded, which is 160 MB per site with 40M parameters.

**Cause.** The repeated step had the hash of the lost version's file in `initial/`, so it was read from there. Only a download was stored under its version, so the derivation of the restart omitted the migration.

**Fix.** Every step passes through `InitialWeights.store_step`. A held migration is stored under its new version, and a held restart only if no earlier file yields it.

**Test.** `tests/site/test_restored_initial_weights.py`.
