# Halving the round at continuous pace

## Problem

With 240 real "40m" sites, 60% of them at 1 Mbps, a round of release 0.4.3 took 14.5 s, and the slowest site trained for 7 to 9 s. The goal is 5.5 s. [early-sealing](early-sealing.md) has the waits for absent sites.

## The kernel

The wide block's kernel was tuned on Zen 5. On Intel's Emerald Rapids, whose bfloat16 dot product is no faster than float32, it reached 60 GFLOP/s in place of 290. Its operands already had the layout of AMX tiles, so only the products changed.
The second product's weights are now transposed once per group of units, and `tanh` uses a 14-bit reciprocal.

| Milliseconds of CPU, forward + backward | 32 rows | 96 | 256 |
|---|---|---|---|
| AVX-512 BF16 | 46 + 74 | 119 + 234 | 317 + 592 |
| AMX | 27 + 36 | 45 + 64 | 90 + 141 |
| Without any product | 19 + 21 | 21 + 24 | 30 + 36 |

Reading the weights takes 17 ms. The products alone run at about 340 GFLOP/s, where oneDNN reaches 280 to 450 on the same core. The error against float32 stays at 0.4%.
Not built: a bfloat16 copy of the weights, which would save 0.2 s per round (calculated) for 80 MB per site. The changed kernel has not run on Zen 5.

| CPU seconds of a whole round without a row budget | Pending change | Validation | Heads' embeddings | Local steps | Hash | Total |
|---|---|---|---|---|---|---|
| The median site: 249 rows | 0.05 | 0.04 | 0.10 | 0.97 | 0.05 | 1.2 |
| The largest: 5,610 rows | 0.05 | 0.34 | 1.68 | 2.91 | 0.05 | 5.2 |

Applying a step takes 1 ms and hashing 50 ms, so neither was moved. An update on an unverified model would be a wrong answer. Writing the 160 MB to disk did share the core with the training, and now waits until the update is stored.

## Fewer coefficients and rows

A fast link's site used all of the 8 s that the plan allowed, which was the rest of the 7 to 9 s. The target time is now 1.3 s plus the transfers at 1 Mbps. A site also times 256 rows before its first round, which used to have no limit.

A step is divided by its gradient's RMS, so a smaller batch moves less. The earlier finding that batches of 64 cost a round came from that: the largest sites lost half of their weight. The site now scales its delta by the root of the ratio.

These runs are in one process, once each, with masks and noise. "40m" has 4,096 gates and rescaled steps unless marked. Cells are the mean / the worst margin over the target, in thousandths.

| `default` 4, 240 sites | Encoder version | Update | Version 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|---|
| 384 buckets, all rows | 3 | 120 kB | 3 / -28 | 8 / -9 | 10 / -3 | 11 / -1 |
| The same with batches of 64 or 128, and 2,048 head rows at 1 Mbps | 3 | 120 kB | 2 / -31 | 7 / -7 | 9 / -5 | 11 / -2 |
| That without the longer step, and with 3 bits down | 3 | 120 kB | -1 / -35 | | | |
| 1,952 buckets, all rows | 4 | 419 kB | 5 / -14 | 9 / 0 | 12 / 2 | 13 / 5 |
| 384 buckets and those rows | 4 | 161 kB | 3 / -21 | 8 / -6 | 11 / -3 | 11 / -3 |
| That with the step doubled for five rounds | 4 | 161 kB | 5 / -11 | 9 / -5 | 10 / -4 | 11 / -5 |
| The product's budgets, another seed: the worst margin | 4 | | -31 | -9 | -4 | -1 |

**The smaller subspace is not free.** With 1,952 buckets this cohort is at target from version 9. With 384, one rare task was still 0.001 to 0.003 short at version 12 in every run. The row limits cost little. The doubled early step leads at first and ends worse, so it is not used.
On `hospital` 3, all of 384, 832 and 1,952 buckets are at target from version 8, with a worst margin of 9, 8 and 11 at version 11.

| Real data, the mean score | Before | After | The worst task |
|---|---|---|---|
| `natural`, 12 sites, full size, version 14; 384 buckets without the longer step | 0.739 | 0.737 | -0.008 |
| `natural`, 120 sites, versions 10 to 12; with the row limits too | 0.763 | 0.758 | -0.022, `sepsis_next_12h`. The others are within 0.004 |

384 stays, because a round at 1 Mbps is 3.3 s shorter (calculated), but the choice is open: the runs of 832 buckets on `default` 4, and those at full size with 240 sites, did not finish. `codec.uplink_bits = 0.08` restores the former size.
With the measured transfers of 240 sites, 1,952 buckets would add about 60% to a round of 6 s, and 832 would add 18% (calculated). No cohort took 1.6 times fewer rounds with them, except perhaps `default` 4, so 384 is the default.

## On real processes

26 sites on a core each of one quiet AMD EPYC machine, with three replicas, a crash in every round and one loss of the leader. Both builds had the time budget of 100 or more members. These are three alternating runs, of 5 and 8 rounds.

| Seconds | Median round | Training: median / slowest | Upload | Download | Median sync time |
|---|---|---|---|---|---|
| 5e7e6b94 | 16.5, 17.1, 17.7 | 5 to 8 / 9 to 18 | 3.7 | 1.8 | 5.8 |
| bd2a7660 | 11.4, 11.6, 11.9 | 5 to 7 / 8 to 13 | 0.4 | 1.1 | 1.6 to 1.7 |

**The goal is missed there, by the training.** That CPU has no AMX, and its times are those of the float32 path, where the smallest batches alone exceed the target time. Everything else takes about 2 s. With AMX, the round is about 5 s (calculated from the phases; never timed on a quiet machine).
1 Mbps sites were in 97 to 98% of their rounds, against 100%, and a site's peak memory rose from 1.1 to 2.1-2.5 GB. The likely cause of both is that a round no longer waits for a restarted site, so that more of this small federation's heads were stale and had anchors. Neither was checked.

## Overlap

The local steps come first. Their masked delta is the start of the update's bytes, and leaves as a **prefix** while the heads' embeddings and the validation are computed. The replica keeps it in memory, and the update's digest verifies it, so nothing about receipts or durability changed.
Without the seeds, which are in the envelopes, a prefix is random. If the finished update does not start with it, as after a repair of a faulty result, the site draws new masks.

It hides up to the upload's 1.1 s at a large site on a slow link (calculated), which is what lets the target time be 1.3 s with about the same rows as 1.8 s without it. Fast links, gateways and unmasked rounds do not use it.

## The path of one round

A real 1 Mbps site's egress log, among 120 sites with 32 codes and 80 ms round trips, on a busy machine. [round-bytes](round-bytes.md) has the sizes with more codes.

| Before | Seconds | Bytes | Now |
|---|---|---|---|
| The poll returns the version | | 1,300 | One poll returns the version, its step and header, and the assignment |
| The step | 0.77 | 78,000 | |
| Applying and hashing it | 0.07 | | The same |
| A second poll, for the assignment | 0.30 | 8,900 | |
| Training, and a heartbeat | 1.0 | | The seal answers only the heartbeats of sites without a receipt |
| The update, and its receipt | 1.8 | 168,000 | The encoder's segment leaves first, also at a small site |
| The manifest's header, in the background | | 6,700 | |
| Polls of 2 s until the commit | 0.7 to 1.1 | | A poll lasts as long as the last rounds did |

A poll waits up to 0.5 s for the next round's opening, which puts that on the critical path. A second poll would cost a 1 Mbps site about as much, less 0.13 s (calculated). A corrupt or interrupted response falls back on the resumable download.
The model's 160 MB were written in every round, and the next version waited for that write. It now happens at most every 15 s. A site that returned to a restarted replica lost its prefix, and now returns only between rounds.

240 emulated "40m" sites with 32 codes train for 1.5 to 2.1 s. About one per round goes silent, the leader is killed at a seal, and a key holder exits. Three alternating runs of 10 rounds on one quiet machine; the later build also has changes to the coordinator.

| Seconds, rounds 2 to 10 | Round trip | Each run's median round | The longest | Wait after the last receipt, with a silent site | Requests per site and round |
|---|---|---|---|---|---|
| 705fc065 | 40 ms | 6.9, 6.9, 6.9 | 8.5 | 1.7 to 3.4 | 8.3 |
| With one poll, stragglers and 2-bit steps | 40 ms | 5.0, 4.9, 5.2 | 6.5 | 0.5 to 0.6 | 3.7 |
| 705fc065 | 200 ms | 7.7, 7.7, 7.7 | 11.3 | 2.1 to 5.2 | 8.7 |
| The later build | 200 ms | 5.2, 5.1, 5.2 | 5.5 | 0.5 to 0.6 | 4.1 |

Every healthy 1 Mbps site was in every round. No run had an overload, or a change of the leader without the kill, which added 0.7 to 2.3 s between the seal and the commit.
**Round 1 took 12.5 s in every run.** Four sites went silent in it, which is above 1%, and no site counts as slow for 13 s after the replicas' start. In the later build the key holders' answers took up to 1.6 s, against 0.5 s. That did not recur on a later commit, and I did not find the cause.

| The leader's loss among 120 emulated sites, whose rounds take 4.2 s. Once each, on a busy machine | Added seconds |
|---|---|
| Killed after storing a plan; during the uploads; before its commit; after it | 1.6; 2.6; 1.2; 0.3 |
| Suspended at the seal | 6.2 |
| Suspended during the uploads | 9.1 in two rounds; 12 in three others before the last change below |

No site missed a round. A suspended replica costs an upload 4 s until it is overdue and 4 s for a probe. Leaving a replica whose prefix times out gained nothing measurable. Not probing it again for a small update gained 2.9 s.
Shorter timeouts would abort uploads on a link that has only become slower ([site-transfers](site-transfers.md)).

**The limit** on `hospital` is 0.8 s for 97 kB down, 1.8 s for 212 kB up, 0.1 s for round trips, and 0.4 s for the shortest local steps: 3.1 s, and 3.5 s with the hashes of the model at a replica and a site (calculated). With 240 real sites a round took 7.5 s.
Of the rest, 1.5 s or more are small sites on slow cores that are already at the smallest batch, 0.8 s pass between the seal and the commit, and 0.3 s until the next opening.

| Not built | Why |
|---|---|
| Applying a step while it downloads | The model's hash and the pending change take 0.1 s, and both need the whole step |
| One request for the prefix and the rest | The signature covers the body's hash. The gap between the two is one round trip |

## The sum's width

Each site's rounding adds its own error. At 8 bits the sum's energy over the error's was about 12 with 240 sites, 2 to 5 with 1,000, and 0.5 to 2.6 with 5,000. The width is now 9 bits above 500 members and 10 above 2,000.
Such a residue fills the high bits of 16, and so do its masks. Sums, shares, checksums and range proofs then need no change, and only the update's bytes are packed. A key holder's answer still has 16 bits.
Reducing modulo 512 in the low bits was the first idea, but a range proof opens sums of the masked values modulo 65,536. No federation of 1,000 real sites has run with it.
