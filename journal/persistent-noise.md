# Noise that no average removes

**Problem.** One cycle exposed a rare task's positives with an AUROC of .79 to .81, against .73 in release 0.4.3. Without the encoder's sum it was .61, so the paths, the finishing sums and the votes add almost nothing.
[noise-for-many-codes](noise-for-many-codes.md) later found the causes, and has the fix. The rare task's test AUROC has risen too, from .83 to .86.

**A wrong guess.** A single round reveals most in a cycle's first eight, so I tripled their noise. That changed nothing. The noise of 600 events is new in each round, and a subject's gradient is not.
The observer's mean over a cycle has the noise of about 60 events, beside the task's own 200 (calculated).

**The attempt.** Each site adds the noise of 600 events once more, from normal values that depend only on its secret seed. The fresh noise stays, because a difference of two rounds cancels the persistent part.

The noise is a matrix of normal values times a sketch, which has the second moment of a gradient on 32 random rows. The same normal values alone would not repeat it, because the sketch is random. So the sketch is rotated toward a fixed
basis, which keeps its second moment. On real data, the noise of two rounds then has a cosine of .7 to .9 in the input layer and the projection. In the expansion it had .1, because 32 rows do not determine the second moment of its inputs.
Its persistent part is therefore white along both axes. A hashed matrix has a new subspace in each round, so nothing persists there.

## Options

Exposure is the combined AUROC after one / repeated absences, on `hospital` with 24 sites and seed 11. Each cell is one run, with a standard error of .02. Quality is the mean test score of 6 tasks on 12 natural sites,
for three seeds. Those seeds also chose among the rows.

| Noise | One cycle | Another draw of the subjects | Two cycles | Rare task's AUROC | Quality |
|---|---|---|---|---|---|
| Release 0.4.3 | .72 / .74 | | .72 / .75 | .832 | |
| **Only fresh, with [distilled restarts](distilled-restarts.md)** | .81 / .81 | .80 / .83 | .80 / .80 | .865, .830 | .7504, .7525, .7523 |
| At least three times the fresh noise, in a run without the other tasks' probes | .82 / .81 | | | .861 | .7522, .7492, .7528 |
| The same, with the rare task's weight lowered to keep the sum's noise | .81 / .81 | | | .868 | .7473, .7527, .7495 |
| With the persistent part | .75 / .78 | .80 / .79 | .74 / .75 | .858, .826 | .7470, .7468, .7482 |
| That part white along each matrix's inputs | .78 / .76 | | | .843 | .7472, .7421, .7509 |
| The same, twice as large at first, and falling with the squared rate | .80 / .75 | | | .841 | .7477, .7452, .7530 |

The commit "Try persistent noise along each matrix's inputs" has the sixth row, and "Keep the persistent noise along the longest axis" the fifth.

**Decision.** The persistent part costs .004 of the mean score on real data, and .010 for `sepsis_after_24h`. It lowers one cycle's exposure by .03 and that of two by .055, to that of release 0.4.3 within the error. But it fails `test_scores_and_calibration_do_not_depend_on_the_split`:
at 48 sites and rounds 10 to 12, the rare task is .045 below its true risk's AUROC, against .019 without it and a limit of .04. So it probably delays the target, which was not measured at 240 sites. It is not in the tree.
To adopt it, revert the commit that removes it, find a factor or a range of event counts that passes that test, record the golden hash again, and run the learning tests.

**Its limit.** With it, one cycle is still .035 above release 0.4.3. White noise covers the weak directions of a gradient, and the strong ones are covered only by the task's other positives. Three times the noise covers few more directions,
and those are the ones that predictions use. That explanation was reasoned, not measured.

## A persistent half, and a white expansion

Two more designs were tried at 6885fce2, where a rare task has the [added noise for many codes](noise-for-many-codes.md). Each cell is one run of `python -m benchmarks.exposure COHORT --cycle-count 1 --probe-count 0` on the same cohort and seed.
Without the small probes, the rare task's exposure is about .03 higher than in the manual. The patches are not committed.

| Noise | One cycle | The encoder's best filter | A viewer | Rare task's AUROC | Mean score | 12 natural sites, seed 71 |
|---|---|---|---|---|---|---|
| **Only fresh** | .78 / .74 | .75 / .64 | .64 / .58 | .835 | .807 | .7518 |
| Half of the present variance is persistent, so a round's sum has no more noise | .77 / .72 | .73 / .62 | .65 / .58 | .818 | .801 | .7490 |
| The expansion has twice its variance more, as fresh noise that is white along both axes | .77 / .75 | .72 / .62 | .64 / .58 | .834 | .807 | Not run |

The second row's mean over 20 rounds keeps ten times the variance (calculated). The third covers the inputs of the expansion that 32 rows do not span. Neither moves the exposure by more than its standard error of .02, and the persistent half costs the rare task .017.
So neither is in the tree, and the learning tests were not run with them.

**What limits the observer** is probably not noise of this size, whether it can be averaged or not. With the small probes, it has .72 / .73 from all sums, and .61 / .64 without the encoder's sums and the versions' outputs.
A design that meets .67 must thus remove over half of what the encoder adds. A [secret half of the subjects](noise-for-many-codes.md#every-encoder-has-the-added-noise) came nearest, and cost the rare task .044.
