# A cancelled migration stayed on disk

**Found by** an independent test of the core, by reading.

**How it showed.** After a second `admin apply` replaced a pending migration, the replicas kept the first in `blobs/migration/`. One can have 2 GiB.

**Cause.** Retention deleted only committed migrations. Deleting all that are not pending would be unsafe: a command stores its blob before it commits, and may store a cancelled one again.

**Fix.** A replica marks each migration's file, and the start of a write removes the mark. It deletes a marked file that is not pending once the command log has grown. The command that wrote it has then committed, or never will. No clock is involved.

**Cost.** A listing every 2 s. A file that a replica first sees after its cancellation, as after a restart, stays until the next administrative change.

**Test.** `test_a_replaced_or_cancelled_migration_is_deleted` in `tests/coordinator/test_retention.py`.
