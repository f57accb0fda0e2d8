# 1,000 sites with 0.4 MB updates

**Partly replaced** by [additive-code](additive-code.md): only [the last section](#masked-rounds-batches-and-group-commits) has today's masked updates.

This continues [replica-cpu.md](replica-cpu.md). The targets were a p99 sync time of 15 s, also with a replica that loses a
quarter of its CPU, and for each replica 0.05 CPU-seconds per site and round, 2% of a core when idle, and 2 GB.

Every run below is a single run of `benchmarks.speed.rounds`, with emulated sites, "40m" and 3 replicas. They shared 18
cores with unrelated jobs, at a load average of 15 to 75. The times mostly follow that load, so no change below has a gain
that was measured alone. CPU time and memory include etcd.

## Results

| Run | Included | Maximum sync time by round | CPU-seconds per site and round | Peak memory |
|---|---|---|---|---|
| 1,000 sites, 5 to 25 s of training. The load fell from 70 to 32 after round 2 | 4,000 of 4,000 | 170, 89, 14.2, 10.5 s | 0.045 | 1.78 GB |
| 240 sites, 3 to 15 s of training | 1,440 of 1,440 | 10.2 to 12.2 s | 0.072 | 1.44 GB |
| 240 sites, 1 to 25 s of training, 10% at 0.25 Mbps, 6 silent site-rounds, the leader suspended for a quarter of the time | 1,434 of 1,434 | 23.5 to 31.4 s; 17.4 s at 1 Mbps after round 1 | 0.074 | 1.38 GB |

The 0.045 is optimistic. The overload in rounds 1 and 2 lowered the sites' link estimates, so rounds 2 to 4 carried 135 to
205 MB in place of at least 400 MB. A site cannot tell time in a replica's event loop from time on its link.

With 1,000 sites and the suspended leader, at a load of 46 to 64 throughout, rounds stayed open for 53 to 117 s. That
says nothing about the target, which needs separate machines.

## Overload sustains itself through TLS handshakes

In the first run, round 1 stayed open for 202 s, and handshakes were 57% of the event loop's samples. A request that times
out closes its connection, and its retry costs a handshake. One took 3 to 4.4 ms here, against 0.8 ms with X25519, because of
the key exchange group that the system's OpenSSL configuration selects. I left that choice to the host's policy, and opened
fewer connections:

- An upload probes its replica on a third connection only if no heartbeat has been answered.
- A site reuses a connection for 20 s of idleness in place of 5, and doubles its timeout after each timeout.
- A new upload no longer starts with a status request, which also cost a read from etcd.

The collector was about 10% of the loop's samples, so its threshold is higher. The GIL's switch interval is 0.5 ms, on
reasoning alone.

## Stalled downloads

Each download hashed the step, flushed its directory and read it in the thread pool, just when a round's expired updates are
deleted. The latest step now comes from memory. No request timed out in the two rounds of 1,000 sites that had enough CPU
(2,000 downloads), or in the throttled run of 240. Under overload hundreds did. I could not reproduce a stall without
overload, so the cause of the earlier 1 in 200 on separate machines is not proven.

A site now knows when the next round is due, and polls for 2 s during a round. It leaves a silent replica after 6 s while
polling and about 8 s while uploading (calculated from the timeouts).

## Idle

Waiting polls now share one linearizable read, and no longer wake every 2 s. The leader's heartbeat and the etcd health
check are slower. The target is missed: 8.2 to 8.5% of a core with 1,000 sites and "small", at a load of up to 58.

Without any site, in percent of a core:

| Variant | Python | etcd |
|---|---|---|
| Before the timers were changed | 1.3 to 1.9 | 4.4 to 5.1 |
| A leader heartbeat every 2 s, a health check every 3 s, a peer check every 10 s | 0.4 to 0.5 | 3.2 to 3.6 |
| Also a Raft heartbeat of 200 ms | 0.4 to 0.5 | 2.7 to 3.1 |
| Also `GOMAXPROCS=1` and a backend batch interval of 2 s | 0.4 to 0.5 | 1.7 to 2.0 |

62% of etcd's time is in the kernel, mostly for waking threads in this virtual machine. Even the last variant misses 2% before
the first site connects, and it changes etcd's failure detection and throughput, so I changed none of etcd's settings.

The times of `scenarios/thousand_sites.toml` that release 0.1.0 published are from two runs at `e7eec64`. Its sample of the
sites' memory during the rounds is from a run at `ca30806`.

## Masked rounds: batches and group commits

The targets were now a p99 sync time of 9 s at 1,000 sites and 7 s at 240, 0.7 s from seal to commit, and 0.01 CPU-seconds per
site and round. These runs had an otherwise idle 32-core machine, 4 cores and 1 Gbps for each replica, "40m" and emulated sites
that all end their training at once.

| Phase | Roofline (calculated) | 240 sites | 1,000 sites |
|---|---|---|---|
| To the seal | 4.0 s: 0.4 s of encoding, 0.41 MB at 1 Mbps and three round trips. 1,000 updates occupy 1 Gbps for 3.3 s of that | 4.5 s | 5.7 to 6.0 s |
| The key holders' answers | 0.1 s: two round trips and 0.42 MB at 100 Mbps | 0.21 to 0.25 s | 0.5 to 0.8 s |
| Aggregation | 0.05 s to hash 160 MB | 0.1 s | 0.12 to 0.16 s |
| Download and applying | 2.2 s | 2.4 s | 2.5 to 2.7 s |

In the profile no function dominated. The cost was the number of operations: a request to each peer for each piece, a transaction
for each receipt, and a thread call for each file, even to see whether it exists. Each row below is one run at 1,000 sites, and
includes the rows above it. The first run on a fresh machine pays for the first touch of its memory. That affects the rows marked
"cold", and may affect the second, so **the differences between rows are weak evidence**. The parts of a row were not timed alone.

| Change | Sync time in rounds 2 and 3 | CPU-seconds per site and round |
|---|---|---|
| The summed round with masks (cold) | 12.2, 11.4 s | 0.0155 |
| Pieces for a peer share a request, and receipts a transaction, at most every 25 ms. Every piece is forwarded at once. Envelopes are read in one call, and a key holder fetches the next batch while it adds one. The last updates are added while the key holders answer | 11.8, 10.3 s | 0.0142 |
| A request's pieces are written in one thread call, without file objects, and share the directory's flush. A read buffer of 2 MiB (cold) | 10.2, 10.1 s | 0.0133 |
| The same code on a warm machine, three runs | 8.9 to 9.7 s | 0.0103 |
| The same without the limit of 1 Gbps | 8.9, 9.1 s | 0.0091 |
| Rejected: 4 requests of 1 MiB in flight in place of 6 of 4 MiB, to spare the network's queue (cold) | 11.7, 9.8 s | 0.0133 |
| Rejected: a slow site sends its update as one piece, so nothing is forwarded early | 10.0, 10.0 s | 0.0102 |

At 240 sites the second row took the CPU time from 0.0171 to 0.0144 s, and the p99 sync time from 7.57 to 7.40 s.

etcd drops a proposal that it has forwarded to a dead leader, and reports that after 5 s. The round's transactions are all
compare-and-swaps, so they are now sent again every 0.5 s. This was not timed alone. Killing the leader 2 s into the uploads added
about 3 s in two runs: its sites start their uploads again.

The idle run found a fault. The leader's heartbeats between rounds had been spaced to 7.5 s, but a replica that saw no change for
6 s called itself cut off and refused polls. It now confirms its connection with a linearizable read. The idle figure, 5.2 to 5.5%
of a core, is from before that fix, and includes the refused polls.

Still missed: the sync times by 0.2 to 0.6 s, seal to commit at 1,000 sites, the CPU time at 240, and the idle target. Probably the
key holders lag because 600 slow sites finish within a second, and an envelope is relayed only after its receipt. In round 1 they
are chosen without a measured link, and slow ones took 4 to 6 s to answer. At 2,000 sites the event loop saturates, and enrollments
and probes time out, but no update was lost. A second process for the traffic between replicas, which needs only the files, was not built.

### The final runs

These runs are on one 32-core machine, with masks. Each replica has 4 cores and 1 Gbps, and there is no delay between replicas.
All sites end their training at once. A 1 Mbps site sends 0.41 MB and receives 0.21 MB, which with its waits takes 6.2 s
(calculated). Every update of a running site was included. Round 1 is left out: no link is measured yet, so a key holder may be
slow, which added up to 6 s.

| Sites | Runs | p99 sync time | Seal to commit | Of that, key holders | Replica CPU per site and round | Peak memory |
|---|---|---|---|---|---|---|
| 240 | 1 | 7.3 s | 0.31 to 0.39 s | 0.21 to 0.25 s | 0.012 to 0.014 s | 0.8 GB |
| 1,000 | 3 | 9.2, 9.6, 9.2 s | 0.63 to 0.97 s | 0.50 to 0.80 s | 0.009 to 0.012 s | 1.4 GB |
| 1,000, release 0.2.0 (no masks), alternating with those | 3 | 17.7, 23.4, 15.7 s | 3.5 to 4.7 s | | 0.025 to 0.031 s | 1.7 GB |
| 2,000 | 1 | 21.0 s | 2.5 s | 2.3 s | 0.015 to 0.016 s | 1.9 GB |

In `peak_1000.toml` with `--kill-round 5 --kill-delay-seconds 2`, the p99 sync time was 9.3 and 9.7 s without a fault, 9.7 s
with a key holder lost, and 12.7 s with the leader killed during the uploads. Memory peaked at 1.85 GB. An idle replica with 240
sites used 5% of a core. At 2,000 sites each replica's one event loop is the limit: it needs 17 CPU-seconds per round.

## The GIL at the upload peak

With 1,000 real sites on separate machines ([time-to-target](time-to-target.md)), the median upload took 7.5 s and the p99 sync time 29 s.
That build, 5448561, had neither the batches nor the resent transactions above. In most rounds one replica's sites finished up to 10 s
after the others', while that replica alone used 1.3 cores.

The runs below use `benchmarks.time_to_target --workload` with 1,000 emulated sites and "40m", whose training ends 2 to 4 s after the
opening. Each replica has its own 4-core machine, 40 ms from the others. The figures are for rounds 2 and later. Each cluster had other
machines, so **only runs on one cluster are comparable**. Emulated sites showed the same slow uploads there, so the cause was not in the sites.

| Guess | Evidence | Verdict |
|---|---|---|
| The event loop lacks CPU time | It used 55 to 75% of a core at the peak. Signatures were 13% of its samples, and TLS 12% | No |
| The network between the replicas | Plain sockets needed 3.3 to 7.0 s for one round's replication | I believed it, and nearly built partial sums. It is probably the next limit |
| The GIL | A thread needed 0.3 to 0.6 s to read 4 MB from the page cache, and 200 pieces queued for each peer | **Yes** |

A thread gives up the GIL for each system call, hash and NumPy operation, about 55,000 times per round (calculated). When it takes the GIL
back, the loop sleeps until its core is woken again. The loop did so 12,000 times per round. For a file of 0.4 MB, the work is shorter than that.

| Cluster | Build | p99 sync time | CPU-seconds per site and round |
|---|---|---|---|
| A | With the floor on pieces, below | 12.2 s | 0.012 to 0.015 |
| A | Rejected: a switch interval of 5 ms | 11.0 s | 0.011 to 0.014 |
| A | Rejected: reads, validation, sums **and writes** on the loop. A slow disk would stop the loop | 9.1 s | 0.009 to 0.011 |
| B | e5f7c64 | 14.6 s | 0.015 to 0.019 |
| B | With the floor on pieces, before and after that run | 13.8, 15.7 s | 0.014 to 0.017 |
| C, D | e5f7c64, alternating with the next row | 16.4, 12.9 s | 0.013 to 0.019 |
| C, C, D | **Reads, validation and sums of files up to 1 MiB on the loop** | 9.6, 10.9, 10.7 s | 0.009 to 0.012 |

The last row also has the etcd settings below, and a queued piece now follows its file into the blob store instead of failing and queueing again.
Neither was timed alone. The two rejected rows were patches on a copy, and have no commit. The loop now sleeps 6,500 times per round, and uses 70 to 85% of
a core at the peak. So it is close to the limit, and a second process, which was not built, is the next step. Writes and flushes remain in threads.

**The floor on pieces.** A site counts a replica's queue as time on its link. So it sent smaller pieces to a busy replica, which made that busier,
and the estimate lasted into the next round. One replica had 1,300 upload requests where 730 suffice. Pieces now stay at 1.5 s of 1 Mbps until the upload fails
once. Alone it gained nothing on cluster B. I kept it because it removes the feedback that fits the real run's one slow replica, which is not proven.

### 1,000 real sites again

One run of 6 rounds, with 8-core replicas, a site's crash in every round, and the leader's in round 4. **Four sites shared a core, against two
before. That spreads the uploads, so the runs are not a pair.** The first machine's records were lost, so these figures are from the sites' events
and one follower. Sync time counts all 1,000 sites, from the last included site's training.

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Sync time: median | 6.2 s | 6.3 | 4.7 | 8.3 | 4.1 | 6.1 |
| p99 | 6.8 s | 7.1 | 5.4 | 9.4 | 4.9 | 7.1 |
| Median upload at 1 Mbps | 7.4 s | 5.4 | 4.2 | 4.3 | 7.3 | 5.0 |
| CPU-seconds per site | | 0.017 | 0.015 | 0.016 | 0.021 | 0.017 |

Over all rounds, the p99 is 9.0 s and the maximum 22 s. Every round had 999 updates. Rounds took 14 to 22 s, of which the slowest training took 10 to 19 s.
**The CPU target is missed.** Longer rounds have more polls and heartbeats, 2,800 to 4,700 for each replica against 1,800 with emulated sites. The replicas' memory was not recorded.

### Losing the leader

The unexplained 3 s were probably the answers' receipts, which etcd dropped with its leader and reported after 5 s. With the resent transactions they are gone.
A follower now also takes over when a connection to the leader closes or is refused. That counts for one timeout from the first such failure, so a firewall
between two running replicas cannot cause lasting flapping. A silent leader keeps its whole timeout.

| Seal to commit, with the leader killed at the seal | Before | After |
|---|---|---|
| 240 emulated sites, alternating. It is 0.4 s without a fault | 2.9, 3.3, 3.3 s | 2.6, 2.0, 3.6 s |
| 24 emulated sites on one machine | 3.3 s | 1.7, 1.2, 1.2 s |
| 1,000 sites: emulated, and real | | 2.6, 2.1 s |

**The gain is small.** These times fit etcd's own election, which takes 1 to 2 s and twice that after a split vote, so the killed replica probably led etcd too. I
left etcd's timeout, because a slow flush must not cause an election. Keeping the two leaders apart would only move the cost to the loss of another replica.

### Key holders

| Change | Before | After |
|---|---|---|
| A site times a probe of 64 KiB before its first poll, which reports the rate. Seal to commit in round 1, 240 sites, three pairs | 4.1 s | 0.41 to 0.45 s |
| A paused key holder: from the pause to the seal, at three steps | 13.0 to 13.2 s | 2.7 to 2.9 s |
| A wrong answer | The round is refused | The round waits for the third answer, and the pair that succeeds names the other |

With the probe, a slow site limits its batches from round 1 on. The effect on learning was not measured.

The pause was never a cost of masking: the round waited for the site's own update, as for any silent site. A key holder asks for envelopes without a break, so its
replica answers within 0.5 s, and marks it as stalled after 10 checks without a request. **A key holder thus has less slack than other sites:** after 3 s of silence it loses its
update if it is the last one. The rule does not apply below 4 Mbps, where a request can queue behind a piece, and never decides whether a round is refused.

At first every check counted, and `leader_paused` lost a correct key holder's update: it got its terms from one replica, and its next requests waited for 5 s at the paused one.
A check now counts only if every peer has answered a liveness report since the previous check. While a replica is down, a silent key holder thus costs the ordinary 13 s.

A site that gives one key holder other seeds makes that one look wrong. So a wrong answer raises an alert and suspends nobody.

### Idle

Three etcd members without clients, in percent of a core, all five variants at the same time:

| Before | `GOMAXPROCS=1` | A backend batch interval of 2 s | **Both** | Also a Raft heartbeat of 200 ms |
|---|---|---|---|---|
| 1.8 to 1.9 | 1.6 to 1.9 | 1.6 to 1.9 | 1.2 to 1.6 | 1.0 to 1.2 |

A whole replica with 240 sites went from 5.1 to 6.9% to 4.3 to 5.1%, on a busy machine. **The target of 2% is missed.** I did not profile the rest.
