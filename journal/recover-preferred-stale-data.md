# `recover` preferred a stale survivor

**Found by** an independent test of the operator's tools.

**How it showed.** A replica was down while a tag moved and settings changed after the last round. `recover` took its metadata over that of a newer backup or survivor,
and `export --tag clinical` then wrote the wrong version.

**Cause.** It compared only round numbers and receipts, and gave a tie to the last survivor.

**Fix.** A dump records its Raft term and revision, and `recover` orders by epoch, term and revision. The revision alone would not do: an isolated leader has uncommitted
writes that a later term has discarded. The command names the directory that it chose. A backup of 0.3.1 has no position, and is compared by every counter that only rises.
A newer tag in such a backup cannot be recognized, so the upgrade ends with a new backup.

**Cost.** Backups have format version 2, which earlier releases refuse.

**Test.** `test_recover_keeps_a_tag_that_the_last_survivor_has_missed` in `tests/admin/test_survivors.py`.
