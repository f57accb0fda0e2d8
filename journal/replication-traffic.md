# From the last upload to the commit

The update sizes here are those of release 0.1.0, which [additive-code](additive-code.md) replaced. The forwarding of pieces remains.

A 1 Mbps site needs 47.5 s of wire time per round, so a sync time of 55 s leaves 7.5 s for everything
else. The first measurement was 58 to 59 s: 28.6 s to the seal, 5 s to the commit, and 24.7 s to
download and apply the step.

All figures are for `benchmarks/speed/workloads/sites_240.toml`, round 2, on an otherwise idle 32-core
virtual machine. Each row ran on another instance, and instances differ by up to a third in CPU time, so
only large differences between rows mean anything. `082083a` is the baseline with the benchmarks added.

| Commit | Change | Runs | To the seal | Seal to commit | p99 sync | Replica CPU per site | Replica memory |
|---|---|---|---|---|---|---|---|
| `082083a` | Push each whole update after its validation | 3 | 28.6 s | 4.7 to 5.6 s | 58.1 to 59.0 s | 0.13 to 0.15 s | 2.4 to 3.1 GB |
| `6828f13` | Forward pieces during the upload; validate on threads of their own | 1 | 27.7 s | 6.4 s, now with whitening | 59.1 s | 0.18 to 0.19 s | 1.3 to 1.4 GB |
| `39f035a` | Long kernel calls (codec.md) | 1, under a profiler on a busy host | 28.1 s | 4.8 s | 57.6 s | 0.17 to 0.18 s | 1.5 to 1.6 GB |
| `9ac30ed` | Start each piece's writeback on arrival | 3 | 26.7 to 26.9 s | 2.4 to 2.9 s | 53.8 to 54.2 s | 0.13 to 0.16 s | 1.5 to 1.6 GB |

`docs/benchmarks.md` at 63de519 has the first and the last design in alternating runs on one instance.

## When an update goes to the peers

The 144 slow sites finish within a second of each other. Pushing their updates only then puts 270 MB on
each replica's link at once, which takes 2.2 s at 1 Gbps (calculated). Whole updates in memory, on up to
40 threads that each have a malloc arena, are the likely cause of the 3 GB.

Forwarding pieces as they arrive halved the memory, but gained only 0.9 s, where I expected 2.5 s. The
burst had probably moved to the disk, where the three replicas flushed 1.2 GB at the same moment. Starting each
piece's writeback gained about 1 s more. (In isolation, flushing 144 updates fell from 0.39 to 0.29 s.) Forwarding costs more requests, and peers receive bytes that are
not validated yet. Those stay temporary files, one per sender, site and round.

## A receipt after a majority, or after every replica

Both designs send to all peers at once. Waiting for all of them changes one line, which `3b8cf9b` holds. It
was measured on top of `55de6e0`, in round 1, on one instance:

| | Runs | To the seal | Seal to commit | p99 sync |
|---|---|---|---|---|
| **A majority, the rest in the background** | 3 | 26.6 to 26.8 s | 1.8 to 2.3 s | 53.0 to 53.9 s |
| Every replica | 1 | 26.7 s | 2.0 s | 53.3 s |

With healthy replicas there is no difference, because forwarding leaves each peer only the last piece. A
paused replica would delay every receipt by the 12 s timeout (from the code; not measured), so the
majority stays.

## More pieces in flight

On separate machines with 1,000 sites and 3 replicas, one replica built up a forwarding backlog. The limit
of 16 pieces in flight to each peer looked like the cause. It was not: with 64, and nothing else changed,
the p99 sync time rose from 98 to 117 s, and the memory to 2.1 GB (one run each).

[accumulation.md](accumulation.md) and [replica-cpu.md](replica-cpu.md) continue from here.
