# Where a round of 2,000 and 5,000 sites spends its time

This continues [worker-processes](worker-processes.md). The goals are a p99 sync time of 5 s with 2,000 sites and 9 s with 5,000, 4 ms of CPU for each site, round and replica, and 4 GB.

[where-the-time-goes](where-the-time-goes.md#2000-and-5000-emulated-sites) has the later runs, on separate machines, and [many-sites-after-the-seal](many-sites-after-the-seal.md) the later changes.

## 2,000 sites on one idle machine

These are three alternating runs of `benchmarks.speed.rounds` for each commit, on 32 AMD EPYC cores. Each replica has 6 cores and 1 Gbps, and the load generator the other 14 cores. The ranges are of rounds 2 to 4, and all sites reconnect in round 4.
1e8136f4 has the first six changes below.

| Seconds after the training: half / 90% / last | 705fc065 (before) | 1e8136f4 |
|---|---|---|
| Receipt | 2.7-4.1 / 3.2-5.7 / 3.6-6.1 | 2.2-2.6 / 3.0-3.5 / 3.2-3.7 |
| Commit | 5.7-8.0 | 4.3-4.7, but 7.5-9.5 in five rounds with two key holders in one process |
| Version stored | 7.2-9.4 / 7.7-10.0 / 8.4-10.6 | 6.2-6.7 / 6.9-7.8 / 7.5-8.4 in the other four |
| p99 sync time of a run | 8.7-10.3 | **10.6-11.8**, because of those five |
| An upload's time off the site's link: median / slowest 1% | 1.0-1.7 / 2.4-3.2 | 0.4-0.6 / 0.8-1.3 |
| ms for each site and round: main, frontends, jobs, etcd | 2.5-3.3, 2.6-3.3, 3.1-4.0, 0.75 | 1.8-2.1, 1.5-1.7, 1.8-2.1, 0.4-0.5 |
| Their sum | 8.9-11.3 | 5.6-6.2 |
| The load generator's ms | 17-21 | 12-15 |
| GB of a replica, with shared pages counted once | 1.8-2.0 | 1.7-1.9 |

| Busy, in the last run of 1e8136f4 | Main process | Frontends (3) | Jobs (3) | Link in / out | Disk | Generator (14) | Waiting for |
|---|---|---|---|---|---|---|---|
| Until the seal | 75% | 22% | 43% | 58% / 6% | 42% | 31% | The 1 Mbps links for 1.7 s, then the main process and the replica's link |
| Seal to commit | 36% | 3% | 2% | 1% / 1% | 2% | 16% | The key holders, then the aggregation |
| Download | 24% | 19% | 0% | 1% / 15% | 1% | 26% | The sites' links, and retransmissions |

The last sites have 1 Mbps. They all end their uploads within 0.1 s of each other, so the last ones queue behind the others at their replica.

## 5,000 sites on one idle machine

These are three runs of 078718e2, with all changes below and the same setup. Round 2 is plain, and all sites reconnect in round 3. The earlier code was not run again; it took 24 to 27 s in an earlier run.

| Seconds after the training | Measured | Limit (calculated) |
|---|---|---|
| Receipt: half / 90% / last | 5.1-5.9 / 6.5-8.7 / 6.8-9.6 | 5.3 |
| First key holder's answer, after the seal | 1.6-1.9, but 8.6-9.0 in the third run | 0.15 |
| Commit | 10.6-17.1 | 5.6 |
| Version stored: half / 90% / last | 12.1-18.6 / 12.5-19.1 / 12.8-19.3 | 6.7 |
| **p99 sync time** of a run | **16.1, 16.4, 19.2** | 6.7 |
| An upload's time off the site's link: median / slowest 1% | 1.9-2.2 / 3.4-3.7 | |
| ms for each site and round: main, frontends, jobs, etcd | 2.0-2.3, 2.8-3.8, 2.2-2.9, 0.5-0.6; in all 7.3-9.6 | 0.5 |
| The load generator's ms | 17-22 | |
| GB of a replica, with shared pages counted once | 2.6-3.7 | |

| Busy, in round 2 of the second run | Main process | Frontends (3) | Jobs (3) | Link in / out | Disk | Generator (14) |
|---|---|---|---|---|---|---|
| Until the seal | 79% | 46% | 48% | 69% / 6% | 45% | 50% |
| Seal to commit | 33% | 5% | 9% | 1% / 2% | 1% | 22% |
| Download | 82% | 36% | 0% | 2% / 36% | 1% | 60% |

**What stands in the way.** The main process and the link are both near saturation during the uploads. Then a key holder's one thread needs about 0.9 ms for each of 5,000 updates, and ends 1.6 s or more after the seal.
In four of the six rounds, two or three key holders answered together 5 to 10 s after the seal, while the replicas were idle. With three, the generator used 1.3 cores. So they probably still shared a process, which real sites would not; their processes were not recorded.
The next steps are a process for each emulated key holder, and a key holder that uses several cores.

## The limit of the CPU time

For each site and round, on all three replicas together, with an update of 0.2 MB. The operations were timed in tight loops, and the sum is calculated.

| Work | Count | ms |
|---|---|---|
| Ed25519 verification, 0.10 ms | 5 requests and the update | 0.6 |
| AES-GCM and TCP, 0.04 ms for 0.2 MB at one end | The upload, the push's two ends and the step | 0.15 |
| BLAKE3, 0.03 ms | The request, two copies, three sums and three range claims | 0.3 |
| Writing and flushing, 0.15 ms if a batch is one file | 2 | 0.3 |
| Unpacking and adding, 0.07 ms | 3 | 0.2 |

That is 0.5 ms for each replica. The remainder is the interpreter with cold caches: 61% of the main process's samples and 42% of the workers' are in libpython, and no function has over 5%.

## The rounds of 17 and 41 s

Those runs did not record their key holders, so the cause is inferred. Both had their delay between the seal and the commit, and two causes of such a delay were reproduced with 2,000 sites.

| Cause | Evidence | Remedy |
|---|---|---|
| A key holder with 10 Mbps. An overload lowers all sites' estimates, until 10 and 100 Mbps are in one class of the ranking | On a machine at a load of 90, two of three rounds had such key holders. They answered 2.0 to 3.1 s after the seal, against 0.3 to 1.2 s. With 5,000 sites their envelopes take 15 s (calculated) | The classes are finer in a large federation. This lowers the risk, and does not remove it |
| Two emulated key holders in one process of the load generator. NumPy releases the GIL for each operation, and two threads then use 1.4 to 1.8 times the CPU time, on one core | On the idle machine, in five of nine rounds, two key holders answered together 3.7 to 5.3 s after the seal, while the replicas were idle. The grouping of that commit made it more likely | The generator runs one thread in each process, and spreads the fastest sites. It probably still happens with 5,000 sites |

## Changes

Times in tight loops are the least of several, on a busy machine. Most changes were timed only together.

| Change | Gain by itself |
|---|---|
| A batch of receipts is one key, and every reader takes a site's first | With the fewer requests, etcd fell from 0.75 to 0.43 ms. A failed condition no longer splits a batch into a transaction for each receipt |
| The step and the header travel in the poll ([fast-round](fast-round.md)) | 10 requests became 5 |
| A prefix and its last piece are one write and one push | Not timed alone |
| An update is unpacked once for the sum and its claims, and a plan's annealing is cached | 0.83 to 0.42 ms for each update and replica. An assignment: 0.14 to 0.03 ms |
| A batch's files start their writeback together, and are flushed without threads | 0.95 to 0.45 ms of CPU for each file |
| A key holder caches each segment's cipher input, and gets up to 1,024 envelopes at once | 0.83 to 0.48 ms for each update, of which AES is 0.18 |
| A job process verifies the update's signature, and frames are copied less | 2% and at most 7% of the main process (from the profile) |
| A push is hedged only if its peer completes nothing for 1 s | Every push that queued for 1 s was sent to both peers, which adds half to a saturated link's traffic (from the code) |
| A key holder gets the envelopes that are collected, and does not wait for the newest | Not timed alone |
| A poll waits for the next plan only on a fast link with at most 500 sites | The opening took 0.3 to 0.4 s with 2,000 sites. It costs one more request |
| The dashboard gets 100 rows and counts, in place of every site | It no longer grows with the sites, except for a stale head's missing ones |

Two changes of the benchmark also shortened the times. An emulated link now carries a response while it arrives, as it did for downloads. And a replica's sending queue has 32 MB like Linux's default, in place of 4 MB: at a commit, that had dropped 1,000 packets a second.

## Not built

| Option | Why |
|---|---|
| One file for a batch of updates | 0.15 against 0.45 ms for each copy. Repair, retention, backups and the audit address files by hash |
| A smaller HTTP server in the frontends | aiohttp is about 45% of them, or 0.6 ms. Its limits and its proxying would have to be written again |
| Summing each update on one replica only | About 0.5 ms. The replicas would no longer compute the sum independently |
| Pushing updates from the workers | Copies and TLS are about a quarter of the main process. At 1 Gbps the link bounds the uploads about as much |
| A key holder's trials for a whole batch in arrays | AES and HPKE are 0.3 of its 0.48 ms |

## Partitions under load

`test_partitions_violate_no_promise` once took 1,409 s, and etcd kept losing its leader. All five replicas' traffic passes through the test's one event loop, with two TLS handshakes for each connection. On two shared cores that loop needed 20 to 48% of a core, and was late by up to 0.8 s, against an election timeout of 1 s. That is a likely cause, but three runs took only 101 to 119 s. Letting its handshakes take turns changed nothing, and was dropped.
