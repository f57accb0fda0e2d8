# Keeping one subject out of an update

**Partly replaced** by [secure-aggregation](secure-aggregation.md): in a masked round, the minimum per class applies by default to the sum over the sites. The rules here hold in the other rounds.
[white-noise](white-noise.md) replaces the noise in the encoder's errors.

## Problem

The subject minimum counted subjects, but one positive, one outlier or one rare code was most of a delta. With no
protection, `benchmarks.exposure` puts a site's only positive in the top 1% of 10,000 candidates in 20 of 20 trials.

## Decision

A minimum for each class, clipped errors, frozen rare codes, and a limited correction for selection. All error changes are
made to the targets, so the encoder, both heads and `squared_error` need no code of their own. `docs/privacy.md` at ec048c8 has the
final figures. Every figure here is from one seed.

**Two targets are missed.** A positive still ranks in the top 1% more often than when it is left out, also at a site with
1,000 subjects and 60 positives. A sum of k records in a space of d dimensions correlates with each by about √(d/k)
standard deviations, and the input layer has 1,392 inputs, so we expect no bound on shares to fix that. Noise did. And on
`hospital` the exclusions cost .006 on the mean and up to .031, because half of the sepsis positives are at excluded sites.

## Clipping

Top-1% rate of a regression outlier at 72 subjects, by the encoder's delta:

| Design | Rate |
|---|---|
| None | 100% |
| Share of the squared errors at most 2/11 (12 trials) | 100% |
| Share at most 1/11, and the 11 largest errors made equal (20 trials, another cohort seed) | 20% |

We had guessed that a bounded share would do. Clipping a binary task lowered its predicted risk by up to 2 points on
`hospital`, so the clipped amount is now spread over all rows.

## Rare codes

`hospital` with 24 sites, round 14. Hiding was measured before the heads moved to the training encoder, so each design is
a difference to its own run without it.

| Design | `length_of_stay` R² | `peak_lactate` R² | `kidney_injury` AUROC |
|---|---|---|---|
| Hide codes of under 3 subjects (9da0aa6) | -.014 | -.006 | -.004 |
| Hide under 11 | -.050 | -.038 | -.025 |
| **Read them, but freeze their weights, under 3** | +.002 | -.006 | +.002 |
| Freeze under 11 | +.001 | -.028 | -.014 |

## Selection bias

A site that passes the minimum has more positives than its patients' risks imply. The correction is the gradient of a
truncated binomial likelihood, with a limit on the ratio. Predicted over observed risk:

| Limit | `hospital`, 240 sites: `sepsis` | `mortality` | `septic_shock` | PhysioNet 2019, 24 sites, minimum 5: `sepsis_next_12h` |
|---|---|---|---|---|
| No minimum | 0.96 | 0.98 | 0.95 | 0.98 |
| 1 (no correction) | 1.05 | 1.01 | 1.04 | 1.16 |
| **1.2** | 0.97 | 0.98 | 0.95 | 0.96 |
| 2 | 0.88 | 0.94 | 0.92 | 0.71 |

The limit was chosen on these runs. A task whose only sites passed by a rare chance stays overpredicted.

## Keeping small sites in

No site of PhysioNet 2019 in 24 sites has 11 positives of `sepsis_next_12h` (median 5).

| Design | AUROC | Predicted over observed |
|---|---|---|
| No minimum | .715 | 0.98 |
| **Minimum 11** | Not trained | |
| Minimum 5 | .721 | See above |
| Decoys: a site makes random negatives positive until it has 11, and removes the bias from the targets | .746 | 1.01 |

Decoys were tried as a transform of the labels, in a script that is not committed. They train best, but the minimum would
then count false positives, and each decoy is a real subject who stands out as a positive does. Their exposure was not
measured. They are the first design to revisit. A site with a privacy budget also stays in, since it has no class minimum.

## Sampling

Doubling the batches until each class has 11 subjects conditions the sample on its labels. Adding 11 random subjects of a
class, and dividing each draw by its expected count, is unbiased and needs no loop.

## Independent check

An independent check repeated the benchmark with "small" on two new cohorts of 12 sites: `hospital-holdout`
with seed 41 (10,000 candidates) and `sparse` with seed 42 (5,000). **The published figures hold, and so does the miss.**
Each cell is the top-1% rate in training / left out after 10 rounds, for the delta statistic with the largest difference.
The default has 40 trials, and the other policies 20.

| Case | `hospital-holdout`, default | `sparse`, default | `sparse`, off | `sparse`, ε = 3 |
|---|---|---|---|---|
| `one_positive` | Not run | No update | 100% / 0% | 0% / 0% |
| `regression_outlier` | 15% / 0% | 32% / 0% | 100% / 0% | 5% / 0% |
| `hourly_rows` | 5% / 0% | 15% / 0% | 65% / 0% | 5% / 0% |
| `unique_code` | 20% / 0% | 22% / 0% | 25% / 0% | 10% / 0% |
| `eleven_positives` | 20% / 0% | 32% / 0% | 40% / 0% | 5% / 0% |
| Its membership AUROC: positives, negatives | .91, .61 | .91, .59 | .90, .59 | .58, .53 |
| AUROC of the unique code's presence | .50 | .50 | 1.00 | .54 |

The remaining figures are from `hospital-holdout`, mostly by scripts that are not committed.

**The benchmark had missed a leak in the metadata.** `correlations` gave every row the same weight. From one update's 12
correlations, a subject with 300 rows ranked in the top 1% in 35 of 40 trials (median rank 1), and in none when left out.
With `compute_row_weights` in `correlate_heads`, it did in none. That change's effect on accuracy was not measured. The
benchmark now has this statistic.

| Question | Result |
|---|---|
| Is the control right? | Yes. The two sites differ in one subject, and have the same subject and class counts. Random non-members in place of the members give a membership AUROC of .49 to .50. |
| Do 1,000 rounds add to 12? | No. In 2 trials of each of 4 cases, no membership AUROC rose by over .005. The rank by the encoder improved in 2 trials, at best from 463 to 166, and worsened in 6. |
| Is a simple observer stronger? | Not clearly. Matching each candidate's own gradient has an AUROC of .78 against .93 (10 trials). Standardizing each candidate's score over other sites has .93 against .92 (30 trials). |
| Are diagnoses recovered? | Partly. Taking as many of the largest diagnosis weights as the target has diagnoses finds 35 of 49 for an only positive without a minimum (3 left out), and 34 of 153 for one of 11 positives under the default (10 left out). |

Limits of the method: the sites have one task and no validation rows, the model is constant after round 8, and the 300
rows are copies. The binary cases share their targets, so the table's rows are not independent. Choosing the statistic
with the largest difference turns noise into about 5% / 0%.

### Differential privacy

| Claim | Check |
|---|---|
| Sensitivity 1 | 120 removals of a subject from a 6-task site with 300 subjects and 1,126 rows, with random loss weights and parameters scaled by 1e-6 to 1e12, changed the sums by at most 1.00006. |
| The accounting | The exact δ of the Gaussian mechanism at the total cost is 1.8e-7 to 2.2e-7 for ε = 1, 3 and 8, under the stated 1e-6. |
| Fresh noise | Two releases of 100,000 equal values have a correlation of .0005, and 0.998 of the stated standard deviation. |
| A durable ledger | By reading: the file and its directory are flushed under a lock before a noisy value is returned. |
| No other release | By reading, three exceptions, now in docs/privacy.md. A task without a training subject is not registered. Error codes are exact tests against the coordinator's schema. Thresholds over all subjects decide whether untimed and placeholder-dated events are ignored, so one subject can change others' features. |

## Exposure from sums

`benchmarks.exposure` now sees only sums, and real absences. For each sum it correlates the term that a candidate would add with the
absent round's sum, after regressing out nearby rounds and a reference population's prediction. The observer is given the updates of the other absent
probes, and no other site is absent. The targets within a cycle were .65 / .80 for an only positive and .67 / .80 for the rare task, after one / ten
absences. **The rare task misses both, and at 24 sites the only positive misses the second.** The last section has the current figures.

We had expected the heads to leak most. With their noise, each head sum gives about .60. The leak is the encoder's `gated_projection`: its
delta is the sum of error × 448 gate activations along the task's training head, which separates the tasks, and two epochs leave almost no
sampling noise. Whitened, it alone gives .88 after repeated absences. Combining all sums adds up to .12 to the best one.

Each row is one run on `hospital` with 24 sites, with 124 / 90 targets, late single absences, and emulated masks. The rare task has 214 positives.

| Design | Rare task, combined | Encoder alone | Mean score | Rare task's AUROC |
|---|---|---|---|---|
| No noise in the encoder | .82 / .92 | .73 / .87 | .803 | .841 |
| Half of a task's weight at 400 events, not 100 | .74 / .87 | .71 / .82 | .805 | .839 |
| At 2,000 events | .59 / .69 | .57 / .58 | .786 | .713 |
| Constant noise in the errors, of 300 events per task (afb9ccb) | .79 / .88 | .70 / .77 | .803 | .836 |
| Of 1,000 | .72 / .82 | .64 / .69 | .798 | .825 |
| Of 3,000 | .65 / .76 | .61 / .68 | .787 | .778 |
| Noise that grows as the rate falls, 200 events at half the rate | .76 / .87 | .64 / .77 | .804 | .840 |
| **600**, the setting's strength 1, here without its limit of 5 times that | .70 / .82 | .63 / .71 | .801 | .837 |
| 2,000 | .63 / .78 | .60 / .67 | .786 | .817 |

Growing noise leaves the early rounds open: at 240 sites, a single absence in rounds 6 to 12 gave .82 combined and .70 from the encoder. It cost
those sites nothing (mean AUROC .846 at round 16, against .843 without it), but 120 natural sites lost .008 and .010 on two sepsis tasks. The versions'
outputs alone give about .64, so no noise in late sums reaches .67 for the combination. Without the noise, 240 sites were not measured.

Two further leaks were closed:

| Leak | Before | Change | After |
|---|---|---|---|
| A regression outlier of 10 standard deviations, which masked rounds did not clip outside the head's terms | .94 / .99 (6 targets) | Errors are limited to 2.5 RMS errors in the training head, the encoder and the squared error | .61 / .68, control .66 / .68 (16 targets, 240 sites with encoder noise). By default at 24 sites, .80 / .65, control .74 / .71 (8 targets) |
| The only positive of 12 validation subjects, given the exact report of each missed round | .74 / .78 (48 targets, 240 sites) | The noise of `prediction_sum` is 0.75, not 0.25, and that of `loss_sum` 4, not 1 | .68 / .61 as the mean of three cycles (24 targets, 24 sites) |

In a simulation of one report, more noise in `loss_sum` alone changed nothing (.65 to .64), and in both sums gave .61.

## The cost of the encoder's noise

It was tuned on synthetic cohorts, and real data paid for it. Cells are the mean and the worst task's gap to the pooled model, ×1,000, on 12 natural
sites at round 14, for two or three seeds. The target is -20.

| Noise | Gaps |
|---|---|
| None | -8/-14, -10/-19, -9/-15 |
| 600 events, at most 3 times the task's | -18/-37, -24/-43 |
| 200 events, at most the task's | -20/-37, -12/-25, -15/-22 |
| 600 events, only below a fifth of the peak rate; below a ninth | -14/-21, -11/-22, -12/-20; -12/-19, -11/-18, -17/-25 |

With the noise, the rare task's exposure at 240 sites still missed its target. So it became the setting `training.encoder_noise`, at first off.
It is on by default since the independent check found .91 to .95 without it, and since it proved to regularize: at 120 natural sites the mean went from
about -15 to -13, and one holdout cohort of two reached the target. 180 sites of ten subjects went from -43 to -62, and 12 sites lost their target.

## An independent check of the sums

A model that wrote neither the product nor the observer repeated the benchmark on a new cohort (`hospital`, 24 sites, seed 7, "small", one run of
18 rounds), after tasks with few events got a lower encoder weight. **That observer reached at most the published figures, but a better one adds .09 to .19, and
without the encoder's noise all four targets are missed.** Cells are the combined AUROC after one / seven absences, with 24 / 24 and 137 / 73 targets.

| Observer | Only positive | Rare task |
|---|---|---|
| Published before, on another cohort (three cycles; 240 sites with encoder noise) | .66 / .83 (.71 / .94; .56 / .67) | .78 / .94 (.86 / .96; .82 / .87) |
| The same observer here | .65 / .82 | .78 / .86 |
| **With `_whiten_factors`**, now in the benchmark | .84 / .94 | .91 / .95 |
| The same, with `training.encoder_noise = 1` | .70 / .75 | .76 / .81 |

The old filter projected a matrix's sum on the task's own gradient, which lets the other tasks through. The new one whitens that axis with the covariance of
the round's committed sum. It also has a lower ridge on the input axis, and undoes the optimizer's rates for rare codes. The three were not measured separately.

The next rows are from a script that is not committed. It had a second output ridge, and its folds hold out whole sites.

| Statistics | Only positive | Rare task |
|---|---|---|
| All | .83 / .94 | .91 / .95 |
| Control: non-members as targets, mean of 5 draws | .50 / .52 | .50 / .49 |
| Without `gated_projection`, old filters only | .64 / .73 | .66 / .70 |
| **Without `gated_projection`** | .78 / .85 | .83 / .92 |
| Only `gated_projection` | .72 / .92 | .88 / .92 |
| Only `input_weight` | .76 / .83 | .78 / .89 |
| Only `gated_expansion` | .54 / .74 | .77 / .82 |
| Without the encoder's sum | .67 / .67 | .59 / .62 |
| Without any use of absences | .67 / .65 | .85 / .75 |

So protecting `gated_projection` alone would satisfy the old observer and not the new one: every matrix of the encoder needs protection. Hiding absences is not
enough either. The last row reads only committed sums and versions. A version carries the encoder's quantized sum, so a member can probably do the same, which was not measured.

Two faults of the method were found:

- The statistics that need no absence read sums that included the absent probes' updates. With the new filter that gave a false .998 for the only positive. They now read `committed_sums`.
- The rare task's non-members are drawn after the common task's, so 0.1% of them are positives of the common task, against 5.7% of the targets. Leaving those subjects out
  changes the row "All" by at most .001, so the draw is unchanged.

Three cycles and 240 sites were not measured with the new filter.

## The manual's runs

As of `e5f7c64`. The next section replaces the column "Default". Added one-task sites miss one round of each cycle, or every second round up to ten times. A cell has the observer's best statistic, or a combination of all.

| Subject | Target | Default | `training.encoder_noise = 0` | Control: non-members, without that noise |
|---|---|---|---|---|
| The only positive among 72 subjects | .65 / .80 | **.74** / .75 | .84 / .94 | .60 / .68 |
| A positive of a task at 7 sites | .67 / .80 | **.76 / .81** | .91 / .95 | .53 / .56 |
| The same, from the versions' outputs alone | | .61 / .55 | .61 / .56 | |
| The only positive among 12 validation subjects | | .52 / .68 | .56 / .66 | .50 / .49 |

The figures are from `python -m benchmarks.exposure COHORT --cycle-count 1`, with and without `--encoder-noise 0`, on
`mtfed data synthesize --variant hospital --sites 24 --seed 7` with "small". Its cycle has room for 7 absences, and further cycles
add to the exposure. The standard error is about .05 in the first and fourth row, and .02 in the second.

Against `minimum_subject_count = 0`, the default protection costs 240 sites .002 of the mean AUROC at round 10, and nothing at round 16.
The task with 50 positives loses .020 and .012, and no other over .007 (`python -m benchmarks.exposure.cost COHORT off default
--seed 1 --round-count 16`, one paired seed).

## An independent check of the white noise

A model that wrote neither the noise nor the observer ran `python -m benchmarks.exposure COHORT --process-count 3` at `50ae22d`, on a new cohort
(`mtfed data synthesize --variant hospital --sites 24 --seed 11`, "small"). It is one run, with cycles of 18, 17 and 17 rounds, which have room for 6 or 7 absences.
**The sums meet both targets for repeated absences and miss both for one. A filter that is matched to the noise adds at most .03. The exact samples leak as much as the sums.**

Cells are the best statistic after one / repeated absences. The only positive has 24 / 24 targets and a standard error of about .05, and the rare task 121 / 99 and .02.

| Subject and observer | Cycle 1 | Cycle 2 | Cycle 3 | All three |
|---|---|---|---|---|
| Only positive, the earlier observer | .69 / .68 | .66 / .70 | .67 / .67 | .67 / .79 |
| **With `_match_noise`** | .69 / .69 | .66 / .69 | .67 / .68 | .67 / .81 |
| Control | .60 / .63 | .62 / .58 | .56 / .57 | .61 / .56 |
| Rare task, the earlier observer | .76 / .73 | .75 / .70 | .72 / .74 | .82 / .80 |
| **With `_match_noise`** | .78 / .75 | .75 / .73 | .74 / .77 | .84 / .83 |
| Control | .56 / .59 | .58 / .60 | .56 / .59 | .58 / .60 |
| Only validation positive | .56 / .59 | .66 / .53 | .66 / .50 | .67 / .66 |
| Control | .56 / .55 | .49 / .52 | .52 / .53 | .45 / .54 |

The validation rows are upper bounds: that observer gets the site's own report, without the other sites' shares of the noise. The regression outlier has 8 targets, and
cannot be told from its control (up to .81 against .79).

`_match_noise` undoes the local optimizer's preconditioner, whitens the longest axis with the reference's covariance plus a ridge for the noise, and the other axis with the
committed sum's. It does not replace `_whiten_factors`. The next rows are the combination of the rare task's statistics, from a script that is not committed.

| Statistics | Cycle 1 | All three |
|---|---|---|
| All | .78 / .75 | .84 / .83 |
| Control, mean of 3 draws | .51 / .51 | .48 / .50 |
| Without `_whiten_factors` | .76 / .71 | .82 / .81 |
| More weight on early rounds; on late rounds | .77 / .75; .76 / .73 | .84 / .82; .84 / .82 |
| A statistic for each 7 rounds of a cycle | .77 / .75 | .84 / .82 |
| Without the encoder's sum | .62 / .57 | .63 / .62 |
| Only the committed encoder sums and the versions, which a member has up to quantization | .74 / .64 | .79 / .62 |

So the miss after one absence is hardly due to the absence. Those sites are present in almost every round, and the mean of their rounds averages the noise.

### The samples

We had assumed that 16 rotated coordinates give an update's norm and little else. But a small site's update is mostly its only positive's gradient, and its share of the noise is small.
`sample_observer.py` trains a noise-free shadow site for each candidate, and correlates the same coordinates. It has 48 targets and 150 non-members, and every control is .47 to .52.
It emulates the inspection on retrained updates, scales each tensor by the RMS of the round's sum, and takes the updates' mean and covariance from the probes.

| Cycle, round | 1, 1 | 1, 5 | 1, 10 | 1, 15 | 2, 1 | 2, 6 | 2, 15 | 3, 1 |
|---|---|---|---|---|---|---|---|---|
| 16 exact coordinates, which only a cycle's first round opens | **.66** | .77 | .66 | .60 | **.65** | .63 | .59 | **.64** |
| 64 exact ones, as in a follow-up | .80 | .92 | .80 | .70 | .80 | .76 | .69 | .77 |

The noise of coarse samples is 6 to 13 times these probes' residues. Calculated from that and the first row, a cycle's coarse samples give about .58, and .61 with all three answers, which halve the
noise's variance. If they are independent, the sums, the first round and the coarse samples together give about .75 after one absence. The rare task's sites and the tasks' samples were not measured.

**A follow-up exposed the small sites because another site was faulty.** [faulty-sites](faulty-sites.md#exact-samples-of-only-the-suspects) has the first of two remedies. A follow-up could open exact samples only of the suspects, but it then needs another reference than
the other sites' samples, and an overflow names no suspect. Or a site could take the step of exact samples from the size of its own residues, which keeps the norm and hides the direction, but narrows the margin of detection at 8 bits.

## After the fixes of 0.4.0

The local step, the heads' sums and the division of the noise have changed, and the samples are gone. One cycle on `hospital`, 24 sites, seed 11, one run of each release. A cell has one / seven absences.

| Subject | 0.3.1 | 0.4.0 | Control, 0.4.0 |
|---|---|---|---|
| The only positive among 72 subjects | .71 / .72 | .62 / .67 | .59 / .62 |
| The same, from the samples of round 1, and of a suspect | .66, .80 | No samples | |
| A positive of a task at 7 sites | .78 / .75 | .79 / .75 | .56 / .60 |
| A regression outlier, 8 targets | .72 / .75 | .73 / .72 | .72 / .70 |
| The only positive among 12 validation subjects | .55 / .49 | .66 / .57 | .50 / .53 |

The rare task is unchanged, and still misses .67. No single sum exposes it: the best has .69, and their combination .79. The rows with 24 targets have a standard error of about .05, so neither the fall of the first nor the rise of the
last is established. Earlier runs gave .66 for the last. No new protection was tried. `tests/learning/test_exposure.py` is the expected failure.

## Releases 0.4.2 and 0.4.3

The same cohort and command, one run each. The second has [the wider noise of some sums](sums-beyond-their-noise.md) and the decay of the input layer. The observer does not read the cross-validation sums.

| Subject | 0.4.2 | 0.4.3 | Control, 0.4.3 |
|---|---|---|---|
| The only positive among 72 subjects | .67 / .77 | .62 / .77 | .57 / .58 |
| A positive of a task at 7 sites | .75 / .75 | .70 / .71 | .57 / .57 |
| A regression outlier, 8 targets | .70 / .73 | .72 / .83 | .63 / .72 |
| The only positive among 12 validation subjects | .56 / .53 | .64 / .61 | .45 / .53 |

The rare task still misses .67. One run does not establish its fall, nor do 8 targets the outlier's rise.

## A bound on a subject in the encoder's delta

The heads' sums clip each subject's term. The local steps clipped only its weight and its errors. The test replaces the features of one
subject of a site with 500, at round 9 on `hospital`, without noise or dropout. A cell is the change of the delta over its norm, as the
median of 12 sites.

| New features | Positive, before | After | Negative, before | After |
|---|---|---|---|---|
| Those of another subject | .23 | .23 | .01 | .01 |
| Its own codes, with every value at ±5 | .23 | .15 | .04 | .02 |
| Every code that 3 other subjects have, at ±5 | .21 | .15 | **.91** | .42 |
| Every code that the site has, at ±5 | .51 | .49 | **1.00** | .63 |

A row beyond 1.5 times the 80th percentile of the subjects' norms now has a weight that falls with its squared norm, and stays out of
the preconditioner and the noise. The largest norm among 5,000 ordinary rows is 1.6 medians, so this seldom applies. Subjects are also drawn
systematically, so that none gets more draws than its weight implies, rounded up.

**That bounds a subject's own term, and not the delta's sensitivity.** The last row shows why: the subject lifts codes from two
carriers to three, and so unfreezes the terms of others. At 72 subjects that row's negative went from .92 to 2.0. Each later step, the
divisor of the steps and the preconditioner also depend on the subject. A bound on all that needs clipping and noise in every step, with a public
preconditioner, which is what a privacy budget does at a cost of .13 or more in AUROC. Clipping each row's exact gradient was not built:
it would not remove these effects, and the fused block of "40m" and custom encoders do not give its norm.

## Challengers and the held-out sums

The observer now reads the finishing sums, the comparison and the votes. Those sums have few values, so the regression on nearby rounds
would remove everything. It gets the site's own part with the others' noise, and takes the likelihood ratio over all those rounds.

Each row is one run of two cycles on `hospital` (24 sites, seed 11), with 121 / 99 targets of the rare task after one / seven absences. More seeds were
planned, but a run took 40 minutes.

| Code | Cycle 1 | Cycle 2 | Both | Rare task's test AUROC |
|---|---|---|---|---|
| 0.4.3, whose cross-validation sums the observer does not read | .74 / .76 | .64 / .62 | .73 / .75 | |
| Challengers, definition version 3 | .81 / .77 | .78 / .79 | .85 / .84 | |
| The same, without the finishing sums, the votes and the linear path | .80 / .76 | .76 / .78 | .84 / .82 | |
| **Definition version 4, with the bound above** | .84 / .73 | .81 / .81 | .87 / .83 | .862 |
| The same, with `HALF_WEIGHT_EVENT_COUNT` 400 and three times the noise in a restart | .79 / .76 | .74 / .69 | .82 / .79 | .852 |

- **Exposure is worse than in 0.4.3, and the cause is not the new sums**, as had been feared. A challenger starts from the initial weights at the full rate,
  and so with the first cycle's noise. 0.4.3 continued at a quarter of the rate, with four times the noise. Both runs of version 4 discarded their challenger.
- The first cycle is .04 worse in the mean of both columns. Earlier runs of 0.4 span .70 to .79, so that is likely but not established.
- The finishing sums do expose a small site's only positive: .54 to .68 alone, for training and for validation subjects, as an upper bound. With
  24 targets, the only positive has .68 / .84 against .68 / .66 in 0.4.3, and the validation positive .66 / .68 against .63 / .60.
- The attempted fix removes about 40% of the difference for .010 of the rare task's AUROC, and was not adopted. On 12 natural sites the present noise already
  costs .010, so three times as much would probably keep small federations from ever promoting a challenger. That was not measured.
- A model that is trained again to the same quality has to read the same subjects again. What remains to try is to restart less often: only when
  most subjects are new, or a migration or a correction needs it. [distilled-restarts](distilled-restarts.md) and [persistent-noise](persistent-noise.md) took other ways.
