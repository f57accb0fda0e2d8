# Recalibration missed a class's frequency

**Found by** an independent test of the clients and connectors, on release 0.5.0.

**How it showed.** After `mtfed recalibrate`, a class with a frequency of .056 had a mean prediction of .096.

**Cause.** Each class was fitted against the rest, and the probabilities were then divided by their sum, which is not 1 for every row.

**Fix.** Iterative proportional fitting moves the offsets on from there, until the normalized means are the frequencies. A class with too few subjects keeps its offset, and the others share the remaining probability in proportion to their frequencies.

**Two regressions of the first fix,** both found by an independent retest.
It was applied to ordinal tasks too, whose outputs are cumulative, and gave an infinite offset.
Beside a class without subjects, the absolute frequencies were unreachable, and an offset grew to 133.

**Tests.** `test_a_recalibrated_multiclass_head_predicts_each_class_frequency`, `test_a_recalibrated_ordinal_head_predicts_each_class_frequency` and `test_a_class_without_subjects_does_not_saturate_the_others`.
