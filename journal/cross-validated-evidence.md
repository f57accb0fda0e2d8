# The limit of weak tasks could not tell signal from memorization

**Found by** independent tests of release 0.4.1's [limit](weak-task-memorized.md). A label without signal still ended .01 to .02 below a constant. A strong task with 600 codes had R² .04, a strong hourly outcome with
200 stays lost a third of its skill, and a moderate head without a lender lost half.

**Cause.** The limit and the prior used the head's fit to its training subjects. A memorized weak task and a strong one that has just begun have the same fit, so any formula fails one of them.

**Fix.** Each site cross-validates a linear predictor of its own, once for each dataset: the features' covariance with the labels' ranks, in four folds of subjects. The federation's model has no part in it.
The site sends three sums per task, with the bound, the noise and the masks of a head's terms. A site with a privacy budget sends only its share of the noise. The coordinator extrapolates the sites' correlation to a range of the pooled *evidence*, which is subjects times R².

- The lower end gives the task a weight in the encoder, and widens an outcome's prior.
- A label that changes several times in a stay counts that many times. That separates "the heart rate is above 90" from "the stay ends within a day", which [had to share one rule](common-hourly-outcome-memorized.md).
- In a cycle's last rounds, the prior narrows with the square of the part of the training fit that the upper end confirms.

The old formula stays beside it. A linear predictor cannot see products of codes, and sites with 10 subjects or a budget tell it nothing.

## Attempts

Cells are the held-out skill ×1,000, as the mean of two to four tuning seeds at two sites. A grid of fixed step factors came first. With each head rescaled on the test set, 0.1 to 0.3 was near the best for every small task,
so the formula's 0.02 to 0.04 was the strong tasks' problem, and the head's scale the weak tasks'.

| Attempt | No signal, 40 codes | Strong, 200 codes | Hourly heart rate, 120 stays | A product of 2 of 8 codes, 300 subjects | U-shaped risk |
|---|---|---|---|---|---|
| Release 0.4.1 | -13 | 112 | 162 | 402 | 160 |
| Weight from the lower end; the signal capped at the upper end | -6 | 205 | 237 | | |
| The prior moved toward the range in every round | -3 | 221 | 241 | **104** | **22** |
| Only in the last rounds, and not for a fit beyond memorization; label changes counted | -2 | 206 | 336 | 394 | 160 |
| Widened only for outcomes, and without feedback | -2 | 234 | 325 | 362 | |

- **Validation subjects** were not used, by calculation. They are a tenth of the data, and their labels are randomized. With 120 stays, the hourly outcome would have about 1 standard error of signal there. Cross-validation measured over 4.
- Ridge regression at the site had only about a tenth more correlation than the plain covariance, and needs a Gram matrix.
- Ranks overstate the R² of a label with a long tail. Widening a regression's prior by them took the length of stay with 200 stays from 51 to 34.
- A weight of evidence / 400 took one weak task with 600 codes to -155, because its sample had a chance correlation of over 2 standard errors. It is now evidence / 800.
- Taking a fit of up to 20 + the code count for memorized took a product of 2 of 20 codes from 67 to 15. With 800 subjects its fit is 33 to 97, and that of noise on 40 codes 26 to 48, so no threshold is right for all. It is now 15 + half the code count.

## Gain and cost

Cells are the mean and the lowest skill ×1,000 on five seeds that no constant was tuned on, or three with 600 codes. The second column is release 0.4.1 and the third 1064dc6, which also has the
[new bias step](low-mean-risk.md) and the [smoothed norm](noisy-embedding-norm.md). The pooled model is ridge or logistic regression, with its penalty from cross-validation.

| Task, at two or three sites | Before | After | Pooled linear |
|---|---|---|---|
| No signal, 40 codes, 1,700 subjects | -15, -21 | -5, -13 | -1, -3 |
| Weak, 40 codes, 1,700 subjects | 4, -1 | 3, -2 | 9, 7 |
| Weak, 200 codes, 600 subjects | -18, -32 | -5, -9 | -1, -7 |
| Strong, 200 codes, 600 subjects | 114, 80 | 228, 222 | 327, 299 |
| Strong, 600 codes, 1,700 subjects | 47, 31 | 224, 201 | 324, 310 |
| A product of 2 of 20 codes, 800 subjects | 103, 61 | **92**, 68 | -2, -5 |
| PhysioNet 2019: hourly heart rate, 120 stays | 194, 135 | 310, 137 | 497, 489 |
| The same with 200 stays | 334, 282 | 457, 429 | 523, 510 |
| The stay ends within a day, 400 stays | 95, 83 | 95, 82 | 71, 32 |
| The hours until it ends, 400 stays | -44, -88 | 6, -4 | -2, -37 |
| `record_over_48h`, 1,500 stays | 10, 7 | 9, 7 | 9, 5 |
| PhysioNet 2012: length of stay, 800 stays | 91, 84 | 93, 78 | 95, 84 |
| Mortality, 1,500 stays | 219, 206 | **209**, 188 | 247, 234 |
| Mortality and death within a year, among five tasks with 850 stays (means) | 180; 140 | **165; 127** | 224; 182 |

- Six earlier seeds had the last row at 192 and 144 for 187 and 139, but the hours until a stay ends at -22, -82 for -9, -41. So neither difference is certain. Mortality alone lost about .01 in three sets of seeds.
- With site processes, the tester's hourly heart rate rose from .424 to .472 with 300 stays, and from .133 to .273 with 100. Release 0.4.0 has .510 and .350.
- A site's first round on a dataset takes .09 s more for each task, with 2,400 hourly stays and 40 codes. Its training takes .49 s.

| Experiment of docs/quality.md | Before | After |
|---|---|---|
| `speed`: mean score on `default`, `hospital` and `hospital-holdout` | .813, .824, .785 | .813, .823, .787 |
| Their rounds to target | 9, 7, 19 | 9, **12**, 18 |
| Their rarest task, `septic_shock` | .826, .803, .796 | .822, **.784**, .798 |
| `natural`: mean score of six tasks at 12, 120 and 180 sites | .736, .748, .646 | .737, .752, .665 |

On `hospital`, two more seeds have `septic_shock` at .797 and .807 in round 12, against .798 and .784 before. So its loss in the table is within the noise.

## What the first fix broke

An independent test of 1064dc6 found two regressions. Cells are its skills with site processes.

| Case | 0.4.1 | 1064dc6 | Correction | After it |
|---|---|---|---|---|
| A strong outcome with 400 codes and 3,000 subjects. The encoder separated its classes | .101 | .037 | An outcome's largest weight falls with the codes beyond 50 | .100 |
| Rare outcomes whose U-shaped cause other tasks train, which no linear predictor confirms (means) | .093 | .072 | What a task can have memorized is in proportion to its weight in the encoder | .093, in one of the three federations |

The tables above predate both. Neither changes a single task with 40 codes, or a single regression. The second turns the narrowing off for most tasks beside several others, so a weak one among them is about as in release 0.4.1.
With 200 codes and 1,800 subjects, a strong outcome still has .217, against .241 before and .177 at 1064dc6.
With both, and with the [bias rate under absences](low-mean-risk.md), `natural` has means of .738, .750 and .655 (commit 017c917). At 180 sites, `sepsis_next_12h` has .578, and the hours until a stay ends an R² of -.06, against .560 and -.02 in release 0.4.1.

The same test found an outcome with an AUROC of .83 and a skill of -.14 to -.34, in both releases, with 200 codes and 13 tasks. The encoder memorizes it, and its head fits those embeddings. With 100 codes, a rescaled head would have
.23 where it has .04. The range cannot tell that fit from a nonlinear signal. Narrowing toward it in every round, the only attempt, took the U-shaped risk above from 160 to 22. With thousands of subjects, a slope from the validation subjects is still worth trying.
[A decay of the input layer](strong-outcome-memorized.md) has since fixed it.

**Not fixed.** A sample's chance correlation is the same in every fold, so it still passes for a signal: with 400 subjects, one weak task in ten ended at -.03. The strong tasks above keep a gap to the pooled model,
which no fixed step factor closed with 200 codes. With 500 labels and 130 positives, the lower end confirms too little, and the moderate head stays at .027. With 1,000 and 1,500 labels it rose from .047 and .062 to .083 and .109.
Each has an expected failure.

**Tests.** `tests/learning/test_weak_tasks.py`, and `test_a_moderate_head_without_a_lender_is_not_shrunk_as_weak`.
