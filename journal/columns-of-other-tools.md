# Another tool's retractions and result times were ignored

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A row with `is_deleted` was a feature | Only a status was read | The flag is read as in an import |
| A result was known before its `storetime` of type string | Only timestamps were read | ISO 8601 is read, and any other text is refused |
| The rows under `status=entered-in-error/` were features | Only the columns of MEDS were read from a path | A status and a flag are too |
| After an append, an ignored column `status` excluded rows, and a column `batch` of texts made the directory unreadable | In a file with `time_kind`, every column with a fact's name was one | Such a column is a fact only in the imported rows |

Refusing a change to a directory that is partitioned by its status, as for a partition by code, was rejected: appends and erasures work there. A
rewritten file has the status as a column, which overrides its path.

An independent test of the fix found that `deleted_at = 9999-12-31` and a decimal 0.00 counted as set. They no longer do, also in an import. A second test found
more such cells, so in another tool's file only a true value, a number or a plausible date retracts, and an unknown text is refused.

**Cost.** A directory whose result times are text in another format is refused until the column is converted or ignored. No format changed.

**Tests.** `test_foreign_columns.py`.
