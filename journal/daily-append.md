# Adding a daily export

**Problem.** A hospital had to import its whole history into a new directory to add one day. The directory must stay
valid MEDS (a subject's events in one sorted shard), a site reads it at any time, and a scheduled job will repeat
imports and be killed.

| Layout | Verdict |
|---|---|
| One new shard per day | Splits a subject across shards, which MEDS forbids, and cannot correct a row |
| Rewrite every shard | Costs the whole history every day |
| **Rewrite the shards of the export's subjects; new subjects fill the last shard** | Built. A first import is the same code with no stored shard, so shards by hash bucket were removed |

| Commit | Verdict |
|---|---|
| Exchange two directories with `renameat2` | Linux only; needs a writable parent, and fails on a mount point |
| `data` and `labels` as links into a generation directory | Atomic, but copies and other MEDS tools then meet links into a hidden directory |
| **Flush the changed files, commit by one rename to `.committed`, then rename each into place** | Built. Metadata goes first and labels last, so each intermediate state is a valid dataset, and the next import completes it |

None of the three protects a reader that opens files one after another, so the loader compares the directory's
fingerprint before and after it reads. The first two were rejected by reasoning, not built.

**Corrections.** The last import wins for a label's key, and for an event's subject, code and time. Keeping both values
would leave a corrected potassium of 50 in the maximum channel for good. A date without a time does not identify a result,
so such rows are only added. A ledger of imported files was rejected: it would skip a file that is imported again with a
corrected option. The price is that importing an older export again restores its labels; the summary counts them.

**Time zones.** MEDS timestamps have no zone, so a directory that was converted to UTC looks like a local one.
`metadata/import.json` records which it is. Without that file, an export with offsets gives a warning.
