# The replica's event loop and CPU time

**Partly replaced** by [additive-code](additive-code.md): a replica no longer decodes each update. The changes to the event loop remain.

At 1,000 sites and 3 replicas the p99 sync time on separate machines was 98 s, 1.76 times that of 240 sites, and
hundreds of requests timed out. A replica also spent 0.13 to 0.16 CPU-seconds per site and round, where the goal is 0.1.

## Where the time goes

`perf` on one replica for round 2 of `sites_240.toml` at `968053d`, 36 CPU-seconds:

| Part | Seconds |
|---|---|
| The event loop: Python 5.3, kernel 2.7, OpenSSL 1.8, copies and malloc 1.6, the rest 1.7 | 13.1 |
| Numba kernels | 6.0 |
| etcd | 3.7 |
| Page faults in other threads | 2.4 |
| zstd | 2.3 |
| Waking threads | 2.0 |
| Files, hashes and Python in other threads | 6.3 |

No part dominates. The loop makes under 3 million Python calls in a round, but in this virtual machine each wake-up
starts with cold caches: a signature check that takes about 0.1 ms in a tight loop averaged 0.3 ms.

## The timeouts were a full accept queue

The timed-out requests were each site's first, on a new connection. uvloop accepts one connection per listener and
iteration, and under load an iteration took 0.1 s or more. A third of the sites gave up after 4 s, and again after 5 s,
and ended up unevenly spread over the replicas. My earlier guesses, the bandwidth limit and the number of pieces in
flight, were wrong.

1,000 sites and 3 replicas on separate machines, one run for each row:

| Change | Failed requests | To the seal | p99 sync |
|---|---|---|---|
| Adding on arrival, larger pieces (`c20bb14`) | 780 in two rounds | 48.3, 49.7 s | 80.7 s |
| 32 pieces in flight to each peer, in place of 12 | 522 | 49.5 s | 78.4 s |
| aiofastnet's transports, which accept in a loop; 24 in flight | 9 | 45.6 s | 77.7 s |
| Two threads for the [early sum](accumulation.md) (`1a2e6d5`) | 4 | 35.6 s | 68.0 s |
| The allocator settings, and no flush before a download (`9655e5b`); one host was overcommitted in round 2 | 20 in two rounds | 37.7, 59.5 s | 97.6 s |
| **16 duplicates of each listening socket, in place of aiofastnet** (`36f287c`), with 23% steal time on one replica | 831 in two rounds | 80.1, 74.1 s | 119.6 s |
| The same after replacing that machine, two runs | 10 in two rounds of the first | 43.7, 41.9; 36.6, 36.0 s | 82.2; 68.1 s |

The failed requests are counted from the last 30 log lines of each generator process, so the large counts are lower
bounds. aiofastnet 1.2.0 saved no CPU time at 240 sites (13.7 against 13.4 s in the loop). It also made the logger fail at
each aborted handshake, and its source calls a method that sockets lack when descriptors run out. The duplicates need no
dependency.

One slow replica delays the seal for all, because its sites stay with it while it answers.

## Smaller changes

| Change | Gain |
|---|---|
| Pieces of up to 5 s from a site, and up to 1.5 MiB to a peer | 7 requests for a slow upload in place of 16. I expected a third of the loop's time; it was within the noise, because the cost is per received chunk |
| malloc keeps freed buffers of up to 32 MiB | 101 against 110 CPU-seconds, on two replicas of one run at 1,000 sites, but 1.9 against 1.6 GiB |
| The same with two arenas | 96 CPU-seconds and 1.4 GiB on the third replica. Different machines, so a weak comparison |
| The update's signature is checked once, not for each piece | 0.7 s of the loop at 1,000 sites (calculated from the profile) |
| `gc.freeze` after start-up | At most the 1 s that collections took at 1,000 sites; not measured alone |
| `GOMAXPROCS=2` for etcd | Not measured alone |
| A download verifies its blob without flushing the directory | I blamed the flush for the few downloads that stall at 1,000 sites. They still do, and each download then hashed the blob by itself, so it was removed again |

## What is left

- The CPU goal is missed. The work is nearly proportional to the bytes, of which the fast sites' 2-bit updates are two
  thirds. A lower `ingest_budget_megabytes` would meet it, at a cost in rounds that is not measured.
- At the fixed pace the figure is 0.42 to 0.48 s, so idle time is most of the cost there. Late in that run each etcd had
  averaged 8 to 9% of a core. The emulated sites poll every 5 s, each time with a linearizable read, whereas real sites
  lengthen their wait. Idle time was not profiled.
- At 1,000 sites a replica needs 24 s to receive a round at 1 Gbps, and takes 36. Moving the traffic between replicas to a
  second process would free most of the loop. It was not built.
- At 1,000 sites about one download in 200 stalls for 4 s or more, and sets the maximum. The test network retransmitted
  1% of the replicas' segments; I did not establish that this is the cause.
