# Where the time goes

## The question for separate machines

On one machine, 26 real "40m" sites need a core each, so 240 cannot be timed there. With 240 sites, is a round bound by the
sites' computing, by the 1 Mbps links, by the coordinator, or by waiting for the last sites? The smallest cluster that answers
it has a core for each site, and three replicas.

## 240 sites at 69a65f98

One run of `benchmarks.time_to_target` on the new cohort `hospital` 301: real "40m" sites with default settings at continuous pace, 60% at 1 Mbps, 30% at 10
and 10% at 100, a crash in every round, and the leader's loss in round 4. Thirty virtual machines held 8 sites each, one to a core, and three held a replica each, 40 ms apart.
All had AMD EPYC cores of family 25 with AVX-512 BF16. A float32 matrix product ran at 52 to 100 GFLOP/s on them, 87 at the median. The tables cover the first 12 rounds.

| | Measured | Limit (calculated) | How the limit is counted |
|---|---|---|---|
| Time to target | **105 s**, at version 8 | 55 s | The same 8 rounds |
| Median round | **13.1 s** | 6.9 s | The sum of the next four |
| Download at 1 Mbps: median / slowest 1% | 3.8 / 4.4 s | 3.6 s | A step of 430 kB at 120 kB/s of TCP payload |
| Training at 1 Mbps: median / slowest 1% | 1.8 / 5.4 s | 0.3 s | 250 rows, 6 operations per row and parameter, 200 GFLOP/s in bfloat16 |
| Upload at 1 Mbps after the training: median / slowest 1% | 3.0 / 3.5 s | 2.7 s | An update of 318 kB |
| Last receipt to commit | 0.7 s | 0.3 s | Six round trips of 40 ms, and one pass over 160 MB |

| Seconds since the previous commit, in the median round | Half of the sites | 90% | The last | Long tail |
|---|---|---|---|---|
| Step downloaded | 3.7 | 3.9 | 5.5 | 1.6 |
| Step applied, and assignment read | 4.2 | 4.4 | 5.9 | 1.5 |
| Trained | 5.6 | 7.1 | 10.7 | 3.6 |
| Receipt received | 8.6 | 9.8 | 12.5 | 2.7 |
| Committed | | | 13.2 | |

| Until 90% have a receipt | Computing | Disk | Sending | Receiving | Waiting for a reply | Waiting for other sites |
|---|---|---|---|---|---|---|
| 1 Mbps | 24% | 0% | 23% | 33% | 12% | 7% |
| 10 Mbps | 30% | 0% | 1% | 3% | 9% | 56% |
| All sites | 26% | 0% | 14% | 21% | 11% | 27% |

Each site's CPU time, thread states and link bytes are sampled every 0.1 s. Where activities overlap, the first column counts. Each replica used 0.5 to 0.6 of its 8 cores.

| Why the last site was last | Rounds, of 12 |
|---|---|
| More work and a slower core, at 1 Mbps: three sites of one machine, with up to 1,395 labels (the median site has 246) and 61 to 87 GFLOP/s, trained for 4.5 to 7.3 s | 10 |
| A fault: the round waited 13.7 s for a site that had crashed with a stored update, and once for a restarted site that caught up at 1 Mbps | 2 |

The round is within twice its limit, but that limit is above the goal of 5.5 s. So the sites need less to do, in this order:

1. **Bytes.** They are 6.3 s of the 6.9. The step is larger than the update, although the target time assumes half. With 26 sites, training had seemed to dominate; that was a CPU without bfloat16.
2. **The tail of 2.7 s.** The row budget did not make the sites end together.
3. **Requests**, 1.2 s of waiting for replies at 1 Mbps.

## 240 sites at 611766f0

The same setup, with the new cohort `hospital` 302, after smaller steps and updates, one poll for the step and the assignment, 8-bit training, and a row budget that counts all work.
All 14 tasks were at target from version 10, after **83 s**; versions 6 to 12 and 20 were scored. The median round took **7.8 s** in the first 12 rounds, against a limit of 3.1 s
(calculated as above: 0.7 s for 82 kB down, 0.3 s of training, 1.8 s for 212 kB up, 0.3 s to commit). The limit for 10 rounds is 31 s.

| Seconds since the previous commit, in the median round | Half of the sites | 90% | The last | Long tail |
|---|---|---|---|---|
| Step downloaded | 1.2 | 1.4 | 1.7 | 0.3 |
| Trained | 2.4 | 3.7 | 5.5 | 1.8 |
| Receipt received | 4.7 | 5.6 | 6.7 | 1.1 |
| Committed | | | 7.9 | |

Until the 90%, sites at 1 Mbps computed for 25% of the time, were on the disk for 1%, sent for 27%, received for 12%, waited for a reply for 24% and for other sites for 11%.
Their median and slowest 1% were 1.3 and 2.8 s for the download, 1.2 and 5.2 s for the training, and 2.3 and 3.8 s for the upload.
The last site was an ordinary one at 1 Mbps on a slower core in 6 of the 12 rounds, had more work in 4, and had a slow transfer in 2.
The two regressions and `septic_shock` set the number of rounds: at version 8 the other 11 tasks were .010 to .039 above their targets.

## 240 sites at 70e80ee8

Two more new cohorts, one run of 22 rounds each, scored from version 7. These machines had older EPYC cores, without AVX-512, on which the 8-bit kernel takes two to three times as long.
So the times are not a pair with those above. The limits are counted as above.

| | `default` 304 | `hospital-holdout` 306 |
|---|---|---|
| Time to target | **Missed**: 11 of 14 tasks from version 9, at 71 s | **154 s**, at version 16. Only 6 later versions confirm it. The limit is 62 s |
| Median of the first 12 rounds, and its limit | 7.1 s; 2.4 s | 8.5 s; 3.9 s |
| Step and median update | 50 and 161 kB | 116 and 275 kB |
| Step downloaded: half / 90% / the last | 0.5 / 0.7 / 0.9 s | 1.1 / 1.1 / 1.3 s |
| Trained | 2.6 / 3.7 / 5.7 s | 2.9 / 4.0 / 6.6 s |
| Receipt received | 3.8 / 4.6 / 6.2 s | 5.1 / 5.9 / 7.6 s |
| Committed | 7.2 s | 8.7 s |
| Until the 90%: computing / sending / receiving / disk | 43 / 12 / 6 / 0% | 34 / 18 / 10 / 0% |
| Waiting for a reply / for other sites | 14 / 23% | 12 / 25% |
| The last site, of 12 rounds | More work at 1 Mbps in 11, and a restart in 1 | More work at 1 Mbps in 10, of which 9 were one site with 15,426 labels |

What stands in the way:

- **Rounds matter more than their length now.** Even at the limit, 16 rounds take over 60 s. On `hospital-holdout`, the regressions are last until version 11, and `septic_shock` until 15.
- **`default` 304 stops improving at version 13**, with a mean margin of .008, which falls to .006. `peak_lactate` falls from .003 short to .011 short; `drug_reaction` and `hypoglycemia` end .004 and .002 short. [hashed-decay](hashed-decay.md) has the cause.
  The same decline of `peak_lactate` caused two misses [at da437f3](time-to-target.md), but there only one task missed. The 8-bit kernel, the 2-bit step, the two rows per code and the smaller batches on slow cores were not separated here.
- **The tail is 1.6 to 1.7 s.** On these cores the larger sites train for 3.4 to 6.8 s, which is longer than their target time.
- From round 13 on, `hospital-holdout`'s rounds took 12 to 14 s, with 8 to 10 s of training at the slowest site. The [linear residual](residual-path.md) of a cycle's last rounds was [the cause](hashed-decay.md#the-residuals-rows).
- A restarted site that catches up at 1 Mbps still cost one round 5 s.

## 10 million stays

The question for separate machines: with 240 sites, 10 million stays and 50,000 codes, which need 130 GB of disk and 500 GB of memory, does every task come within .02 of
pooled boosting in 15 minutes, and what do sites of up to 950,000 stays do to the round? The smallest cluster has a core for each site, a machine for each of the 8 largest, and the replicas.
Four more machines fit the baseline meanwhile.

One run of 1af721f3, with the cohort `large` 1 and otherwise as above. The median site has 14,900 stays. **The goal was missed: after 13.5 minutes, at version 30, 8 of the 14 tasks were within .02 of boosting.**
The median round took 24.0 s. Its limit is 4.2 s (calculated): 0.9 s for a step of 102 kB, 3.0 s for an update of 364 kB, which can overlap the computing, and 0.3 s to commit.

| Seconds since the previous commit, in the median of 12 rounds | Half of the sites | 90% | The last | Long tail |
|---|---|---|---|---|
| Step downloaded | 1.3 | 1.4 | 1.6 | 0.2 |
| Trained | 6.7 | 10.4 | 24.2 | 13.8 |
| Receipt received | 7.2 | 10.9 | 24.6 | 13.7 |
| Committed | | | 25.6 | |

Until the 90%, the sites computed for 49% of the time, sent for 3%, received for 5%, waited for a reply for 11% and for other sites for 32%. The disk had 0%.
At 1 Mbps, the download took 1.4 s at the median and 1.5 s in the slowest 1%, and the rest of the upload after the training 0.5 and 3.0 s.

- **The last site had more work in all 12 rounds**, with 150,000 to 383,000 labels. A profile of one showed 81% of its time in scoring its validation subjects, 7% in the heads' statistics, and only 4% in the local steps. Since then, 1a0ca171 has reduced the validation sample.
- The first finishing round took 108 s, for the same reason. 8ae61013 has reduced its sample.
- Three large sites were left out of many rounds, by a cap on the time that a large site is allowed. 8c14a2f0 waits for them.
- The largest site needed 5.3 GB. It took 10 minutes to synthesize and load its data, mostly on one core.

The baseline is LightGBM with 6 leaves on the pooled rows, at most about 400,000 a task. That is 5% of the five common tasks' stays, and all training rows of the others. It took 58,000 CPU-seconds. Both regressions stopped at its limit of 5,000 trees, so they could be higher.
A `target.json` for this cohort has each of these scores minus .02.

| Task | Boosting | Best possible | Version 30, minus boosting |
|---|---|---|---|
| `delirium` | .7738 | .8158 | -.018 |
| `discharge_home` | .7609 | .7934 | -.033 |
| `drug_reaction` | .7889 | .8343 | -.029 |
| `hypoglycemia` | .7958 | .8469 | -.024 |
| `icu_transfer` | .8254 | .8635 | -.015 |
| `kidney_injury` | .8054 | .8423 | -.007 |
| `length_of_stay` | .3446 | .4259 | -.029 |
| `mortality` | .8754 | .9112 | -.009 |
| `peak_lactate` | .4766 | .5796 | -.128 |
| `pulmonary_embolism` | .8349 | .8805 | -.021 |
| `readmission` | .7198 | .7538 | -.002 |
| `respiratory_failure` | .8556 | .8963 | -.020 |
| `sepsis_hourly` | .8656 | .9052 | -.000 |
| `septic_shock` | .5926 | .8661 | +.107 |

## 2,000 and 5,000 emulated sites

The question for separate machines: on one machine the load generator takes 12 ms of CPU per site and round from the replicas' cores. What is the sync time without that competition?
It needs three replicas and ten generators, with 8 cores each.

Each column is one run of 7ac7361a, with 1 Gbps for each replica. Some machines had older cores without AVX-512, and the traffic passed through tunnels on the machines' own cores. The ranges are of rounds 2 to 5, and all sites reconnect in round 4.
[many-sites-profile](many-sites-profile.md) has the shares of CPU, link and disk, and the changes.

| Seconds after the training | 2,000 sites | Limit | 5,000 sites | Limit | How the limit is counted |
|---|---|---|---|---|---|
| Receipt: half / 90% / last | 2.7 / 3.3 / 3.3-3.7 | 2.0 | 5.6 / 7.8 / 8.1-9.0 | 5.3 | A replica receives two thirds of 358 or 980 MB |
| Second key holder's answer, after the seal | 1.3-1.7 | 0.15 | 3.0-5.5 | 0.15 | Two round trips, and 0.4 MB at 100 Mbps |
| Commit | 5.0-5.7 | 2.3 | 12.2-14.2 | 5.6 | And one pass over 160 MB |
| Version stored: half / 90% / last | 6.5 / 6.8 / 6.8-7.7 | 3.2 | 14.6 / 15.2 / 15.2-19.7 | 6.7 | 54 kB at 1 Mbps, or to a third of the sites at 1 Gbps, and 0.4 s of applying |
| **p99 sync time**, with round 6 | **7.5** | 3.2 | **18.4** | 6.7 | |
| Upload, off the site's link: median / slowest 1% | 0.8 / 1.7 | | 3.0 / 7.1 | | |
| Prefix | 0.35 / 1.3 | | 1.2 / 4.3 | | |
| Envelopes, which a replica holds for up to 2 s | 0.4 / 2.1 | | 1.1 / 4.4 | | |
| CPU for each site, round and replica | 7-8 ms | 0.5 ms | 8-9 ms | 0.5 ms | |
| GB of a replica, with shared pages counted in each process | 2.6 | | 4.4-5.0 | | |

The reconnection cost nothing measurable. Round 6 lost the leader at the seal, and its last site had the version after 8.1 and 18.6 s.

## Release 0.5.0

The questions for separate machines, each of which needs a core for every site:

1. Do the smaller validation sample, the 40 steps and the cycle of 42 rounds bring the 10 million stays to their target in 15 minutes? None of them has run at that size.
2. What is the time to target of 240 sites on six new cohorts, and that of 0.4.3 on the same machines, in alternation?
3. Do 1,000 real sites reach the target, and how much longer is their round?
4. What is the sync time of 2,000 and 5,000 emulated sites, now that envelopes are relayed at once?
5. Did the finishing rounds' test against a lender keep the 10 million stays' rare task, which they erased in the run for question 1?


### Real sites

All runs are of 3b21d3ca, on Zen 5 cores, and [Benchmarks](../docs/benchmarks.md#time-to-target) has their table. The only later change of learning is to the trust radius after a round without an encoder sum, and every training round of these runs has a step of the usual size.
The earlier runs above had Zen 3 or Zen 4 cores, so part of the gain over them is the CPU's.

| Median of the first 12 rounds | `default` 401 | `hospital` 402 | `hospital-holdout` 403 | 1,000 sites |
|---|---|---|---|---|
| Step downloaded: half / 90% / the last | 0.6 / 0.8 / 1.3 s | 1.1 / 1.2 / 1.4 s | 1.1 / 1.3 / 1.4 s | 0.7 / 0.8 / 1.0 s |
| Trained | 1.6 / 2.2 / 3.3 s | 2.1 / 2.7 / 3.7 s | 2.1 / 2.7 / 3.9 s | 1.7 / 2.1 / 3.6 s |
| Receipt received | 3.1 / 3.6 / 4.0 s | 4.4 / 5.0 / 5.5 s | 4.5 / 5.1 / 5.5 s | 3.5 / 4.0 / 4.4 s |
| Committed | 4.7 s | 6.2 s | 6.3 s | 5.6 s |
| Its limit (calculated as above) | 2.4 s | 3.9 s | 3.9 s | 2.5 s |
| At 1 Mbps, until the 90%: computing / sending / receiving / disk | 26 / 32 / 14 / 0% | 21 / 38 / 18 / 0% | 19 / 40 / 18 / 0% | 20 / 30 / 11 / 1% |
| Waiting for a reply / for other sites | 22 / 6% | 17 / 5% | 18 / 5% | 32 / 7% |

With 240 sites a round is now 1.6 to 2.0 times its limit, and its tail is 0.4 to 0.5 s. The last site is mostly one at 1 Mbps with a slower core or more labels. The rounds of the other three cohorts are within 0.2 s of their variant's.
What stands in the way is the number of rounds. A regression was last in every cohort but `hospital-holdout` 406, where the rare task was. With 1,000 sites, `length_of_stay` stood .005 to .009 short from version 9 to 14.

Release 0.4.3 then ran on the same machines and cohorts, after the new release. Its harness was patched to store the steps, so that it could be scored elsewhere. Only 8 or 9 versions of each run were scored, up to the 22nd.

| | `default` 401 | `hospital` 402 | `hospital-holdout` 403 |
|---|---|---|---|
| Time to target (version): 0.4.3 | 108 s (10) | 106 s (9) | 173 s (14) |
| 0.5.0 | 49 s (10) | 50 s (8) | 89 s (14) |
| Median round: 0.4.3 / 0.5.0 | 11.3 / 4.8 s | 10.5 / 6.7 s | 10.6 / 6.8 s |
| Refused rounds: 0.4.3 / 0.5.0 | 0 / 0 | 1 / 0 | 2 / 0 |
| Peak GB of a replica: 0.4.3 / 0.5.0 | 1.1 / 1.5 | 1.2 / 1.7 | 1.3 / 1.7 |
| Peak GB of a site | 0.9 / 1.1 | 0.9 / 1.1 | 0.9 / 1.1 |

So the time is about halved by shorter rounds, not by fewer. The reasons of 0.4.3's refusals were not recorded; each cost it about 10 s.

### 10 million stays again

Two runs of 47 rounds on `large` 1, with the setup and the baseline [above](#10-million-stays). Cells are scores minus boosting.

| | b20ce847, Zen 3 | 3b21d3ca, Zen 5 |
|---|---|---|
| Median round, and a finishing round | 26.1 s; 43 to 82 s | 21.5 s; 17 to 20 s |
| Trained: half / 90% / the last | 18.1 / 21.0 / 24.2 s | 12.3 / 16.0 / 20.1 s |
| Until the 90%: computing / link / waiting for a reply / for other sites | 72 / 5 / 9 / 15% | 62 / 7 / 8 / 23% |
| All tasks within .02 | Never; 13 at version 20 | From version 19, after **401 s** |
| `peak_lactate` at version 20, and at the end | -.059, -.038 | -.019, -.009 |
| `septic_shock` before the finishing rounds, and after | +.118, **-.093** | +.104 at version 28, +.095 |
| The other 12 tasks, at the end | -.008 to +.006 | +.001 to +.019 |

- In the first run, the finishing rounds made `septic_shock`, with 322 subjects, `no_evidence`. The [test against a lender](finishing-rounds.md) was added for it, so the second run is not on unseen data.
- No change between the two commits was meant to affect these training rounds. The likely cause of the difference is the row budget, which shrinks the batches on slower cores. That was not isolated.
- The round is bound by computing. On Zen 3, a site's profile had 82% in the wide block's kernel: the local steps took 38%, the heads' sample 33% and the validation 20%. The last two could shrink with the number of sites that label a task, which was not tried.

### Emulated sites

Three runs of each size at 222eec16, in turn, on 13 machines of family 25 with AVX-512. Later commits did not change the coordinator. The ranges are of rounds 2 to 5 of all three.

| Seconds after the training | 2,000 sites | Limit | 5,000 sites | Limit |
|---|---|---|---|---|
| Receipt: half / last | 2.5-3.0 / 3.5-4.2 | 2.0 | 5.9-7.4 / 8.4-14.9 | 5.3 |
| Seal to commit | 1.0-2.4 | 0.3 | 1.1-6.0 | 0.3 |
| Version stored: half / last | 5.9-7.1 / 6.4-8.7 | 3.2 | 14.0-17.7 / 16.5-22.6 | 6.7 |
| **p99 sync time** of each run, with round 6 | **7.6, 7.9, 8.1** | 3.2 | **24.4, 17.7, 16.3** | 6.7 |

The earlier relay of the envelopes gained nothing measurable: the one run before it had 7.5 and 18.4 s. At 5,000 sites, a round with a late seal commits 1 s later, and one with an early seal up to 6 s later.
So the key holders' envelopes, which share the replicas' links with the uploads, end at about the same time either way. On one idle 32-core machine, an earlier commit had 16.1 to 19.2 s, and at most 3.7 GB with shared pages counted once.

## After the fixes of 0.5.0

The question for separate machines: the fixes changed when a round is sealed, which sites it awaits, and what the heads' sums contain. Did they lengthen the round of 240 real "40m" sites, and which phase is now furthest from its limit?
One machine has cores for 24 such sites, whose round has no tail. The smallest cluster has a core for each site and three replicas, and 13 rounds answer it.
The round took 6.8 s, and the [next section](#240-sites) has its phases.

## After the work on speed

The questions for separate machines:

1. What are the time to target and the round of 240 real "40m" sites on six new cohorts, and on three of them those of 0.5.0, on the same machines in alternation? Does every later version of the cycle stay at target? This needs a core for each site.
2. What is the round with 10 million stays, and when is it at target? The sites need 500 GB of memory.
3. What is the sync time of 2,000 and 5,000 emulated sites without the load generator on the replicas' cores, in alternation with 0.5.0? This needs 13 machines.

Four more machines score the versions meanwhile, which takes 30 CPU-seconds for each.
Two cohorts then needed 27 and 32 versions, which raised a fourth question: is that the cohort or a regression? Release 0.5.0 ran on both for that.

### 240 sites

**Every goal was missed.** A round is up to 13% shorter than that of 0.5.0, but **the time to target is longer on three of five cohorts**, because the model learns less in each round. All runs had AMD EPYC Zen 4 cores with VNNI, at 88 GFLOP/s in the median. "After" is bd2fd34a.
The machines of the first three cohorts ran the two commits in turn. One of them had 18 to 90 GFLOP/s, and held the last site of most rounds of `default` 601 in both.

| One run each | Time to target (version): 0.5.0 | After | Median of the first 12 rounds: 0.5.0 | After | Its limit (calculated) | Mean margin at version 20: 0.5.0 | After |
|---|---|---|---|---|---|---|---|
| `hospital` 602 | 80 s (12) | 58 s (10) | 6.5 s | 5.6 s | 3.5 s | .029 | .027 |
| `default` 601 | 55 s (8) | 67 s (12) | 6.4 s | 5.6 s | 2.3 s | .015 | .016 |
| `hospital-holdout` 603 | 71 s (10) | 72 s (10) | 7.3 s | 7.3 s | 3.4 s | .023 | .021 |
| `default` 604 | | 46 s (9) | | 5.0 s | 2.3 s | | .017 |
| `hospital` 605, on other machines each | 63 s (9) | 167 s (27) | 6.6 s | 6.2 s | 3.5 s | .027 | .020 |
| `hospital-holdout` 606, likewise | 86 s (12) | 225 s (32) | 7.1 s | 6.5 s | 3.4 s | .025 | .022 |
| `hospital` 602, with 2% loss and 40 ms more | | 121 s (18) | | 6.4 s | | | .025 |

The limit is the step and the update at 120 kB/s, 0.3 s of training and 0.3 s to commit. The runs of 0.5.0 had 26 rounds, or 20 on the last two cohorts, so they lack the finishing rounds.

| Seconds since the previous commit, on `hospital` 602: half / 90% / the last | 0.5.0 | f8a8f8d4, on other machines | After | `hospital-holdout` 603, after | 10 million stays, after |
|---|---|---|---|---|---|
| Step downloaded | 1.1 / 1.2 / 1.3 | 1.1 / 1.2 / 1.6 | 1.0 / 1.0 / 1.0 | 1.0 / 1.1 / 1.3 | 1.0 / 1.0 / 1.2 |
| Step applied, and assignment read | 1.5 / 1.6 / 1.8 | 1.5 / 1.7 / 2.1 | 1.0 / 1.1 / 1.3 | 1.0 / 1.2 / 1.6 | 1.0 / 1.1 / 1.4 |
| Trained | 2.5 / 3.2 / 4.8 | 2.5 / 3.3 / 4.5 | 1.9 / 2.6 / 3.8 | 1.9 / 2.6 / 5.4 | 13.6 / 17.0 / 21.3 |
| Receipt received | 4.7 / 5.4 / 5.8 | 4.8 / 5.4 / 6.1 | 3.7 / 4.2 / 4.9 | 3.8 / 4.4 / 6.2 | 14.3 / 17.5 / 21.7 |
| Committed | 6.5 | 6.8 | 5.6 | 7.3 | 22.5 |
| Until the 90%, in %: computing / disk / sending / receiving | 28 / 0 / 21 / 11 | 27 / 0 / 21 / 11 | 31 / 1 / 20 / 12 | 28 / 0 / 20 / 12 | 63 / 0 / 3 / 3 |
| Waiting for a reply / for other sites | 14 / 26 | 15 / 26 | 12 / 25 | 15 / 25 | 9 / 21 |

So the bug fixes had not changed the phases. Each change's own gain is in [slow-link-critical-path](slow-link-critical-path.md), [planned-row-limits](planned-row-limits.md) and [stored-activations](stored-activations.md).

What stands in the way:

- **The tail took back part of the gain.** On the three paired cohorts, 90% of the sites have their receipt 0.7 to 1.2 s earlier, and the last one 0.3 to 0.9 s. A slow core no longer shrinks its work, so the tail is 0.6 to 1.8 s, against 0.4 to 1.4 s.
  The last site had a slower machine on `default` 601, and more work in 9 of 12 rounds of `hospital-holdout` 603: 15,600 labels, and 4.0 to 5.2 s of training.
- **A small task decides the number of rounds, and partly by chance.** On `hospital` 602, `septic_shock` was short until version 11 with 0.5.0, in no version from 10 on with the new code, and until version 17 in the new code's run with packet loss. It was last on `default` 601 and `hospital` 605 too.
  `drug_reaction` stood .001 to .006 short on `hospital-holdout` 606 from version 13 until the finishing rounds. So a single run's number says little, but the mean margins below agree with it. [rounds-to-target](rounds-to-target.md) has the attempts.
- **The last finishing round can cost a task most of its margin**: `septic_shock` ended only .0001 above its target on `default` 601, and .006 on `default` 604, where it had .010 or more before.

### A regression against 0.5.0

The mean margin is lower on four of the five cohorts that both ran: by .001 to .011 at version 8, and by .002 to .007 at version 20. Only `default` 601 is equal.

| Mean margin on `hospital` 602, one run each | Version 7 | 8 | 10 | 13 |
|---|---|---|---|---|
| 0.5.0 | .015 | .018 | .024 | .028 |
| f8a8f8d4: the bug fixes, before any work on speed | .001 | .010 | .017 | .022 |
| After | .008 | .015 | .021 | .026 |
| After, with packet loss | .006 | .012 | .019 | .023 |

So the loss was there before the row limits, on this one cohort. `natural` and the acceptance benchmark [did not show it](quality-after-the-fixes-of-0.5.0.md).
[noisy-training-heads](noisy-training-heads.md) later isolated two causes in the privacy fixes' noise, and removed one.

### 10 million stays, on Zen 4

One run of 32 rounds on `large` 1, which earlier work was tuned on, with the baseline [above](#10-million-stays). The table above has its phases. Release 0.5.0 was not run beside it, so **no gain is claimed**.
The median round took 22.3 s, against a limit of about 6 s on these cores (calculated: 1.0 s down, 4.9 s of 8-bit products for the median site, and 0.3 s to commit). All tasks were at target from version 18, after 434 s; `peak_lactate` was last from version 8, the first scored.
It was .018 below boosting at version 20, as on Zen 5 before, and not .059 as on Zen 3. No run was made on cores without VNNI.

- The median site computes for 12.5 s, as its profile predicted. The round is the slowest site's, which takes 1.6 times that: slower cores, and tasks of few sites, whose samples are full.
- The site of 950,000 stays took 36 and 37 s in two of the 32 rounds, for a reason that was not found.
- With the two large matrices set to zero, the mean score falls by only .003 at version 10 and .006 at version 32. With 240 ordinary sites it falls by .022 to .042 at version 10, and by .025 to .042 with 0.5.0.

### Emulated sites, on separate machines

Three alternating runs of each, with the replicas 40 ms apart. The ranges are of rounds 2 to 5.

| Seconds after the training | 2,000 sites: 0.5.0 | After | 5,000 sites: 0.5.0 | After |
|---|---|---|---|---|
| Receipt: half / last | 2.6-4.4 / 3.5-7.5 | 2.7-3.4 / 3.5-5.3 | 5.8-6.8 / 8.5-12.0 | 5.7-8.1 / 8.3-14.5 |
| Seal to commit | 0.7-2.6 | 0.6-1.2 | 1.2-5.4 | 1.3-3.2 |
| Version stored: half / last | 6.1-9.4 / 6.5-10.7 | 5.7-7.1 / 6.2-9.2 | 11.8-15.9 / 14.0-22.2 | 11.2-17.3 / 13.0-21.7 |
| **p99 sync time** of each run, with round 6 | 7.6, 8.6, 9.9 | 7.6, 8.4, 7.2 | 16.9, 15.7, 16.0 | 15.6, 15.9, 17.9 |

The ranges overlap, so **the gain [on one machine](many-sites-after-the-seal.md) does not show here**. With 5,000 sites, the uploads alone take 8 to 14 s of the goal's 12. Here the traffic also passes through tunnels on the replicas' cores.
One round of each commit left out a few of 2,000 updates: 4 and 6.

### Leads of an independent test of these changes

It upgraded 0.5.0 in mid-cycle, killed and paused replicas during polls and prefixes, and found no bug. It read three possible ones, which nobody has reproduced:

- The paths' mean input and residual gradient are in lanes now, which have no range proof. A faulty site's oversized values there would not suspend it.
- A task of over 16 sites has fewer validation rows in training rounds than in others, under the same constant offsets.
- A slow site that just meets the deadline could stretch every finishing round to it.
