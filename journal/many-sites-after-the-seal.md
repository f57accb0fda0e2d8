# 2,000 and 5,000 sites: the time after the seal

This continues [many-sites-profile](many-sites-profile.md). The goals are a p99 sync time of 5 s with 2,000 sites and 12 s with 5,000, and the limits 3.2 and 6.7 s. On one machine the medians are now 5.3 and 12.7 s, so **both goals are narrowly missed**.

All times are measured with `benchmarks.speed.rounds`, "40m" and emulated sites, on virtual machines with 32 AMD EPYC (Zen 3) cores that ran nothing else. Each of three replicas has 6 cores and 1 Gbps, and the load generator has the other 14. The hosts had other tenants.

## Before and after

Three alternating runs of each, with rounds 2 to 4. All sites reconnect in round 4. Both have the generator's new grouping of sites (below). "After" also has the other changes since 0.5.0.

| Seconds after the training | 2,000 sites: 0.5.0 | After | Limit | 5,000 sites: 0.5.0 | After | Limit |
|---|---|---|---|---|---|---|
| Receipt: half | 2.2-2.7 | 2.1-2.7 | | 4.8-7.1 | 5.1-7.0 | |
| 90% | 2.7-3.3 | 2.7-3.5 | | 6.3-9.7 | 6.5-9.4 | |
| Last | 3.0-3.6 | 3.1-3.7 | 2.0 | 7.0-10.9 | 7.0-10.0 | 5.3 |
| Seal to commit: median (range) | 1.3 (1.0-3.0) | 0.5 (0.3-1.2) | 0.3 | 3.0 (1.9-6.1) | 1.8 (1.2-3.6) | 0.3 |
| Commit to the last version: median (range) | 1.4 (1.2-1.5) | 1.2 (1.1-1.3) | 0.9 | 2.1 (1.7-3.5) | 1.8 (1.7-2.6) | 1.1 |
| **p99 sync time of each run** | 7.7, 6.4, 5.6 | **6.0, 5.3, 5.2** | 3.2 | 16.1, 14.5, 15.2 | **13.4, 12.7, 11.5** | 6.7 |
| ms for each site, round and replica | 5.8-7.5 | 5.3-6.2 | 0.5 | 7.1-9.4 | 7.2-8.1 | 0.5 |
| Of those, the main process | 1.7-2.2 | 1.6-1.9 | | 1.8-2.3 | 2.1-2.3 | |
| The job processes | 2.1-2.8 | 2.0-2.3 | | 2.3-3.4 | 1.9-2.2 | |

The ranges of the sync time overlap with 2,000 sites, and those of the CPU time with both. Rounds 2 to 4 had every site's update. One first round of the new code had 4,999, for a reason that was not recorded.

One pair of runs showed no loss from this release's bug fixes: 6.5 s for 0.5.0 and 6.6 s for f8a8f8d4, with 2,000 sites.

**8,000 sites commit.** In one run, rounds 2 and 3 were sealed after 13.2 and 14.3 s, and the last site had the version after 17.3 and 18.9 s. Their counts of updates were not recorded.

## Each change

Each row is one run that adds the change to the rows above, with 2,000 sites. The runs had different hosts, so differences under 0.3 s show nothing.

| Change | By itself | Second answer, after the seal | Commit to the last version |
|---|---|---|---|
| f8a8f8d4 | | 0.6-1.3 s | 1.2-1.5 s |
| A key holder verifies the range proofs of a batch in arrays | 1.26 to 0.60 ms for an update, in a loop on a loaded machine | 0.7-1.0 s | 1.2-1.5 s |
| One thread of a job process computes at a time, and range claims are batched | 3.2 to 2.1 ms in the job processes, whose backlog had lasted 0.8 s after the seal | 0.6-1.1 s | |
| The commit's polls go before the planning, the manifest's decoding and the deletions, slow links first. The replica's linearizable read precedes the commit. Above 1,500 sites a poll does not wait for the next assignment | Timed in one run with the previous row. The median poll of a 1 Mbps site ends 0.14 s after the commit, not 0.60 s | | 1.1-1.6 s |
| The generator puts adjacent sites into a process, so that no two key holders share one. It changes only the benchmark | No gain was visible | 0.7 s | 1.1 s |
| A key holder writes its streams into one buffer | 0.63 to 0.55 ms in the loop | 0.2-0.6 s | 1.1-1.3 s |

The first change alone gained nothing. It made a single claim slower, and the job processes then delayed the envelopes. Their eight threads each released the GIL in every NumPy call.
A wrong guess: page faults do not explain a key holder's time, which had none in a second pass. Nor were garbage collections a cause: none took 0.08 s with 2,000 sites, and the longest 0.14 s with 5,000.

Claims and streams have the same bytes as before, so no format changed.

## What stands in the way

| Busy, in one round with 5,000 sites | Main process | Frontends (3) | Jobs (3) | Link in | Waiting for |
|---|---|---|---|---|---|
| 0.7 to 3.5 s | 68-90% | 1.5-2.6 cores | 0.8-1.6 cores | 94-99% | The link, which drops up to 6,600 packets a second on the three replicas |
| 3.5 s to the seal | 91-98% | 0.3-0.8 | 1.6-2.3 | 47-81% | The main process |
| Seal to commit | 12-62% | 0.1 | 0.1 | 1% | The key holders, then 0.5 s of aggregation |

- **The uploads are unchanged.** The main process's profile is flat: 52% interpreter, 20% kernel, 9% libc and 6% TLS. About 45% of its loop reads and writes sockets, since it passes each update to a job process and to a peer. Moving that into the workers was not built, because every fault case of the replication would have to be repeated.
- The emulated link delivers a request at once, so the 1 Mbps sites' bytes all arrive after 1.45 s. With 2,000 sites the replica's link then needs 1.15 s, so this benchmark cannot seal before 2.6 s (calculated).
- **With 5,000 sites, the second key holder still answers 0.5 to 2.7 s after the seal.** It needs 0.4 to 0.6 ms for an update, or 2 to 3 s in all, so it must work during the uploads. One of its requests waited 1.3 to 1.7 s while the replica's link was saturated. Whether that explains the late rounds was not shown.

## Tried or considered, and not kept

| Option | Why |
|---|---|
| Batches of writes, pushes and receipts every 25 to 75 ms, by their rate | The job processes fell from 2.1 to 1.6 ms, but not the main process. The sync time was 4.8 to 5.7 s, and the host disturbed the other runs. It would also delay a burst of 240 sites. It was four lines in `runtime/batching.py` |
| Several threads in a key holder | Not built. Over half of its time is in the interpreter |
| Sending the seeds before the update | Not built. It costs a request and a decryption for each site, and a prefix would no longer be unreadable without the update's end |
| A table for unpacking 9-bit residues | 80 to 63 µs |
