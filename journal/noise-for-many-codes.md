# More noise for many codes

**Problem.** One cycle exposed a rare task's positives with an AUROC of .81, against .73 in release 0.4.3. [Persistent noise](persistent-noise.md) cost too much, and the cause was unknown.

**Method.** Every figure is measured, with "small" on `hospital` at 24 sites. Exposure is the combined AUROC of `benchmarks.exposure` for the rare task's positives, about 250, over both kinds of absence. To make a run take 4 minutes,
the small probe sites and the held-out sums were omitted, and the input layer's filters were mostly computed three times in a cycle. That raises the figures of both releases by .02 to .05. One run has a standard error of .015.
The runs of a column have the same cohort, targets, absences and number of training rounds (within one), and the same filters, except those of sums that 0.4.3 lacks. The scripts are not committed.

## The regression is real, and has three causes

Over three paired runs, the exposure was .056 above that of 0.4.3, with a standard error of .010. Each row below changes one thing, on cohort 11 with seed 0. Differences under .02 are not established.

| Code | Exposure | From the expansion alone | Mean score | Rare task's AUROC |
|---|---|---|---|---|
| Release 0.4.3 | .763 | .67 | .8009 | .833 |
| That, without its [decay of the input layer](strong-outcome-memorized.md) | .792 | .69 | .8086 | .869 |
| b20ce847 with definition version 3, without the path's sums | .789 | .69 | .8077 | .856 |
| With the [series basis](series-curves.md) and its rates | .818 | .70 | .8076 | .855 |
| And with the sums of the linear path and its residual: b20ce847 | .830 | .70 | .8076 | .855 |

So the removed decay accounts for about .03, the basis for .03 and the path for .01. Each had improved the model: the decay had cost the rare task .037. The encoder's three matrices each give .70 to .73 alone, and all other sums together .67.
The observer gains from every input, and the noise is a fixed total that is spread over them.

## Options

A cell has cohort 11 with seeds 0 and 1, and cohort 12. These runs also chose among the rows. Scores are differences to the first row, ×1,000.

| Change | Exposure | Mean score | Rare task | With half of its labels, on cohort 13 |
|---|---|---|---|---|
| None | .830, .832, .811 | | | |
| Release 0.4.3 | .763, .774, .766 | -7, -7, -9 | -22, -28, -19 | |
| The rare task's weight × 0.3; × 0.1 | .782; .743 | -2; -9 | -33; -129 | |
| The input layer's step × 0.37 | .816 | +1 | +1 | |
| Its initial weights × 0.37 | .808 | -1 | +5 | |
| Both, as in definition version 2 | .769, .772 | -3, -3 | +7, +8 | |
| Initial weights × 0.15, and the step × 0.6 | .757, .787 | -5, -3 | +4, +7 | |
| The rare task's noise variance × 10; × 30 with seed 1 | .787; .775 | 0; -1 | 0; -5 | |
| Every task's × 5, and × 5.8 in the last column | .770, not run, .762 | -1, not run, -3 | +2, not run, -4 | +1 |
| × `1 + 8 / (1 + (E / 600)²)` for `E` events | .768, .760, .744 | -2, -23, -2 | -3, 0, -7 | 0 |
| × `1 + 24 / (1 + (E / 162)²)` | .733, not run, .747 | -2, not run, -3 | -4, not run, -9 | -7 |
| That, and the initial weights × 0.37, on cohort 12 | .715 | -7 | -13 | -33 |
| **× `1 + 12 / (1 + (E / 162)²)`** | .753, .752, .746 | -1, -1, -2 | -1, 0, -6 | -5 |

- A smaller input layer helps the rare task, and harms the nonlinear ones: `peak_lactate` lost .02 of R², and a product of two codes among 205 fell from a skill of .39 to .22.
- Noise for all tasks is cheap at 24 sites, where most have under 600 events. At 240 sites with "40m" it cost `length_of_stay` .004 to .027 and one or two rounds, in one run.
- The -23 is a task with 50 events that ended `no_evidence`. It did so in no other run.
- **A wrong guess** in [persistent-noise](persistent-noise.md) was that fresh noise cannot help, because a mean over the rounds removes it. Three times as much was too little for one run to show. The noise does cover the input layer and the projection, but hardly the expansion.

**Decision.** The last row. Its 162 is the event count at which a task has half its weight, and its 12 is `(codes - 40) / 16`, for up to 288 primary codes. Release 0.4.3's decay also started at 40 codes. The slope was fitted at 232 codes only.
PhysioNet 2019 has 38 codes, so its training is bit-identical, and 2012 has 41, so its variance rises by at most 6% (calculated). No real data with many codes was available. On six configurations of `benchmarks.acceptance` with 149 to 378 codes, no head's skill moved by over .003.

## Three new cohorts

| Cohort and seed | Exposure: 0.4.3, without the added noise, with it | Rare task's AUROC | Mean score |
|---|---|---|---|
| 22 | .756, .787, **.762** | .826, .852, **.851** | .7970, .8076, **.8061** |
| 24 | .771, .833, **.774** | .826, .862, **.861** | .7988, .8059, **.8049** |
| 25 | .781, .853, **.765** | .843, .853, **.849** | .8035, .8125, **.8116** |

The paired difference to 0.4.3 is -.002, with a standard error of .010. The whole benchmark, on cohort 11 with seed 0, gives .73 / .68 after one / repeated absences, against .72 / .74. Over two cycles it gives .75 / .76, against .72 / .75.

## What remains

- **The finishing sums.** Given a small site's own part of them, the observer detects its only positive with .75 / .77, and with .84 / .81 over two cycles. Its only validation positive has .68 / .75, and .76 / .79. Release 0.4.3 had .68 / .66 and .63 / .60 from all that
  its observer read, which omits its cross-validation sums. Without the finishing sums and the votes, the present figures are .65 / .73 and .68 / .64. With 24 targets the standard error is .05, and earlier runs gave .54 to .68 for these sums.
  Five rounds repeat nearly the same terms with new noise. Noise that persists over those rounds would keep the exposure of one, and would weaken every head's evidence. It was not tried: the result came after the release's learning was frozen.
- **"40m" and custom encoders** have no added noise. The observer reads neither, so a gain could not be shown, and the cost for "40m" is above.
- A cycle after revised data still reveals as much as the first.

## Every encoder has the added noise

The observer now reads a hashed update: it projects each matrix's inputs and output gradients into the round's subspace. A round's neighbors have other subspaces, so an absence shows only against the statistics of all rounds.
It also reads a head's first round, the training head's bias, and each version's step in the encoder, the heads and the linear paths, which a viewer can download.

| Cohort 11, seed 0, 220 targets | All sums | A viewer |
|---|---|---|
| "40m" after two rounds, without the added noise | .76 | .59 |
| With it | .71 | .59 |
| "small" after four rounds | .70 | .66 |
| "small" after a cycle | .76 | .61 |

The controls are .53 to .57, and the standard error .02. So "40m" reveals in two rounds what "small" does in four, and the exemption is gone, also for custom encoders. Its cost for "40m" was not measured again: the run above, with noise for all tasks, lost up to .027 in one task.
A round of "40m" took three minutes on one core, so no whole cycle was run.

**Another attempt at the target of .67.** The rare task trained the encoder on only a secret, constant half of its subjects, and its head on all. No mean over rounds removes that choice.
One cycle then gave .71 / .70 against .76 / .76, and the rare task's AUROC fell from .837 to .793. It misses the target at nine times the tolerated cost, so it is not in the tree.
`test_the_sums_hide_the_positives_of_a_rare_task` is back as an expected failure.

## A whole cycle of "40m" (open)

It was first run for release 0.6.0, at 53439dea, with `--encoder 40m --cycle-count 1 --probe-count 0`. That took 47 minutes on three shared cores. Both encoders have cohort 11, seed 0, 26 rounds, and 121 / 99 targets after one / repeated absences.

| Encoder | All sums | A viewer | A viewer without the encoder's steps | Control | Rare task's AUROC |
|---|---|---|---|---|---|
| "small" | .78 / .74 | .64 / .58 | | .55 / .55 | .835 |
| "40m" | **.95 / .85** | **.94 / .74** | .64 / .58 | .56 / .56 | .834 |

After two rounds, "40m" had .70, and .66 for a viewer who has both rounds' steps. So two rounds had understated it by far. The best single statistic is the expansion's step, with .89, and the projection's has .81.
A site that misses every second round is less exposed, so the cause is presence, not absence. Each round probably shows the same subjects' gradients in a new subspace, where the other positives are an independent disturbance. That was reasoned, not measured.

The result came after the release's learning was frozen, so no fix was tried. The expected failure in `tests/benchmarks/test_exposure_observer.py` runs only "small".
The first thing to try is to keep a task with few events out of the hashed matrices: on this cohort, "40m" scores no higher than "small".

## Figures that left the manual

They were not measured again for release 0.5.0.

| Figure | Source |
|---|---|
| Against `minimum_subject_count = 0`, the default protection changed the mean score of 240 sites by .000 to +.003 at round 16, on three cohorts. The task with the fewest labels lost .004, .009 and .019 | The quality benchmark's `unprotected`, with release 0.3.0 |
| Other features of one positive among 500 subjects changed the delta by 23% of its norm, and the most extreme ones by 63% | [subject-exposure](subject-exposure.md#a-bound-on-a-subject-in-the-encoders-delta) |
| Over two cycles, a rare task's positives had .75 / .76, and .59 / .54 from the versions' outputs. A small site's only positive had .66 / .67 without the finishing sums | The manual of release 0.5.0 |
| Without finishing rounds, under a budget at all sites, a strong outcome's mean risk was about 3% too high | The manual at b20ce847 |
| A mean risk that was 30% too low beside an exact site, and one that varied by 9% | [limits-of-a-budget](limits-of-a-budget.md) |
