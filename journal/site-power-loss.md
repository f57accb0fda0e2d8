# A power loss at a site could lose an exported version

**Found by** a reading of the site's writes, from an independent test's lead. It was reproduced on an emulated disk that keeps only flushed contents and flushed directory entries, and not on a real file system.

| How it showed | Cause | Fix |
|---|---|---|
| A version that had been exported was gone | The name of `retained/installed` was never flushed | Every directory under `retained/` is created durably |
| The same, for a power loss just after an export | A version's record is visible before the site has flushed its name | The reader flushes it too |
| `site export --tag` knew no tag while the site recorded another, or after a power loss at that time | The file of the tags was deleted before it was replaced | It is deleted only if it cannot be replaced |
| The egress log lacked a durable record, so `site audit` would report that update | Another writer had rotated the log between the write and the flush | The newest rotated file and the directory are flushed too |

Otherwise the audit was right, also with a last line that ends in zeros.

**Cost.** Two more flushes for each update, of data that is usually flushed already, and one for an export.

**Tests.** `tests/site/test_power_loss.py`.
