# Adding updates on arrival, or after the seal

**Partly replaced** by [additive-code](additive-code.md): updates now add as integers, and the coordinator clips none. Replicas still add them on arrival.

Adding all updates after the seal took 1.6 of the 2.4 s from seal to commit at 240 sites, where the goal is
2 s, and 6 to 9 s at 1,000. A version must not depend on the order of the arrivals, and clipping needs the
median norm of the sealed set. Both seemed to rule out starting earlier.

## Options

| Option | Result |
|---|---|
| After the seal, float32 in site order (`968053d`) | Built. Simple, and the least CPU time |
| On arrival, one update at a time | Only its arithmetic was timed (`39f035a`, 8 threads): 2.8 s and 13.1 CPU-seconds for 240 updates, against 1.2 s and 7.3 in batches. The whole sum passes through memory for each update |
| On arrival, float32 in a planned order with fast links first, restarting when the order breaks | Not built. One crashed site or spread-out training times stall the prefix, so it helps only the benchmark |
| On arrival, exact in int32 | Not built. After the range for the worst case (13 bits), 1,000 weights (10) and clipping, a typical factor keeps 5 bits, and a light site's rounds to 0 |
| On arrival, exact in int64 | Not built. AVX2 has no 64-bit multiplication |
| **On arrival in batches of 16, exact in float64** (`869f14e`) | Chosen |

Each block's factor is rounded to an integer multiple of one power of two, and the symbols are integers, so
float64 adds them without rounding. The order then has no effect, and an update that turns out to be an outlier is
subtracted again exactly. The weights are normalized at the end. The power of two follows the largest clipped norm
in steps of 12 bits; when a late arrival moves it, the sum starts again. The early sum is only a cache: any error
discards it.

## Measurements

`sites_240.toml` on one machine with 32 cores, one run of two rounds for each row. CPU time differs by up to a
fifth between identical runs there.

| | Seal to commit, rounds 1 and 2 | Replica CPU per site | Replica memory |
|---|---|---|---|
| After the seal | 2.2, 2.6 s | 0.15 to 0.16 s | 1.5 to 1.6 GB |
| After the seal, again | 2.2, 2.3 s | 0.15 to 0.17 s | 1.5 to 1.6 GB |
| On arrival, 8 threads | 3.4 (compiling the whitening kernels), 1.1 s | 0.19 to 0.21 s | 1.8 to 1.9 GB |
| The same with larger pieces, and those kernels compiled at start-up (`d0d64d1`) | 0.9, 1.0 s | 0.16 to 0.17 s | 1.8 to 1.9 GB |

The sum takes 320 MB in place of 160. I expected float64 to cost a third more CPU time. Decoding four words between
bounds checks, and looping over a batch's updates inside each block, paid for it: on one core an update takes 12 ms at
0.57 bit and 31 ms at 2 bits, against 17 and 42 ms before (best of 2, on a shared machine).

## How many threads before the seal

With all 8 threads the early sum halved the ingest rate at 1,000 sites: the event loop ran 40% of the time while a
batch was being added, and 70% otherwise. I believe that it waited for the GIL, which it gives up at every TLS record.
Round 1 on separate machines, one run each, both through aiofastnet ([replica-cpu.md](replica-cpu.md)):

| Threads before the seal | To the seal | Seal to commit | p99 sync |
|---|---|---|---|
| 8 | 45.6 s | 1.9 s | 77.7 s |
| **2**, one batch per call | 35.6 s | 4.0 s | 68.0 s |

In the second run two of the three replicas also had other allocator settings; the third received as fast as they
did. At 240 sites the 144 slow updates arrive within 2 s, so most of them are still added after the seal, and two
threads cost about 0.4 s.

## What it changed

The last bits of a version differ from those of the float32 sum, so the plan's format version is 2. Steps decode as
before. An independent check found that a corrupt update discarded the sum once for each corrupt file; the first one
now makes the replica verify all of them.
