# A few long stays made a head diverge

**Found by** an independent test at the stated limits, on release 0.5.0.

**How it showed.** Five sites of 800 stays had one label for each stay, and 1% of the stays repeated theirs for 1,000 hours. The head ended `converged` with a log loss of 5 to 7, where a constant has .61. One patient with 20,000 rows was enough. With a regression, every site then withheld its labels.

**Causes.**

1. A row weighed 1 over the mean rows per subject. The long stays thus had nine tenths of the weight, which the bound on a subject's term removed again, while the coordinator still divided by all subjects. The heads' sample also drew nearly only their rows.
2. A subject's part of `norm_sum` was clipped at 4. Once the unclipped subjects had under a quarter of the weight, the estimate of the embeddings' norm had no fixed point and fell to 0. Every step is divided by it.
3. An outcome's bound could widen only up to the row ratio, although a subject's weight can be far above that.

**Fix** (`learning/row_weights.py`).

1. A subject's rows count up to 5 times the row ratio, which is the mean of the rows that count. One function gives that count to the heads' sums, the paths, the finishing, the comparison and a budget's release. It also bounds a subject's part of `row_count`.
2. Only a norm's deviation from the assumed one has the subject's weight. Clipping then slows the estimate, and leaves its fixed point.
3. The bound can widen to the largest weight, and for an outcome up to 16 instead of 8.

**Measured** in process, with the default policy: the skill on 5,000 other stays. One row for each subject gives .401 for the outcome and .789 for the regression.

| Long stays | 0.5.0 | Limit of 10 | Limit of 5 (chosen) |
|---|---|---|---|
| 1% with 1,000 rows | -.26 | .401 | |
| One with 100,000 | -.94 | .401 | |
| 5% with 200 to 300 | -.64 | .398 | .398, .399 |
| 12% with 200 to 300 | -.61 | .33 to .38 | .396, .397 |
| 17% with 200 | | | .384, .388 |
| 20% and 25% with 200 | | | .367 to .385 |
| Pareto with the shape 1.1 | .391 | .395 | |
| The regression, in the first four rows | All sites withhold | .786 to .789 | |
| ε = 8 at all sites, 12% | .340 | .394 | |

The worst case is a fraction just above 1 over the limit. No row is then limited, and the task in effect has only its long stays. A limit of 10 left an eighth of the subjects, and 5 leaves a fifth. In PhysioNet 2019's hourly labels, a limit of 5 affects 0.5% of the stays, and lowers the weighted prevalence by 0.2%.

**Not chosen.** A multiple of the geometric mean, or of the median, limits more: where most visits are short, it would weigh all inpatients down, although a stay's length is related to its outcome.

**The finishing rounds as a last guard.** I multiplied a trained head by 20 or by -5, shifted it, or replaced its weights by noise, just before them. In 15 of 16 runs they ended above a constant, 13 of them within .02 of an intact head. The exception was a regression that was shifted by 8 standard deviations, which five bounded steps do not undo. No input is known to cause that. In 0.5.0 they kept the diverged heads because their units came from the norm of 0.

**A test on one draw.** A budget's noise is keyed by the bits of its sums, so the first form of fix 2 gave every simulated budget other noise. `test_sites_train_as_if_their_current_data_had_been_counted[0.4]` then failed with a ratio of 1.31 against its limit of 1.25. On three seeds, 0.5.0 has 1.23, 1.28 and 1.04: the rate follows the registered counts, and a higher rate raises the measured error. The present form gives subjects with one row the same bits as before, and the test is unchanged. It still rests on one draw.

**Tests.** `tests/learning/test_long_stays.py`.
