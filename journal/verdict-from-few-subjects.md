# `site compare` called the better model worse

**Found** from a tester's lead: the verdict was `worse` from 17 subjects of a label with a long tail, on which the model had an R² of .56 elsewhere.

**Cause.** A regression needed only 10 subjects for a verdict. Such a sample often lacks the tail, so a model that predicts too low wins in every resample.

**Fix.** A regression needs 100 subjects. Cells are the wrong `worse` verdicts in 200 generated samples, for the true mean of a log-normal label against 70% of it. A 95% interval allows 5.

| Interval | 17 subjects | 40 | 100 | 300 |
|---|---|---|---|---|
| Percentile | 21 | 24 | 4 | 4 |
| Widened by the studentized one (not kept) | 19 | 23 | 4 | 4 |

**Cost.** A site with 10 to 99 test subjects gets its scores and intervals, but no verdict. A longer tail than this one can still mislead at 100.

**Test.** `test_few_subjects_of_a_long_tail_do_not_make_the_true_model_worse`.
