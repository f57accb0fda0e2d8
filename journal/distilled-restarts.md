# A restart that reveals little more

**Problem.** A challenger starts from the initial weights at the full rate, and so with the first cycle's noise. Its sums exposed a rare task's positives as much as the first cycle's, and the two added up.
Release 0.4.3 continued the served model with four times the noise.

| Option | Outcome |
|---|---|
| Three times the noise in a restart | [Tried before](subject-exposure.md#challengers-and-the-held-out-sums). The challenger must learn everything again from a worse signal |
| A warm start unless the data has changed much | Not built. `admin retrain` could no longer replace a bad model, and an added task would still restart all others |
| **Targets that are mostly the served model's predictions** | Chosen |

The served model is public, so its predictions reveal nothing new. With the target `α × label + (1 − α) × prediction`, a label moves the delta α times as far, at the same noise. What the served model knows
is learned at full strength, and only the rest is weaker. The heads, the paths and the finishing rounds still fit the true labels.

A task's `α²` is the fraction of its subjects that are new, so the cycles of a growing federation add up to a slowly growing multiple of one (calculated). Its minimum of 0.3 was the first value tried.
A task has α = 1 if it has no fitted head with evidence or its data was revised, and all have after changed settings and `--forget`.

**A fault of the first version.** It also distilled a diverged model, whose challenger then ended with an R² of -1.8 million. A site now compares the served head's squared error on its rows with a constant's, and with the federation's if that is higher.
From 1.25 to 1.75 times that, the prediction's weight falls to 0. The results below predate this rule and the one for heads without evidence.

## Results

Exposure is the combined AUROC for the rare task after one / repeated absences, on `hospital` with 24 sites and seed 11. Each row is one run, with a standard error of .02.

| Code | Cycle 1 | Cycle 2 | Both | The rare task's test AUROC after cycle 1 |
|---|---|---|---|---|
| Release 0.4.3 | .72 / .74 | .62 / .64 | .72 / .75 | .832 |
| 19083266 | .78 / .80 | .79 / .76 | .84 / .83 | .854 |
| **With these targets** | .81 / .81 | .62 / .65 | .80 / .80 | .865 |

The last two rows have the same first cycle, with other noise. The observer weighs all rounds equally, so a quiet second cycle can lower its score for both. Read "Both" as at least "Cycle 1".

`benchmarks.challengers --seed-count 25` has 54 heads. Their mean skill is .106 before the later cycle, .129 after it, and .129 in a new federation. None ends .02 below the new federation's. The 32 heads after a pilot, growth or a request are those with α below 1.

**Cost.** One more forward pass on the local steps' rows, in a challenger's rounds only. After a request on unchanged data, the comparison discarded the challengers of 6 of 7 heads, which were as good as the served ones.

**What remains.** A site reports a revision for a whole task, and does not say whether labels or features changed. Such a cycle trains on the labels alone, and reveals as much as the first.
