# The checks of release 0.6.0

## Questions for separate machines

1. **Do P1 to P6 hold with 1,000 real sites when a power loss drops unsynced writes?** Since 0.5.0, the key holders' selection, the drain, the transfers, the failover of the optimizer and the label check have changed.
   One machine has neither the memory for 1,000 site processes nor a way to drop unsynced writes. Three replicas, an observer and 20 machines with 50 sites each answer it.
   The first run precedes the last fixes, so that what it finds can still be fixed, and the second follows them.
2. **What is the time to target of the released source with 240 sites of "40m"?** The README's figures predate the damping of noisy training heads, which only a proxy in one process has measured.
   Each site needs a core, so this takes 3 replicas and 30 machines with 8 cores.

## Time to target

One run each at 743719be, on 33 machines with 8 Zen 4 cores. No later commit changes what a first cycle learns. The versions were scored in float32. [The manual](../docs/benchmarks.md#time-to-target) has the times.
Of the six earlier cohorts, these are the two slowest and the two that the damping's rule had not seen. `default` 601 and `hospital` 602 were left out to save machine time.

| | `default` 604 | `hospital` 605 | `hospital-holdout` 603 | `hospital-holdout` 606 |
|---|---|---|---|---|
| Time to target before the damping | 46 s | 167 s | 72 s | 225 s |
| First at target now | 45 s | 69 s | 75 s | 55 s |
| Last version that is at target | 34 | 34 | 31 | 19 |
| Mean margin at versions 8 and 34 | .011, .016 | .010, .025 | .005, .022 | .006, .022 |
| Largest fall from a task's best version, at the end | .003 | .008 | .012 | .029 |
| Step applied, in seconds since the last commit: half / 90% / last | 0.6 / 0.6 / 0.7 | 1.0 / 1.1 / 1.1 | 1.0 / 1.1 / 1.2 | 1.0 / 1.1 / 1.2 |
| Trained | 1.4 / 2.2 / 3.2 | 1.9 / 2.7 / 4.2 | 1.9 / 2.5 / 5.9 | 1.9 / 2.7 / 4.2 |
| Receipt received | 2.8 / 3.3 / 3.8 | 3.8 / 4.3 / 4.9 | 3.8 / 4.3 / 6.3 | 3.8 / 4.4 / 4.8 |
| Committed (limit: 2.9, calculated) | 4.8 | 6.1 | 7.2 | 5.8 |
| Until the 90%: computing / transferring / on disk / waiting | 38 / 27 / 1 / 35% | 32 / 32 / 0 / 36% | 31 / 33 / 1 / 37% | 30 / 33 / 0 / 39% |

The phases are the medians of the first 12 rounds. The last site was mostly one at 1 Mbps with several times the median's labels, on a slower core; on 603 it was always the one with 15,600.

**The damping brought the two slowest cohorts to their target sooner, but two of the four now end below it.** On both, the finishing rounds lowered a small task: `delirium` by .008, and `septic_shock` by .028.
`hypoglycemia` fell by .016 during the training. The noise differs between runs, so one run cannot show whether the damping caused this. It is a known issue, and was found too late for an attempt.

### The runs before the damping

They were scored with the 8-bit kernel, which agrees with float32 within 0.0001.

| Cohort and seed | Time to target (version) | Round: median / longest | Sync time: median / p99 | MB per round at 1 Mbps: up / down | A replica's CPU per site and round |
|---|---|---|---|---|---|
| `default` 601 | **67 s** (12) | 5.4 / 6.9 s | 1.9 / 3.2 s | 0.14 / 0.06 | 9 to 10 ms |
| `default` 604 | **46 s** (9) | 5.0 / 8.7 s | 2.1 / 7.0 s | 0.14 / 0.06 | 11 to 13 ms |
| `hospital` 602 | **58 s** (10) | 5.7 / 7.4 s | 2.4 / 4.4 s | 0.24 / 0.11 | 8 to 12 ms |
| `hospital` 605 | **167 s** (27), with only 7 later versions | 5.9 / 7.7 s | 2.5 / 4.5 s | 0.24 / 0.11 | 14 to 16 ms |
| `hospital-holdout` 603 | **72 s** (10) | 7.6 / 10.9 s | 2.2 / 5.7 s | 0.23 / 0.11 | 9 to 18 ms |
| `hospital-holdout` 606 | **225 s** (32), with only 2 later versions | 6.8 / 8.0 s | 2.3 / 3.8 s | 0.23 / 0.11 | 13 to 20 ms |
| `hospital` 602, 22 rounds, with 2% loss each way and 40 ms more | **121 s** (18), with only 4 later versions | 6.7 / 8.1 s | 2.7 / 5.1 s | 0.28 / 0.12 | 14 to 16 ms |

**No cohort meets the goal of 45 s**, and release 0.5.0 was [faster on three of five](where-the-time-goes.md#a-regression-against-050). The runs predate the [damping of noisy training heads](noisy-training-heads.md), which removes one of the two causes. In the three slowest runs, only one small task was short from version 13 on. The noise moves `septic_shock` by over 0.01 between runs. A small task can end up to 0.016 below its best version.
No round was refused, and the sites at 1 Mbps were in at least 99.6% of their rounds. A site needed at most 1.2 GB, and a replica 1.8 GB.
With the two large matrices set to zero, the last version's mean score is 0.026 to 0.044 lower.
At the default pace, each version after the first takes 10 minutes, so 9 to 32 versions need 80 to 310 minutes (calculated).

Release 0.5.0 with 1,000 sites on Zen 5 cores took 93 s and 16 versions, in one run of 24 rounds on `default` 307.

## `natural`

At 743719be, with the manual's seeds 31 to 33, which chose nothing. The mean of the six tasks is .751, .764 and .634 at 12, 120 and 180 sites, against .754, .765 and .640 in 0.5.0.
`sepsis_next_12h` at 12 sites has .677 against .693, and was [.009 lower with other seeds](quality-after-the-fixes-of-0.5.0.md), so that is probably a cost of the added noise.
The acceptance benchmark was not run again: the last fixes change no first cycle.

## The reproductions

All 282 cases ran once at 6885fce2, before the last fixes, on an overloaded machine. They include the fixed bugs of 0.3.1. The controls did not run.

- 280 hold unchanged.
- `data/12`, case `midnight`, meets the new question about a changed result. A copy that answers it with `--changed-results replace` holds.
- `training/4`, case `early-censoring`, ran twice. The mean risk was 0.82 and 0.93 of the true one, and the limit is 0.83. So it **fails now and then**; the README lists that bias.

At fd3ad53e, the 110 cases of imports, serving and reviews ran again, and 29 of masking, training and operations. All hold, except the same `data/12`. The other 143 did not run on the final source.

## 1,000 sites, before the last fixes

At 6885fce2 with seed 9104, 250 privacy budgets, and 40 ms and 2% loss on what the sites send. The faults were power losses of the leader, of a replica while all disks were capped at 300 operations a second, of all replicas, of 100 sites, and of all replicas with all sites, a one-way partition and a pause.
The record has 63 versions and 63,805 updates. One round was refused, after all sites had lost power. The audit passed. No site withheld a task, and the only later cycle was the requested one.

- **A correct site with a budget was flagged as faulty**, in one of its updates. The limit of its gradient ignored the budget's noise, which is fixed.
- The judge's rule on the heads' quorums failed 567 times, because the record lacked the registrations of the sites without a budget: a first start had failed for a missing package, and its records were deleted with it. So this run does not check that rule. No other rule of P1 to P6 failed.
- Two rare heads ended `stale`, as the README describes: one after a site with a budget had missed two finishing rounds, and one for the budgets' noise in its mean.

## 1,000 sites, after the last fixes

A model that had written none of the product ran it at 94409276, with seed 77213 and 10 machines of 100 sites. Two small fixes came later: a revision's backoff, and [the probes of an idle replica](idle-replica-never-probed.md).
The leader lost power three times, and so did all replicas at once, one of those times with all sites. Other power losses hit a replica with a capped disk, a partitioned one, and 400 sites. There were two partitions and two pauses.

**The judge found no violation of any rule** in 41 versions, 39,481 updates and 121,079 reads. Six heads fell below their quorum, and were stale and unchanged. One round was refused, because a partition cut off two key holders. The longest time between commits was 51 s.
The audit and ten sites' audits passed. No site was flagged, suspended or withheld a task, and no cycle started without a cause.

- One [calibration alert was false](false-calibration-alert.md).
- Six of the 18 heads ended `stale` for the budgets' noise in their mean, against one in the first run. Whether they were miscalibrated was not measured.
- The run had no empty, old or corrupt disk, no second copy of a site, and no decision on a challenger. The audit recomputed only the last three versions, which followed the faults.

## Installation and upgrade

A wheel and a git URL each installed into a new environment, and ran `mtfed demo --sites 8` without a violation. So did `make demo` in a fresh clone.
An independent test upgraded real federations of all six earlier releases, those of 0.5.0 in each phase of a cycle. It found four bugs, all from 0.5.0: [a pending migration](pending-migration-of-an-earlier-release.md) and false marks after `exclude-absent` are fixed, and the README lists the other two.
