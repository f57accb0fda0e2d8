# The history filled etcd's quota

**Found by** an independent test of the documented limits.

**How it showed.** At about 1.7 kB a round, etcd's default quota of 2 GiB lasts about 1.3 million rounds (calculated): days at the fastest pace. Every write then failed, and no replica
could start again, because a start writes.

**Cause.** The quota suits a store whose contents are bounded. Compaction cannot remove the history of rounds.

**Fix.** etcd runs without a quota, also for `recover`. The disk is the limit, which has an alert, and which each round's step fills much faster. The timeout of a database's hash grows
with its size. A cluster that has already halted continues after the upgrade, with every record.

**Cost.** A start, the comparison of the databases and a backup still take time in proportion to the history. The tests scale the default quota to 2 MiB. No database above 2 GiB was
run, and etcd recommends at most 8 GiB.

**Tests.** `tests/storage/test_quota.py`, and `test_the_history_can_outgrow_the_quota_of_etcd`.
