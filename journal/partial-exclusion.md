# A failed `exclude-absent` can exclude some of over 120 sites

**Found by** a reading of the code in an independent test of the core.

**How it showed.** With 300 absent sites and an injected failure of each batch after the first, the command raised an error that promises no effect. The task then had 180 sites instead of 300. Its quorum stayed 30.

**Cause.** etcd's default allows 128 operations in a transaction, so the label counts were withdrawn in batches, and only the last one filled the command's position in the log.

**Fix.** etcd runs with `--max-txn-ops 8192`, and the command is one transaction. The command log no longer knows incomplete changes.
Marks in the sites' records that a last transaction puts in force were weighed on paper. They would change two stored records and every reader of the label counts.

**Cost.** The command is refused, with no effect, if the settings and the absent sites' records exceed 10 MiB. Excluding 4,096 sites with 14 tasks each took 1.7 s on three replicas, in one run.

**Test.** `test_a_failed_exclude_absent_excludes_no_site` in `tests/coordinator/test_limits.py`. It now fails the transaction that writes the settings, since no second batch exists.
