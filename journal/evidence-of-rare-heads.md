# Rare heads that end without evidence

**Problem.** At 180 real sites of ten stays, sepsis heads with a test AUROC of .66 end `no_evidence`, and an hourly regression ends no better than a constant. So does about 1 in 30 outcomes with 50 positives and a U-shaped risk. **No attempt fixed this, and none was kept.**

**Method.** The training rounds were recorded at commit 6885fce2: seeds 61 to 63 of the 180 sites, 48 U-shaped outcomes, and 144 outcomes without a signal beside a lender. The product's finishing code was then replayed on them with new noise, 8 to 40 times. Every figure is measured. These are tuning runs.

## Causes

| Task at 180 sites | Positive subjects: training, validation | Erased | Erased without the finishing rounds' noise |
|---|---|---|---|
| `sepsis_next_12h` | 16, 0 | 93% | 3 of 3 |
| `sepsis_hourly` | About 105, 10 | 33% | 0 of 3 |
| `sepsis_after_24h` | 65, 6 | 15% | 0 of 3 |
| `record_over_48h` | 348, 60 | 31% | 1 of 3 |

Only the validation subjects can confirm a head, and they have too few positives. The fold models see all training subjects, but are mostly noise: their correlation with the sepsis labels is -.02 to .06. The test is not too strict, because 5.8% of the tasks with permuted labels pass it.

One erased head moves the mean score of three seeds by about .007. The expected mean is .551, where single runs had .549, and .561 in release 0.5.0. The finishing rounds of that release were not replayed.

The hourly regression is not harmed by the finishing rounds. Its R² is -.06 to .00 before them and -.015 to .00 after them, also without their noise. Its output correlates .32 with the training labels, .29 to .32 with the validation labels and .17 with the test labels, whose deviation is a fifth larger. The best scale and bias on the test set would give .03.

## Attempts

| Change | Mean score at 180 sites | Its mean skill | Permuted labels with evidence | U-shaped outcomes erased | Outcomes without a signal with evidence |
|---|---|---|---|---|---|
| None | .551 | .128 | 5.8% | 3.7% | 2.3% |
| The folds' and the lender's variance factors apply to the sampling error, and not to the noise | .553 | .128 | 6.2% | 3.1% | 2.3% |
| The same, with a lender's penalty of 3.9 for 6 | | | | 1.9% | 3.0% |
| Only a penalty of 3 | .556 | .128 | 6.2% | 1.9% | 3.4% |
| A threshold of 3 for 4 | | | | 2.3% | 4.5% |
| The first round counts in the means | .546 | .119 | 16% | | |
| The head's scale has twice the range and the default | .548 | .123 | 6.7% | | |
| Every head is trusted with up to twice its scale | .555 | .127 | 6.2% | | |
| No threshold | .583 | .128 | 100% | 0 | 100% |

- A lower penalty is the best trade, and would suit a task with few possible lenders. It only halves the erasures, and gives more tasks without a signal evidence. The columns of false evidence lack the selection among several lenders, which would add to them.
- Without a threshold the ranking is kept at no cost in skill, because the posterior scale of such a head is small. But a head without evidence is promised to predict its mean, and a task without a signal would be `converged`. A head that ranks, and has the mark, would need another meaning of `no_evidence`.
- Not built: the head's fit to its training subjects as evidence. At these sites it is near the test's (.19 for .135), but in a small federation [it is memory](cross-validated-evidence.md).
