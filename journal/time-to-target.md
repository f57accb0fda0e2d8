# Time to target on separate machines

These runs are of release 0.2.0, whose round [summed-heads](summed-heads.md), [additive-code](additive-code.md) and [wide-encoder](wide-encoder.md) replaced.

The "51 minutes" of [release 0.1.0](speed-of-0.1.0.md) was a product of two separate measurements and an assumption. The goal
was a measured 6 minutes with 240 real "40m" sites, crashes and a lost leader. **It is missed:** 6 minutes hold 12 to 15
rounds, and by then one or two tasks are still short. `docs/benchmarks.md` at ec048c8 has the tables. Each configuration ran once.

## The benchmark

Every machine runs the same command, and derives its data, link and crashes from the seed and its index. So nothing starts
processes remotely, and no cohort is copied. Machine 0 serves files: the credentials and the records. A process kills itself at a
failpoint, and any other exit fails that machine's command. The rounds start when every site holds version 0. I first used
`minimum_site_count`, which opens round 1 before the sites have loaded, and never if the policy leaves a site without a task.

In the first run one site was pinned to a core of a replica's machine. The hospital run had no crash in two rounds, whose
sites had no task. The scoring of one run overlapped the first rounds of the next. "Encode" and "Upload" in the report
include a restart if the crashed site resumes in the same round.

## Rooflines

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

## Why tasks stay short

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

## Against 63de519

Three alternating pairs, with only 9 sites, pinned to cores of the three replicas' machines, and 2 rounds. A site crashes in each
round, and the leader in the second. The site returns after 10 s, so the old build does not wait for its deadline.

| Build | Round 1 | Round 2, which includes a download | Maximum sync time | MB up / down at 1 Mbps |
|---|---|---|---|---|
| 63de519 | 36.9, 34.7, 33.8 s | 78.7, 77.8, 72.5 s | 70.2, 69.7, 66.9 s | 2.86 / 2.86 |
| 5e63ab3 | 16.3, 16.5, 15.7 s | 23.2, 22.1, 21.9 s | 11.8, 11.2, 11.4 s | 0.41 / 0.42 |

## 1,000 sites

The goal of 15 s is met only in the later rounds with uneven training, and that of 2% idle CPU not at all. When all sites upload
at once, each replica's event loop is at 99% for 14 s. Its samples are 31% in the loop's native code, 15% in TLS and 12% in
signature checks, with no other part above 4%. So no local change gains the 6 s that are missing; it needs a second process.

## Also found

- The unit check refused site-076 of holdout 1, whose case mix more than doubles its ALT. I left the check's limits, which
  must catch a factor of 2.2. The synthesizer now marks such codes as verified, as a hospital would have to.
- A site that restarts before a round's first receipt is awaited, and trains from the start. Such rounds took up to 15 s longer
  than the median, against a goal of 5 s for a crash.
