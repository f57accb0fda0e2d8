# One site's inverted labels ruined a task for every site

**Problem.** With release 0.4.3, inverted labels at 1 of a rare task's 7 sites took its test AUROC from .78 to .60. On 12 natural sites, sepsis fell from .693 to .403. The only alert was that of one site's
calibration. It named the faulty site among up to 16 correct ones, and 4 of 12 natural sites whose labels were unchanged. Under masks the coordinator sees no single update, so only a site can judge its labels.

**Design.** Each site counts its subjects in a 2×2 table of label and prediction, with noise. Two statistics follow: the log odds of a positive, and the log odds ratio. The sites vote on both in their masked
updates, the plan carries the medians, and each site compares itself. [Validation](../docs/validation.md#wrong-labels-at-one-site) has the rules.

| Choice | Reason |
|---|---|
| The median site, not the pooled value | The model follows the site with most positives. In a prototype, a comparison with the pooled AUROC made three correct sites withhold sepsis, and kept the faulty one (.320) |
| Noise in the site's counts, and little in the votes | One subject can move its site's vote to another bin. Noise of twice that effect would hide all 7 votes of a rare task (calculated) |
| Cumulative votes | The noise of 13 bins does not add up on the way to the median. With 0.2 votes per entry, the median of three votes was a whole threshold off in one of 100 draws, so it is 0.1 |
| An odds ratio, not the AUROC | It is a function of counts, to which a subject adds 1, so a privacy budget can pay for it. It allows a sample of each class, and hardly depends on the threshold |
| Quantiles of draws, not a standard error | An inverted site has counts near 0, where the standard error of a logarithm is useless |
| Only the opposite direction counts | The prototype also withheld at under 60% of the median's gain, or at 4 times its odds. The median is measured on training rows, so a memorized head would shut out every new site for good, and a referral hospital with it. This was reasoned, not measured. Shuffled labels therefore pass. The prototype measured their cost at .01 to .05 |
| The site stays registered | Its quorum is unchanged, it keeps getting the medians, and the registration survives its restart. Its count leaves the plan's weights |
| Half of the sites overrule the median | Otherwise a new definition of a task would stop it for good, since withholding sites do not vote |

## What failed

| Attempt | Result on 12 natural sites, seed 1 |
|---|---|
| Withholding alone | `peak_creatinine` lost .084 of R², of which the absence of the site's labels explains .017. A challenger now follows a cycle that has trained on withheld labels |
| A median of too few votes is unknown, and a site resumes without one | That task has three sites. After one withheld, two voted, so it resumed, withheld again, and started cycles for 120 rounds. The loss was .365. Such a vote now keeps the former median, and a site withholds until its own estimate changes sign |

## Results

All figures are measured with `benchmarks.wrong_labels` and default settings, at each task's largest site with under a third of its labels. Cells are the loss of test AUROC or R² against the unchanged run of the same seed.

| Task on 12 natural sites | Verdict in round | Seed 1, withholding alone | Seed 2, a challenger after any withholding | Seed 3, as released | Seed 2, the labels removed |
|---|---|---|---|---|---|
| `aki_after_24h` | 2 | .007 | .012 | .013 | |
| `peak_creatinine` | 4 | .084 | .008 | .007 | |
| `record_over_48h` | 2 | .012 | .032 | .027 | .026 |
| `sepsis_after_24h` | 2 | .024 | .057 | .006 | .020 |
| `sepsis_hourly` | 2 | .010 | -.007 | .000 | |
| `sepsis_next_12h` | 2 | -.013 | -.002 | .025 | |

Seed 1 predates the finishing rounds. **The target of .02 is missed in two of six cases of seed 3.** The labels' own worth is of that size, and tasks that were not inverted moved by up to .039 between the paired runs.
The .057 came from the challenger, which was trained without the site, and promoted although it scored .658 against .690. So none follows if the labels have entered only one round.

- No correct site withheld a task in any run: of 35 pairs on 12 natural sites, 720 on 120, and 114 or 117 on 24 synthetic ones. Two inversions at 120 sites, before the finishing rounds, cost .013 and .000.
- On 24 synthetic sites, the rare task lost .001. Before the finishing rounds, five tasks of another such cohort lost .003 to .009.
- On real processes, a converged rare task kept .783 through a wrong export and its correction, with only that site named.
- With ε = 3 at all 12 natural sites, an inverted outcome was withheld in round 2 and cost nothing. **An inverted regression cost .43 and was not found**; another draw of the noise found it in round 7, and ended at an R² of .45. The model must first learn the direction from noisy releases, and the budget then has no round left for a challenger. See the next section.
- A load test found that a cycle which forgets a site cleared the medians, so that the faulty site resumed for a round. A missing median no longer ends a withholding.

## If every site has a budget

An inverted site shortens a regression's head without turning it, so the finishing rounds can repair it, if the budget [reaches them](budget-fits-the-cycle.md) and the site withholds by then.
The cells are measured on the test's federation: 7 sites, 2,400 subjects, ε = 3, and 27% of the labels inverted.

| Change, each added to the last | Verdict in round | Loss of R² |
|---|---|---|
| The budget lasts the cycle; five seeds | 6 to 12 | .004 to .114 |
| The table's thresholds are the head's mean output and the labels' mean, in place of 0; every round votes; releases are averaged by their precision, without those of a constant head; eight seeds | 5 to 7 | .003 to .024, and .010 on average |

A young head's outputs vary less than its bias errs, so with a threshold of 0 all subjects were in one column. Under the default scaling, all labels could be in one row too.

## What remains without a budget

With definition version 4 on 12 natural sites, the two tasks that had missed the target were run again with seed 3, each beside a control that removes the site's labels. Inverted, `record_over_48h` lost .029, and .022 in the control. `sepsis_next_12h` lost .001, and -.010.
Both were withheld in round 2. So the target of .02 is still missed, but mostly because 29% of a task's labels are worth that much. The rest, .007 and .011, is within the difference between paired runs.

## Release 0.5.0

At commit 719bb194, [18 inversions](../docs/validation.md#wrong-labels-at-one-site) on 12 natural sites lost .010 on average. Only `sepsis_after_24h` exceeds .02, in all three seeds. In seed 41 it lost .0322, and .0325 when the site's labels were removed instead.
So no rule that withholds labels can meet the target there. Training on the complement of contradicting labels could, but it would guess what the export means, and was not built.

At commit 3b21d3ca, both reproductions pass on real processes. A wrong export leaves the converged rare task at a test AUROC of .801, and corrected labels start a cycle that takes it from .771 to .796.
