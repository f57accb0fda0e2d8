# Did joining help, and recalibration

## Problem

A hospital could not see whether the federation's model beats one of its own. A weak local model would flatter the
federation, so the baseline had to be checked against what a hospital's analyst would train.

## The local model

It uses the federation's encoder, AdamW, weight averaging and early stopping, on all tasks together and on each alone. The
federation's local trainer was not an option: it is tuned for a few steps between aggregations.

Measured on PhysioNet 2019: random subsets of the training rows with a seventh as many validation rows, scored on the whole
held-out split, mean of 3 subsets. Each cell is **the local model** / logistic or ridge regression with its penalty chosen on
the validation rows / scikit-learn's histogram boosting (100 trees, depth 4, untuned). The last two get each code's five summaries.

| Task | 300 rows | 2,000 rows |
|---|---|---|
| `aki_after_24h` | **.763** / .768 / .762 | **.801** / .792 / .811 |
| `sepsis_after_24h` | **.573** / .578 / .603 | **.696** / .663 / .705 |
| `record_over_48h` | **.531** / .534 / .537 | **.600** / .600 / .584 |
| `peak_creatinine` (R²) | **.799** / .841 / .725 | **.848** / .867 / .865 |
| CPU seconds of the local model, "small" | 21 to 25 | 55 to 103 |

It is 0 to .04 below the better of the two others, picked with hindsight. Its time with "40m" was not measured.

The first version decayed the heads' biases toward zero instead of the prevalence, and used (rate, decay, dropout) of
(.003, .1, 0) and (.001, 1, .4). In the order of the table it scored .760, .567, .549, .760 and .799, .687, .602, .851. The two
changes were not measured separately. Single candidates on two other subsets of 600 rows differ little:

| Rate, decay, dropout | Kidney injury | Sepsis | Record | Creatinine |
|---|---|---|---|---|
| .003, .1, 0 | .789 | .585 | .546 | .799 |
| **.003, 3, 0** | .797 | .590 | .546 | .801 |
| .01, 1, 0 | .788 | .582 | .560 | .801 |
| **.01, 1, .3** | .774 | .606 | .542 | .780 |
| .01, 3, .1 | .772 | .606 | .538 | .780 |
| .001, 1, .4 (slowest) | .797 | .581 | .545 | .774 |

## Intervals

Subjects are resampled, not rows: hourly rows of one stay are correlated, and would give intervals that are too narrow.
DeLong's test has the same flaw and covers only AUROC. Both models are scored on the same resamples.

## Recalibration

Only the bias is fitted. It has one parameter, which a small hospital can estimate, and it cannot change a ranking. A fitted
slope was not measured. The offset is in `model.safetensors` and not only beside it, because a program that loads the tensors
itself would otherwise get uncalibrated predictions silently. `recalibration.json` has the former bias, so the model hash still verifies.

At one of 8 random PhysioNet 2019 sites, the held-out calibration error of sepsis fell from .036 to .017. Two tasks that were
already calibrated went from .047 to .050 and from .032 to .037.
