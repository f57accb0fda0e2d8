# A single replica served an altered record

**Found by** looking for the cause of [corrupt-database-spread.md](corrupt-database-spread.md) elsewhere.

**How it showed.** A flipped bit in `metadata.sqlite` changed a value that the store then returned, and that a backup would have copied.

**Cause.** SQLite has no data checksums.

**Fix.** Its values have the same checksums as etcd's. Opening the file runs `PRAGMA integrity_check` and verifies every record, and an error names the file and `restore`.
A file of version 1 is upgraded in one transaction.

**Cost.** A start reads the whole database. Earlier releases refuse version 2.

**Test.** `test_sqlite_refuses_an_altered_value` in `tests/storage/test_metadata_stores.py`.
