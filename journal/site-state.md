# What a site makes durable, and its memory

## Durability

A site must never go back to an older version, and must resend the same bytes after a crash. Writing and flushing the
160 MB model took 114 ms in the prototype, and takes seconds on a hospital's virtual disk. It would lie between the
download and the training of every round.

| Data | Written | Why |
|---|---|---|
| The installed version's signed record, under 1 KB | With fsync, before the version is used | It alone prevents a rollback. |
| The model | With fsync, in the background, while training runs | It can be fetched again. Its predecessor is deleted only afterwards, so a crash costs one step. |
| The encoded update, and its line in the egress log | With fsync, before the first piece | Training under a time limit is not reproducible, and other bytes would be a conflict. The audit must find every update. |
| Other log lines, partial downloads, the status file | Without fsync | Verified or dispensable. |
| The last handled round | Never | The coordinator assigns nothing to a site that has a receipt. |

Rejected without building: no fsync for the model at all. Its hash would reveal the damage, but after a power loss a
1 Mbps site would then download for a calculated 22 minutes instead of 24 s.

After a crash the model on disk can be older than the record. It is then only the start of a catch-up, and the versions
on the way are not installed. A test kills a real process at each of the seven site steps, and finds one update per
round and no version out of order.

## Key rotation

Enrollment writes the new key beside the old ones before it sends it, and drops the old ones after the response. A
running site that is refused reloads the file and tries the next key. So it does not matter whether the enrolling
process dies before or after the coordinator switches, and the two processes need no lock between them. An update is
signed anew for each piece, so an upload continues at its offset under the new key.

## Memory of a forked site

The target is 40 MB of proportional set size at 1,000 processes, where it approaches the private memory. In a 24-site
simulation the private memory peaked at 28 to 50 MB, and was larger in processes with more threads. `asyncio.to_thread`
picks any pool thread, and each thread that has trained keeps its own malloc arena.

Private memory after 25 rounds of the small model on one site's data, forked from a parent that has imported PyTorch.
One process per figure, each change by itself:

| Change | MB |
|---|---|
| `asyncio.to_thread` (commit 852ba3c) | 27.4, 32.6 |
| One malloc arena (`mallopt`) | 23.8 |
| A fixed mmap threshold of 128 KiB | 24.5, and 13% more CPU time |
| `malloc_trim` after each round | 21.1, and 6% more CPU time |
| **One dedicated thread for all computation** | 20.6, 22.6, 22.9 |
| That, and `malloc_trim` | 19.0 |

The dedicated thread is the only option that does not depend on glibc. It also leaves one OpenMP pool instead of one for
each thread, which `thread_count` needs in order to be a cap.

## Memory of the largest sites

At 1,000 sites the median was 25 MB, but three sites were above 40 MB. The data was not copied, and validation already ran
in batches. There were two causes. The feature cache is memory-mapped, and every page around a row that was ever drawn
stayed resident: 7.9 MB at the largest site. And a large site trains on batches of up to 256 rows, whose freed
activations glibc keeps.

One run each, with 1,000 sites. The last column samples four to six of the largest sites every 30 to 50 ms.

| Change | Rounds | Highest MB after the last round | Highest MB during the rounds |
|---|---|---|---|
| None | 20 | 43 | Not measured |
| `MADV_DONTNEED` on the cache after each batch (commit 719932f) | 20 | 37.0 | 44.5 |
| `preadv` for each row instead (commit 0d10272) | 10 | 35.1 | 35.7 |
| The same | 20 | 40.3 | 40.3 |
| **That, and `malloc_trim` after a round of large batches** | 9 | 28.1 | 34.7 |
| The same, with `pread` for portability (commit e7eec64) | 20 | 28.6 | Not measured |

`MADV_DONTNEED` met the target only as the report samples it: one batch maps nearly the whole file until it is released.
`preadv` costs 0.47 ms for 256 rows, against 0.02 ms for indexing mapped pages. The file is still in the page cache, so
this change saves the machine nothing.

The run of 10 rounds suggested that the work was done. After 20, one site was at 40.3 MB, all of it anonymous memory.
So `malloc_trim` is used after all, where the C library has it. By itself, in 20 rounds with batches of 256, it cuts
what training leaves resident from 15 to 17 MB to 4 to 5 MB, for 7 to 13% more CPU time. It hardly lowers the peak (under
15 MB). Splitting a batch would lower the peak, but it changes the
order of the gradient's sum, and so the trained bits.

Both ways of reading the cache give the original model hash after 20 rounds of three sites that include the two largest.
