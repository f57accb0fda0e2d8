# Failures within the documented limits

**Found by** an independent test of the documented limits. The slow clients were in the project's own records.

| How it showed | Cause | Fix |
|---|---|---|
| `exclude-absent` never ended with 2,000 absent sites on etcd | One transaction per site, all at once | Batches of up to 120 sites. The quorums change only with the last |
| A restored cluster never served | The seed's batches were bounded by keys, not bytes | They are bounded by both |
| A new cluster with 4,096 `[sites.NAME]` tables never served | The settings exceeded etcd's 1.5 MiB | etcd accepts 10 MiB, and `init` and `apply` refuse settings over 8 MiB |
| `invite` registered 4,101 sites | The count was no condition of the transaction | The [command log](delayed-admin-commands.md) orders invitations |
| No site could enroll with a task name of 64 four-byte characters | A file name has at most 255 bytes | `init` and `apply` refuse a name over 200 bytes |
| A client kept its connection by sending a byte a minute, or by not reading | Each byte restarted the timeout, and a response had none | A body must average 1 kB/s after its first minute |

**Cost.** The two new limits. **Tests.** `tests/coordinator/test_limits.py`.
