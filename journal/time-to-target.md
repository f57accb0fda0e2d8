# Time to target on separate machines

## The final runs, of da437f3

The goals were 150 s to target with 240 sites, a round of 12 s at the median and 15 s at p99, a sync time of 7 s at p99, and 0.7 s
from seal to commit. This build has noise in the encoder's gradient, the row budget, and the screening of every update. Each cohort ran once.

| Goal | Outcome |
|---|---|
| 150 s to target | Met on four cohorts, **missed on two**, each by one task |
| Median round, and median seal to commit | Met in all six runs |
| Round p99 | Met in four, **missed in two** |
| Sync p99 | Met in two, **missed in four** |
| 1,000 sites reach the target, with a sync p99 of 9 s | **Missed**: 13 tasks, and 10.0 s |
| The leader's loss adds at most 4 s with 1,000 sites | Met at the seal: 1.9 s. A loss during the uploads, and a key holder's, were not timed |
| A replica uses 0.01 CPU-seconds per site and round, and 2 GB | **Missed**: 0.013 to 0.026 s, and 2.3 GB with 1,000 sites |

All machines were 8-core AMD EPYC virtual machines of family 26, with AVX-512 BF16. Each held one replica, or 8 sites, or 24 of the 1,000: four to a core would
have needed up to 31 of its 32 GiB (calculated). Two federations ran at once on separate machines. A run's scoring, from version 6, overlapped the next run on the replicas' machines, at the lowest priority.
No tuning used the six 240-site cohorts. The 1,000-site cohort had run before, at 5448561.

| | `hospital` 3 | `hospital` 4 | `hospital-holdout` 5 | `hospital-holdout` 6 | `default` 3 | `default` 4 | `default` 1, 1,000 sites |
|---|---|---|---|---|---|---|---|
| Rounds | 22 | 22 | 22 | 22 | 24 | 24 | 22 |
| Time to target (version) | **91 s** (8) | **77 s** (7) | **129 s** (12) | Missed | Missed | **135 s** (12) | Missed |
| Last margin: worst task / mean | +.009 / +.024 | +.017 / +.026 | +.013 / +.022 | -.003 / +.018 | -.004 / +.014 | +.006 / +.012 | -.004 / +.010 |
| Round: median / p99, in s | 10.8 / 13.8 | 10.8 / 15.3 | 10.3 / 13.7 | 10.6 / 13.0 | 10.4 / 13.3 | 10.5 / 17.4 | 16.2 / 20.8 |
| Sync time: median / p99, in s | 5.0 / 6.9 | 5.2 / 8.0 | 4.9 / 7.4 | 5.7 / 7.9 | 5.8 / 8.4 | 5.4 / 6.8 | 7.0 / 10.0 |
| Its p99 without rounds 1 and 4 | 6.9 | 8.0 | 6.7 | 6.7 | 8.5 | 6.8 | 10.0 |
| Seal to commit: median / in round 4, in s | 0.54 / 1.9 | 0.62 / 2.4 | 0.61 / 2.4 | 0.60 / 2.0 | 0.56 / 2.3 | 0.56 / 2.3 | 0.94 / 2.8 |
| Missing updates / eligible | 6 / 5,247 | 5 / 5,252 | 7 / 5,248 | 6 / 5,247 | 11 / 5,723 | 5 / 5,723 | 6 / 21,976 |
| The busiest replica's CPU per site and round, in s | 0.025 | 0.026 | 0.023 | 0.023 | 0.022 | 0.022 | 0.016 |
| The largest replica's peak memory, in GB | 1.02 | 1.03 | 1.00 | 0.99 | 1.07 | 1.03 | 2.28 |

Every missing update is that of a killed site, which restarted and got its next assignment 7 to 15 s into a round. No round was refused, and no site was suspended.

**One false alarm in each `hospital-holdout` run:** a correct site scaled down its update of round 1, and the leader reported it as faulty. In process with "small", I reproduced that at another site of seed 6.
Its training delta for `sepsis`, with 98 subjects and no head yet, was 3.9 times the limit. The next site's was 0.84, and the largest of round 2 was 0.34. A higher limit would let that outlier into the sum,
so the site still scales it down, but no longer flags it while the task has no head. The versions do not change. This fix did not run on separate machines.

| Phase at 1 Mbps, from round 5: the median site / the slowest, in s | Bound (calculated) | 240 sites | 1,000 sites |
|---|---|---|---|
| Commit to assignment: a step of 0.2 MB | 1.6 | 2.2 to 2.3 / 2.8 to 3.7 | 2.7 / 4.1 |
| Training | 1.1, the median site alone on a core (measured) | 1.2 to 1.4 / 3.4 to 3.7 | 2.9 / 7.8 |
| Upload of 0.41 MB | 3.3 | 3.8 to 3.9 / 4.0 to 4.6 | 6.1 / 9.9 |
| Seal to commit | 0.2 | 0.6 | 0.9 |
| Round | 6.2 | 10.3 to 10.8 | 16.2 |

- **The largest gap with 240 sites** is the slowest site's training, which the row budget allows. With 1,000 it is that training on a shared core, and the uploads. I did not separate the sites' CPU from the replicas' there.
- **A restarted site** was the last upload of every 240-site round above 15 s. Rounds 11 and 21, with the calibration check, take 1.4 to 3.4 s longer than the median by themselves.
- **Sync p99** is about the worst round's. It is the leader's loss in two runs. In two others, a round was sealed up to 2.1 s after its last receipt, probably while the coordinator awaited a killed site.
- **Round 1** now commits as fast as the others.

| Margin over the target, in thousandths, at version | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|
| `default` 3, `peak_lactate` | 2.3 | -0.2 | 3.8 | 6.6 | 8.6 | 3.8 | 0.6 | -1.3 | -2.5 | -4.3 |
| 1,000 sites, `peak_lactate` | -37.8 | -23.6 | -15.1 | -5.4 | -0.8 | -1.2 | -2.0 | -2.4 | -3.5 | |
| `hospital-holdout` 6, `pulmonary_embolism` | -67.6 | -41.9 | 10.9 | -1.9 | -2.2 | -1.5 | 1.2 | -0.1 | -2.6 | |

**In two misses `peak_lactate` declines after version 14**, by 0.013 and 0.003. I did not find the cause. In the four runs that reached the target, `length_of_stay` was
the last task twice. With 1,000 sites it alternates between versions, by up to 0.042, until version 11.

## Earlier runs for release 0.3.0

These are of 5448561, which had no noise in the encoder's gradient and gave tasks with few events more weight. Each configuration ran once,
and ec048c8 was not run again on these machines. The cohorts differ from those above, so the two tables are not pairs.

| Goal | Outcome |
|---|---|
| 150 s to target | Met on two cohorts, **missed on three**, each by one task |
| Median round, and median seal to commit | Met in all five runs |
| Round p99 and sync p99 | **Missed** in all five: both are the round that loses the leader. Without it, the longest round took 13.5 to 16.2 s |
| 1,000 sites reach the target, with a sync p99 of 9 s | **Missed**: 11 tasks, and 29 s |

All machines were AMD EPYC virtual machines of family 26, model 2, with AVX-512 BF16. Three federations ran at once on separate
machines. On the replicas' machines, the scoring of one run overlapped the first rounds of the next. The last runs scored from version 6.

### The runs of 5448561

Each column is one run of 20 to 22 rounds, on a cohort that was not used for tuning. Its heading is the variant and the seed.

| | `hospital` 1 | `hospital` 2 | `hospital-holdout` 1 | `default` 1 | `default` 2 | `default` 1, 1,000 sites |
|---|---|---|---|---|---|---|
| Sites per machine / its cores | 1 / 1 | 8 / 8 | 1 / 1 | 1 / 1 | 8 / 8 | 16 / 8 |
| Tasks at target, of 14, from then on | **14** | **14** | 13 | 13 | 13 | 11 |
| After (version) | **100 s** (9) | **112 s** (9) | 140 s (11) | 177 s (15) | 165 s (14) | 342 s (14) |
| The same at the default pace (calculated) | 80 min | 80 min | 100 min | 140 min | 130 min | 130 min |
| The worst task's last margin over its target | +0.010 | +0.011 | -0.010 | -0.001 | -0.003 | -0.011 |
| Round: median / p99, in s | 10.8 / 15.3 | 10.4 / 16.2 | 11.7 / 20.3 | 10.7 / 16.4 | 10.6 / 15.9 | 22.7 / 37.1 |
| Sync time: median / p99, in s | 5.7 / 10.8 | 4.4 / 9.2 | 6.2 / 11.3 | 5.8 / 10.0 | 6.3 / 11.9 | 11.5 / 29.4 |
| Its p99 without rounds 1 and 4 | 7.4 | 6.9 | 7.3 | 6.6 | 7.1 | 29.5 |
| Seal to commit: median / in round 4, in s | 0.60 / 6.0 | 0.66 / 6.3 | 0.59 / 6.3 | 0.57 / 6.5 | 0.65 / 6.5 | 1.16 / 3.6 |
| Included | 99.83% | 99.90% | 99.85% | 99.89% | 99.83% | 100% |
| The busiest replica's CPU per site and round | 0.025 s | 0.031 s | 0.023 s | 0.026 s | 0.026 s | 0.027 s |

A round runs from one commit to the next, and its p99 is the longest one. Inclusion leaves out a crashed site until its next
assignment; every missing update was that of a site which had just restarted. A site's peak memory was 0.9 GB, and a replica's
1.0 GB, or 2.0 GB with 1,000 sites. With 240 sites, the median 1 Mbps site sent 0.42 MB and received 0.24 MB per round, including
TLS and HTTP, and the phases typically took:

| Phase | Seconds |
|---|---|
| Download at 1 Mbps | 1.8 |
| Applying the step and training: the median site / the slowest | 1.4 / 4 to 8 |
| Upload at 1 Mbps | 3.8; 7.5 with 1,000 sites |
| Seal to commit | 0.6; 4.2 in round 1, whose key holders are chosen before any link is measured |

### Runs before those

| Cohort | Build | Outcome | Round: median / p99 |
|---|---|---|---|
| `default` 0, a tuning cohort, 14 rounds | None of the changes below | 14 tasks from version 10, at 153 s | 13.4 / 25.0 s |
| `default` 1 | The first two | 13 tasks from version 15, at 215 s; `drug_reaction` ends less than 0.0001 short | 13.1 / 23.8 s |
| `hospital` 1 | The first two | Target at version 9, at 122 s | 12.8 / 17.9 s |

The 23.8 s are round 1, in which one machine took 15 s for training that later took 2 s. I found no cause.

### Changes

| Change | Gain by itself |
|---|---|
| Compile the wide encoder's kernel when the trainer is built | Round 1's median training: 4.7 to 1.1 s |
| The calibration check of every tenth version uses the fast kernels | Round 11: 24.7 s, to 13.3 and 15.2 s |
| A site on a slow link limits its batches to 96 rows, in place of 256 | The median round: 12.8 to 10.8 s, and 13.1 to 10.7 s. `hospital` 1: 122 to 100 s, at the same version. `default` 1 has 13 tasks from the same version, and its last task ends 0.0009 lower. The builds also differ in the decay on small data and the cycle's length |

Before the limit, the last upload of most rounds came from a large site at 1 Mbps: it had its assignment after 2 s, trained for 5 to 7 s
and uploaded for 3.8 s. The encoder's steps were 3.1 of its 5.2 CPU-seconds, and the heads' sample 1.7. I left the heads' sample
whole, because the rare tasks depend on it. I compared the designs in process with "small", with the benchmark's links:

| Largest batch, on a slow link | `default` 0: mean margin at version 8, first version at target | `hospital` 0 |
|---|---|---|
| 256 | +0.0122, 10 | +0.0207, 8 |
| 64, and scaled like a site of that size (554527d) | +0.0086, stopped at 9 | +0.0101 at version 7, against +0.0180 |
| 96, with the delta multiplied by the root of the batches' ratio | +0.0106, 10 | |
| **96, with no other change** | +0.0114, 9 | +0.0209, 8 |

I had expected that the delta must be scaled up, since a step grows with the root of its batch. It gained nothing. The limit was not
checked on real data. It depends on the measured link, and not on a timer, so a cluster on fast links has the bits of a run in process.
The row budget below replaced this limit.

### One row budget for slow links and slow CPUs

Without AVX-512 BF16, the largest site took 19 to 23 s and held every round. Now the coordinator names a time, 8 s. A site subtracts
its transfers, and divides the rest by its fastest seconds per row of the last three rounds. Its batches shrink first, and then the heads' sample.

**The heads' sample cannot be reweighted.** A subject's term is clipped at 1.1, so doubling the weights would clip high-risk negatives and large
regression errors, and bias the head. A reduced sample instead stands for fewer subjects, as at a site with over 4,096. A class of up to 128
subjects stays whole, at the smaller weight. Validation is not reduced, because its noise needs the same rows in every round.

To find the floors, I held the 60% of sites on slow links at fixed limits, in process with "small". Each cell is one run.

| Largest batch, heads' rows | `default` 0: first version at target, mean margin at 10 | `hospital` 0 | 12 real sites: tasks at target of 6, mean margin at 14 | 120 real sites |
|---|---|---|---|---|
| 256, all | 8, +0.0153 | 8, +0.0243 | 6, +0.0035 | 4, +0.0018 |
| 96, all | See above | See above | 5, +0.0017 | |
| 64, all | 9 | 8, +0.0214 | | |
| 256, 1,024 | | | 4, +0.0020 | |
| 96, 2,048 | | | 0, -0.0017 | |
| **96, 1,024** | 9, +0.0142 | 8, +0.0227 | 2, -0.0017 | 4, +0.0002 |
| 64, 1,024 | 9, +0.0148 | 11, +0.0204 | | |

**Wrong guess:** I expected fewer rows to be free, as they had been for the link rule. At the floors they cost up to one round with 240 sites. On 12 real sites they
miss the target, and so did the link rule, which had never met real data. Below 100 members the time therefore grows in inverse
proportion, to 67 s for 12. On 120 real sites the worst task ended 0.02 lower, but it moves by as much between versions. No federation between 12 and 120 sites was tried.

| The largest site, 5,574 rows, "40m": wall seconds on a loaded machine | Round 1, which has no budget | Rounds 2 to 6 | Its limits |
|---|---|---|---|
| bfloat16, 100 Mbps | 4.5 | 4.3 to 7.1 | None |
| bfloat16, 1 Mbps | 6.7 | 2.8 to 2.9 | 96 rows, and 44% to 69% of the heads' sample |
| float32, 1 or 100 Mbps | 29, 35 | 11.5 to 14.2 | The floors |
| bfloat16, 100 Mbps, in a process that is stopped for 75 ms of every 100 | 31 | 11.6 to 13.0 | The floors |

The second row gives up half of the heads' sample for 0.6 s. So that sample now shrinks only at 1.5 times the budget, which was not timed again.
**A slow CPU still holds the round**, for less than half as long. So does a process's first round, and a site under a privacy budget, whose rows are fixed.
The profile showed no easy gain in the float32 path: its products already run at the rate of a bare `torch.mm` ([wide-encoder](wide-encoder.md)).

### Against ec048c8

Three alternating pairs on one 32-core machine, ec048c8 first: 24 real "40m" sites on `default` 1, each on its own core, and 3 replicas on 8 shared
cores with no delay between them. Links were shaped, a site crashed in each of 10 rounds, and the leader in round 4. The first pair met other tenants' load.

| Build | Median round | Sync time: median / p99 | Tasks at target at version 10 | All 14 from | MB up / down at 1 Mbps |
|---|---|---|---|---|---|
| ec048c8 | 38.6, 31.9, 32.5 s | 8.7 to 8.9 / 11.0 to 11.8 s | 12, 13, 13, after 394, 331, 337 s | Never | 0.41 / 0.44 |
| f4a370c | 31.1, 23.6, 23.9 s | 5.8 / 8.6 to 9.1 s | 14, 14, 14 | Version 7, after 217, 174, 169 s | 0.42 / 0.25 |

Only 3 versions confirm that target, in place of 10. Under ec048c8, `delirium` never had a head. f4a370c missed one eligible update of 230 in each run, probably a restarted site's, as in all the final runs.
The rounds are twice as long as those with 240 sites. The probable cause is float32: a second machine of the same pool had no AVX-512 BF16, and I did not record
this one's flags. With 24 members the row budget is 33 s, so it hardly applied.

### A round of 5448561

| Phase at 1 Mbps | Bound (calculated) | Measured |
|---|---|---|
| Commit to assignment: a step of 0.2 MB | 1.6 s | 2.0 s |
| Training at the largest slow site | 1.1 s, the median site's | 3 to 4 s |
| Upload of 0.41 MB | 3.3 s | 3.8 s |
| Seal to commit | | 0.6 s |

- **The leader's loss** adds 5.5 to 6 s: 3 to 5 s until another replica leads, and then up to 3 s until it commits. [thousand-sites](thousand-sites.md#losing-the-leader) has the likely cause.
- **Round 1** adds 3.6 s. No link is measured yet, so the key holders are the first three sites, and their answers crossed 1 Mbps links.
- **A restarted site** is awaited if it starts its upload before the seal. That adds 1 to 6 s to some rounds.

### Why tasks stay short

| Run | Tasks at target, from version 6 | The last tasks |
|---|---|---|
| `hospital` 1 | 10 11 13, then 14 | `peak_lactate` |
| `hospital` 2 | 12 12 13, then 14 | `peak_lactate` |
| `hospital-holdout` 1 | 7 10 11 11 12, then 13 | `icu_transfer_hourly` is 0.0055 short at version 11, and falls to 0.0095 short |
| `default` 1 | 9 9 9 10 11 11 11 11 12, then 13 | `drug_reaction`, which still rises |
| `default` 2 | 9 10 11 11 11 12 12 12, then 13 | `drug_reaction`, which still rises |
| 1,000 sites | 10 9 11 11 10 9 9 10, then 11 | `hypoglycemia`, `peak_lactate` and `drug_reaction`. `length_of_stay` falls by up to 0.035 on the way, and recovers |

To separate the causes, I ran the three missed cohorts in process with "small", without crashes:

| Cohort | With the batch limit | Without it |
|---|---|---|
| `default` 1 | Target at version 9 | 9 |
| `default` 2 | Target at version 12 | 11 |
| `hospital-holdout` 1 | 13 tasks from version 13 | 13 tasks from version 10 |

- **"40m" learns the `default` cohorts less well than "small"**: its mean margin at version 22 is +0.0137 and +0.0136, against +0.0171 and
  +0.0152. The crashes, bfloat16 and the subspace also differ, and I did not separate them.
- `icu_transfer_hourly` in `hospital-holdout` 1 is short with either encoder.
- The batch limit is not always free: it cost one round in one of the four cohorts that "small" solves, against 2 s in every round.

### 1,000 real sites

Two sites shared a core. No round was refused, and no eligible update was lost. Training was as fast as with 240 sites, but the median
upload took 7.5 s, and 23 s in the round after the leader's loss. A replica used 21 to 27 CPU-seconds per round, so the replicas'
event loops are the likely limit, as in release 0.2.0. [thousand-sites](thousand-sites.md#the-gil-at-the-upload-peak) has the profile.

## Release 0.2.0

These runs are of release 0.2.0, whose round [summed-heads](summed-heads.md), [additive-code](additive-code.md) and [wide-encoder](wide-encoder.md) replaced.

The "51 minutes" of [release 0.1.0](speed-of-0.1.0.md) was a product of two separate measurements and an assumption. The goal
was a measured 6 minutes with 240 real "40m" sites, crashes and a lost leader. **It is missed:** 6 minutes hold 12 to 15
rounds, and by then one or two tasks are still short. `docs/benchmarks.md` at ec048c8 has the tables. Each configuration ran once.

### The benchmark

Every machine runs the same command, and derives its data, link and crashes from the seed and its index. So nothing starts
processes remotely, and no cohort is copied. Machine 0 serves files: the credentials and the records. A process kills itself at a
failpoint, and any other exit fails that machine's command. The rounds start when every site holds version 0. I first used
`minimum_site_count`, which opens round 1 before the sites have loaded, and never if the policy leaves a site without a task.

In the first run one site was pinned to a core of a replica's machine. The hospital run had no crash in two rounds, whose
sites had no task. The scoring of one run overlapped the first rounds of the next. "Encode" and "Upload" in the report
include a restart if the crashed site resumes in the same round.

### Rooflines

One core multiplies matrices at 43 GFLOPS in float32 and 200 in bfloat16, and copies 160 MB in 15 ms. Filling 160 MB of new pages
takes 0.15 to 0.8 s in these virtual machines.

| Phase | Bound (calculated) | Measured | The rest |
|---|---|---|---|
| Training, 5,649 rows: 1.2 TFLOP | 28 s in float32, 6 s in bfloat16 | 30.2 s, then 12.4 s | 2.5 s of optimizer in float32, 1.6 s of kernel time, conversions |
| Applying a step: three passes over 160 MB | 0.05 s | 0.12 s in a loop, 0.8 s in a site | Probably new pages |
| Seal to commit: 0.5 CPU-seconds on 8 cores, three round trips | 0.2 s | 0.9 to 2.4 s | Aggregation is all but 0.2 s; not profiled |
| Sync at 1 Mbps | 6.8 s | p99 10.2 to 13.0 s | The two rows above |

Training was the largest gap.

| Change | Gain by itself | Kept |
|---|---|---|
| `set_float32_matmul_precision("medium")` | 30.2 to 17.2 s | No: it is global, and converts for each product |
| The wide branch under bfloat16 autocast, in training only | 30.2 to 12.4 s; a 242-row site 9.3 to 7.2 s. A two-step delta changes by 0.06% | Yes, on CPUs with AVX-512 BF16. No paired learning runs |
| Compiling the codec's kernels before connecting | Encoding in round 1: 6 to 12 s, to 0.1 s | Yes |
| Training buffers from NumPy, for huge pages | None | No |
| The preconditioner in bfloat16 | 2.6 to 1.2 s in a microbenchmark | No: 5% of a round, and it subtracts nearly equal values |
| A site's manifest downloads at 8 kbit/s in place of 32 | 0.534 to 0.447 MB down per round (maximum 0.47); the rounds were also 4 s shorter | Yes. At continuous pace, `site export` lags further |

### Why tasks stay short

| Run | Tasks at target, from version 1 |
|---|---|
| holdout 1 | 0 0 3 6 8 9 10 11 11, then 12 |
| holdout 1 without the subject minimum | 0 0 3 8 9 11 11 12 12, then 13 |
| holdout 2 | 0 0 4 8 8 9 10 10, then 13 |
| hospital-holdout 1 | 0 0 0 1 2 5 5 6 11 12 12 13 13 13 13 13 14 13 13 13 |

- **The subject minimum.** It leaves `septic_shock` one site in holdout 2, below the head quorum. In holdout 1 it costs that task
  0.0125. In process with "small", holdout 1 reaches the target at version 11 without the minimum, and not by version 20 with it.
- **Something else costs `hypoglycemia` in holdout 1.** I first blamed the minimum, but the task is 0.0055 short without it, whereas
  "small" in process passes at version 10. The encoder, its compression, bfloat16, the crashes and the assignment of links all differ. I
  did not separate them.

"40m" on 8 sites for 100 versions, on one machine. Two tasks never had a head.

| Task | Largest fall below its best | At version | Fall at version 100 |
|---|---|---|---|
| drug_reaction | 0.028 | 94 | 0.028 |
| peak_lactate | 0.022 | 52 | 0.011 |
| pulmonary_embolism | 0.019 | 100 | 0.019 |
| sepsis | 0.017 | 52 | 0.014 |
| readmission | 0.014 | 52 | 0.010 |
| length_of_stay | 0.014 | 6 | 0.004 |
| septic_shock | 0.013 | 5 | 0.001 |
| mortality | 0.013 | 50 | 0.005 |
| icu_transfer, kidney_injury | 0.006 | 4, 13 | at most 0.001 |
| delirium, discharge_home | 0.004, 0.003 | 5, 50 | at most 0.001 |

The goal of 0.005 is missed. I did not establish what happened around version 50.

### Against 63de519

Three alternating pairs, with only 9 sites, pinned to cores of the three replicas' machines, and 2 rounds. A site crashes in each
round, and the leader in the second. The site returns after 10 s, so the old build does not wait for its deadline.

| Build | Round 1 | Round 2, which includes a download | Maximum sync time | MB up / down at 1 Mbps |
|---|---|---|---|---|
| 63de519 | 36.9, 34.7, 33.8 s | 78.7, 77.8, 72.5 s | 70.2, 69.7, 66.9 s | 2.86 / 2.86 |
| 5e63ab3 | 16.3, 16.5, 15.7 s | 23.2, 22.1, 21.9 s | 11.8, 11.2, 11.4 s | 0.41 / 0.42 |

### 1,000 sites

The goal of 15 s is met only in the later rounds with uneven training, and that of 2% idle CPU not at all. When all sites upload
at once, each replica's event loop is at 99% for 14 s. Its samples are 31% in the loop's native code, 15% in TLS and 12% in
signature checks, with no other part above 4%. So no local change gains the 6 s that are missing; it needs a second process.

### Also found

- The unit check refused site-076 of holdout 1, whose case mix more than doubles its ALT. I left the check's limits, which
  must catch a factor of 2.2. The synthesizer now marks such codes as verified, as a hospital would have to.
- A site that restarts before a round's first receipt is awaited, and trains from the start. Such rounds took up to 15 s longer
  than the median, against a goal of 5 s for a crash.
