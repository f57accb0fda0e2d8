# Export and restore after a year of versions

**Partly replaced** by [converged-storage](converged-storage.md): versions with the same model share one snapshot.

**Problem.** One snapshot per doubling of the age made an export's time grow with the version's age. A restore took 631 s,
with two flushes for each of 315,000 files.

**Workload.** A 0.1.0 backup extended to 52,560 signed versions by repeating one real step (87,636 parameters, 8.7 kB a
step). The machine was overloaded (load 30 to 45 on 18 cores) and the disk shared, so only large ratios mean anything.

## Export

The snapshot of every 256th version is now permanent, which bounds a rebuild at 255 steps. At 40M parameters that is 33 GB
a year (calculated); every 16th would be 526 GB. The daily scrub fetches or rebuilds missing ones, which also migrates an
existing cluster: 383 s in the background here.

| `export --snapshot` of version | 0.1.0, from the backup, 1 run | Now, from a replica, 3 runs |
|---|---|---|
| 144 | | 4.2 to 5.5 s |
| 26,000 | 99 s | 4.5 to 5.0 s, the same bytes |
| 26,111 (255 steps) | | 4.9 to 5.9 s |

## Restore

| Flushing, 3 replicas, 1 run each | Time |
|---|---|
| **Plain writes, then one `sync`** | 86 s (36 s for 1 replica, which then served after 37 s) |
| Writes with early writeback, then `fsync` of each file from 8 threads | Stopped after about 8 minutes |

The guess that later flushes would share journal commits did not hold on this disk. `sync` also flushes other programs'
data. The output is staged and renamed afterwards, so no file needs to be atomic by itself. Hard links between the
replicas were rejected, because one damaged block would then damage every copy.
