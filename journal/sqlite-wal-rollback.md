# A flipped bit in SQLite's WAL rolled back committed versions

**Found by** reading the storage layer, and reproduced on the files that a killed store leaves.

**How it showed.** With one bit of `metadata.sqlite-wal` flipped, the store opened without an error, and lacked its newest transactions.

**Cause.** SQLite takes a frame with a wrong checksum for the torn end of its log, and ignores every later frame. What remains is consistent, so no check of the records can see it.

**Fix.** The store uses a rollback journal (`journal_mode = PERSIST`). A committed transaction is then in the database file, whose records have checksums. An existing WAL is
merged at the first start, so it is trusted that one time.

**Cost.** A commit has about four flushes in place of one. **Test.** `tests/storage/test_sqlite_journal.py`.
