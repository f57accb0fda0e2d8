# Release 0.4.2 could not read an earlier release's migration

**Found by** an independent test of upgrades.

**How it showed.** After an upgrade of a federation whose features had ever changed, the replicas exited with "the migration header is not canonically encoded". Its backups failed `audit` and `export`, and a pending migration would be discarded.

**Cause.** A header is valid only if it encodes to its stored bytes. [The fix for removed outputs](removed-outputs-shifted-the-risks.md) added a field whose default was an empty list, which was then encoded too. No stored sample had a migration.

**Fix.** The default is `UNSET`, which is not encoded. Release 0.4.2 always wrote the field, so its headers encode to their bytes as well. No stored byte was damaged.

The fields of all structures were compared across the seven releases. Among the headers, the definition, the specification, the version record and the trust records, which are checked on their re-encoding, only this one had gained an encoded default.

**Cost.** None. Each release now needs a second sample.

**Test.** `tests/formats/test_stored_migrations.py`, on a history that each release from 0.2.0 on has written. Five of the six failed before the fix.
