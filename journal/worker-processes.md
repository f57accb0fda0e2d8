# Worker processes and admission control

The goals were a p99 sync time of 5 s with 2,000 sites and 9 s with 5,000, and 4 ms of CPU for each site, round and
replica. **They were missed.** 5,000 sites now complete their rounds, and an overload no longer sustains itself,
but the CPU time for each site did not fall. [benchmarks.md](../docs/benchmarks.md#many-sites-and-slow-links)
has the times.

## Why the leader changed without a fault

With 240 real sites on separate machines, the leader changed twice with the alert `overload`, and two rounds took 30 s.
Those machines' logs were lost, so the cause is inferred from reproductions. Each is one run, with emulated sites and
"40m", on a Xeon at a load of 45 to 170 from other work.

| Run | One event loop | Workers and admission control |
|---|---|---|
| 1,000 sites | One leader change. One iteration took 3.3 s, with 1.7 CPU-seconds of TLS handshakes | No leader change, and no iteration over 0.25 s |
| Replicas suspended for most of the time | 240 sites, running 15% of the time: at least 5 leader changes, a round of 75 s, then no commit in 3 minutes | 480 sites with smaller updates, running 10% of the time: one leader change, and every round commits with every update in 36 to 46 s |

One loop did every handshake, request and heartbeat. A burst delayed the heartbeat, the sites timed out, and their
retries needed more handshakes. The overload also counted as an outage, after which a round waited another 13 s for the
site that had been killed. With an unthrottled replica, 240 sites caused no iteration over 0.54 s. Lazy compilation,
garbage collection and writing a snapshot were wrong guesses.

## The design

- **Frontends** end TLS and verify signatures. The main process still authorizes each request and runs every
  transaction, so no promise depends on a worker's state.
- **Job processes** validate, write and add updates in batches.
- Both are forked before any thread starts, and share the imports' pages. So a lost worker cannot be replaced, and ends
  the replica.
- **Admission** is a queue, not a refusal, because a refused site retries. A first version did not queue handshakes. At
  2,000 sites on the busy machine, frontends then used 11 ms for each site, and the leader changed twice.
- A handshake cost the server 4.6 ms with the host's preferred group, P-384, and 0.44 ms with X25519. That choice remains
  the host's.

## Where the CPU time goes

This is one run of 2,000 sites on an idle AMD EPYC virtual machine, without a bandwidth limit or CPU affinity, and with a
sampling profiler on the leader. The ranges are of the three replicas.

| Process | ms for each site and round | Largest parts |
|---|---|---|
| Main | 2.7 to 2.9 | No function has over 5% |
| Frontends | 3.0 to 3.5 | Signatures 15%, handshakes 10% |
| Job processes | 3.2 to 5.8 | Unpacking residues of 9 to 15 bits 22%, range claims 20%, writing and flushing 25% |
| etcd | 0.7 | |

A site sends about 10 requests in a round: 3.4 polls, 2.9 heartbeats, 0.9 prefixes, 1.2 uploads and 2 downloads. That
number was not reduced, and it is the next step. Each receipt is still one etcd key, in a group commit. Unpacking the bit
planes as 64-bit words gained at most 20% of that function, and was dropped.

## What bounds the time

- **Bandwidth.** 5,000 updates are 980 MB, and each is received twice. At 1 Gbps for each of three replicas, that takes
  5.2 s (calculated).
- **Key holders.** One needs 1.0 ms for each update, down from 2.3 ms, and downloads 3.8 kB for it.
- **A slow key holder,** probably. In each of three runs of 2,000 sites, one round took 5 to 7 s longer from seal to
  commit, and with 5,000 sites one took 15 s longer, in which all had also reconnected. At 10 Mbps the envelopes take 6.4 and 16 s (calculated). On the busy machine, sites with
  100 Mbps estimated 2 to 12 Mbps, the key holders changed in every round, and one with 10 Mbps was chosen. The key holders
  of the slow rounds were not recorded. The selection now ranks by a maximum of each process's estimates, with a half-life of 10
  minutes. In one run of 1,000 sites on the busy machine, all key holders of rounds 2 to 6 then had 100 Mbps, and they
  changed once. The times on the idle machine predate this change.
