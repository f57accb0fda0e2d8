# One failed flush in SQLite stopped the single replica

**Found by** an independent test of the [change to a rollback journal](sqlite-wal-rollback.md).

**How it showed.** After one `EIO` from the last flush of a commit, the replica reported that it was cut off from the majority until its restart.

**Cause.** A commit ends by clearing the journal's header and flushing it. If that flush fails, SQLite reports an error, but the transaction has taken effect. The store published only
commits that succeeded, so the replica's view missed a revision and waited for it without end.

**Fix.** The store keeps the changes of a failed commit, and reads its revision to learn the outcome. If the commit took effect, the store first commits a transaction that changes no value,
and then publishes the changes. Every operation fails until that has succeeded.

Ending the watch so that the view reloads was not built. The journal on the disk may still be valid, so a power loss could roll back a version that the reloaded view had already served.

**Checked** on a replica with three sites, with `strace -e inject=fdatasync:error=EIO` on the journal. With one failure, and with one in every 20 commits, it reaches version 12. Before the fix, both runs timed out.

**Cost.** None without a fault. **Test.** `tests/storage/test_sqlite_failed_commit.py`.
