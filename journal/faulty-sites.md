# What one faulty site costs

**The first design, which clipped each site at the coordinator, is replaced** by the one [under masks](#under-masks). [A range proof](correct-sites-named-as-faulty.md) has since replaced that design's samples.

**Problem.** One site that scales its delta by 1,000, or overstates its counts, should cost no task more than 0.01. The
starting rules were to clip a delta to 3 times the median norm, and to cap a count at 10 times the task's median. In the
prototype they undid a delta scaled by 100. We assumed that they sufficed, and measured late. They did not.

Default cohort, seed 0, 60 sites, round 40, one run each. The faulty site labels the rare task.

| Fault | Rules | Mean | Rare task |
|---|---|---|---|
| None | Starting (`270a86a`) | 0.809 | 0.836 |
| The largest site scales its delta | Starting | 0.797 | 0.793 |
| The smallest site overstates its counts | Starting | 0.804 | 0.816 |
| The smallest site does both | Starting | 0.784 | 0.786 |
| None | New | 0.809 | 0.839 |
| The largest site scales its delta | New | 0.809 | 0.836 |
| The smallest site overstates its counts | New | 0.808 | 0.831 |

**Deltas.** Clipping to 3 times the median triples the site's weight in every round. Honest norms are close together,
because local Adam normalizes its steps. So an outlier is now scaled to the median, which recovers nearly the honest delta.
Dropping the update would also lose the data of what may be the task's largest site. A site that scales by just under 3 is
still not caught.

**Counts.** With 7 sites, 10 times the median is about half of the task's weight, for a site with a few dozen labels. A site
with the share `k / n` adds variance in proportion to `k² / n`, relative to the honest estimate's, so the cap factor `k` now
follows `√n`, between 3 and 10. Below 5 sites the median says too little, and the factor stays 10. The cost for honest large
sites was not measurable (first and fifth rows). On the held-out cohort at 240 sites, over three seeds, overstated counts still cost the
rare task 0.015, so this run was optimistic. Counts alone cannot tell that site from an honest large one.

A task's only site defines its median. That median is therefore capped against all counts, or one site could take the encoder
through the task weight.

**Overflow.** Refusing non-finite values is not enough: two values of 3 × 10³⁸ are finite, and their sum would get the round
refused. With two sites, the usual median lies between them and clips nothing. So validation bounds every norm at 10⁹, and every
median is the lower one.

## Under masks

The rules above compared the sites' norms, which a masked sum hides. The target stayed: garbage, or a delta scaled by 1,000,
costs no task more than 0.01, names the site, and stops at most 2 rounds.

| Design | Commit | Rule |
|---|---|---|
| Inspection | `f1a0cb1` | After an implausible sum, the key holders open 16 rotated coordinates of each encoder delta, chosen by the update's digest, and two coarse sums of each task. A site far above the others is suspended |
| Own bound | `69d279f`, on top of it | The site scales down a result that is out of range, and flags it. Its residues end with a linear checksum, which a replica verifies through the masks |
| Bisection | Not built | It needs 8 rounds at 240 sites (calculated), and each difference of sums exposes a group |

Default cohort at 24 sites, "small", one cycle, one run each, with each design switched off in turn. A cell has the worst task's score minus that without a fault, the
refused rounds, and whether the site was named. Runs that differ only by a harmless change move single tasks by about 0.005. The faulty site is the
median one of the rare task, with up to 12% of a task's labels. `tests/masking/faults.py` has the faults.

| Fault | Inspection alone | Own bound alone | Both |
|---|---|---|---|
| Deltas × 1,000 before encoding | -.004, 2, named | As both | -.006, 0, named |
| Encoder residues × 1,000, at 8 bits | **-.235**, 0, **not named** | As both | -.004, 0, named |
| The same at 16 bits, unmasked | Not run | As both | -.008, 0, named |
| Task residues × 1,000 | -.004, 0, **not named** | As both | Not scored, 0, named |
| Random encoder residues with a valid checksum | As both | **Every round refused** | -.004, 2, named; -.003 at 8 bits |
| Random task residues with a valid checksum | As both | Not run | -.004, 2, named |

"As both" means that the other design never acted. The own bound is the better one: it loses no round and keeps the site's data. Modulo 256, a
factor of 1,000 is one of -24, which leaves the sum plausible, so no inspection starts. But the own bound trusts the faulty site's
code, and without the inspection one site that evades it halts training. **Both stay.** A site that scales its residues *and* repairs the checksum
got the results of the first column, until [every round was screened](#screening).

**Inspecting every round** would catch that too. But random coordinates give more than a norm: they preserve the correlation of a
delta with a candidate's gradient. Over 30 rounds, 16 exact coordinates would restore much of the membership test that masks
remove (calculated, not measured). So samples were at first opened only after an implausible sum.

**Scaling down, or leaving out.** The largest site of the rare task has 83% and 91% of another task's labels in two cohorts. Its result is scaled by 1,000.

| Response | Worst task, seeds 0 and 1 |
|---|---|
| Leave the site out | -.285, -.341: that task misses its quorum |
| Scale each part to the median site's size | -.027, -.010 |
| Scale by the factor that the subject counts show, else each part to a low size (`ae0621a`) | -.030, -.009 |
| One factor for the parts that are out of range (`c319f4e`) | -.037, -.011 |
| One factor, also for parts that are nearer to it than to 1 (kept) | -.007, -.004, the worst of four faults each |

The last step mattered most. A converged regression's training delta is so small that 1,000 times it was still in range, and it damaged the
encoder. Seed 0 was used for these choices. The limits are absolute: a limit that follows the last sum lets a large faulty site raise it in every round.
Correct sites measured at most 1.5 step scales in the encoder, against a limit of 4.8, on `hospital` at 24 sites and on 120 natural sites.
A smaller factor than about 10 passes unnoticed.

**Not met.** Garbage has no data to keep. If it comes from that largest site, the task that it dominates is lost (-.31, -.36), and the rare task loses .02, as when
the site is absent. A key holder whose answer is wrong is named through [the third answer](thousand-sites.md#key-holders).

## Screening

Scaled residues with a repaired checksum kept the sum in range, and the next round's range adapted to them. The fault is now found from samples.

| Design | Result |
|---|---|
| Inspect at a cycle's start, and after the sum's RMS jumps by 1.5 | At 12 and 24 sites it named the site in every run. At 120 sites and 8 bits, a fault from round 6 on caused no such jump, **was not named and cost .085**. Correct sums jump by up to 1.7 |
| Suspend a site whose RMS is 8 times the others' | In resamplings of 120 correct sites' first round, over 1% suspended one, because a few blocks hold most of some deltas. The mean absolute value stayed below 0.95 of that limit. But one ordinary site among five with privacy budgets was suspended |
| Key holders project on a secret direction, which gives only a norm | Not built. One key holder and the coordinator would read 16 coordinates in every round |
| **Coarse samples in every training round** | Chosen |

The key holders round their shares to a step that the site states, which adds noise of about 5 times its residues. A factor of 24 still stands out. A round's 16 samples then carry about as much as
0.6 exact ones (calculated), so a cycle's coarse rounds together reveal about as much as its one exact round. A [later measurement](independent-fault-check.md#the-final-source-of-030) found less noise: 2.3 times with all three answers. That first round is exact because the expected RMS, which sets the step, can be far too high then.
The exposure benchmark does not read the samples. At 8 bits a finding is not certain: among 60 sites, a coarse round finds the smallest with a probability of .74 and the median with .86, and 16 exact samples
confirmed that with .97 and .996, and with .91 in the worst case tried (resampled). An unconfirmed finding costs a third refused round, so a follow-up now opens 64. The table below is from runs with 16.

A finding refuses the round, which is repeated at once with exact samples, and only a second finding suspends the site. A finding also needs a delta that is too large for the training
settings. Divided by the learning rate, the step count and the roots of the noise and of the site's smallness, correct deltas measured 0.7 to 8.7 on five cohorts, two of them also with "40m"; the limit is 13.
The same estimate is now the site's own bound. That had ignored the encoder's noise, and reported a correct site of `hospital` as faulty in 3 of 19 rounds.

One cycle with "small", one run each. A cell has the worst task's score minus that without a fault. Every faulty site was named, after two refused rounds.

| Cohort | Residues × 1,000 | Faulty site | Worst task | That site absent throughout |
|---|---|---|---|---|
| Default, 24 sites, 8 bits | Encoder, from round 1 | Median | -.009 | -.010 |
| | Encoder or tasks, from round 6 | Median | **-.019** | |
| `hospital`, 24 sites | Encoder, from round 1 | Median | **-.035** | -.023 |
| 12 natural sites | Encoder, from round 6 | Smallest | -.004 | |
| 120 natural sites, 8 bits | Encoder, from round 6 | Median | -.007 | |
| | The same, found in round 10 | Smallest | **-.012** | |

Without a fault, no round was refused on these cohorts, or on 180 sites of ten subjects. At 240 sites the samples add 42 kB to an answer and 0.02 s of CPU time after the seal.

**The target of .01 is missed where a task needs the suspended site's data.** Except in the last row, no faulty update was committed, so the loss is that of the absence, plus the noise of another run.
Keeping a site's task segments when only its encoder is faulty would probably recover part of it, and was not built.

## Exact samples of only the suspects

An independent check read a small site's only positive from a follow-up's 64 exact samples, with an AUROC of up to .92. A follow-up now names its suspects, and every other site's samples stay coarse.
A suspect is confirmed against its expected size, since the others give no reference. Scaled residues at 8 bits, on `default` and `hospital` with 24 sites and on 12 and 120 natural sites:

| Rule | Result |
|---|---|
| The suspects are the sites that the last round found | Two tests failed: a fault can overflow the sum while its coarse samples stay in range |
| After such an overflow, also the two sites with the largest samples. A limit of 0.25 steps | 12 of 17 runs named the site. The wider range after an overflow took the faulty samples to 0.2 steps |
| **The same, with a limit of 0.1 steps** | 14 of 15 runs named it after two refused rounds |

The former rule named it in 9 of 9 such runs. The miss is a site with a fifth of the weight, whose wrapped residues are just at the largest size of a correct delta, a condition that both rules have.

A cycle's first round still opens 16 exact samples of every site. With a step from the site's own residues, the noise would raise correct samples 2.2 times, which leaves no margin between a
correct site, at up to 2.5 times the others, and a factor of 24 (calculated, not built).
