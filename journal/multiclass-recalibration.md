# Recalibration missed a class's frequency

**Found by** an independent test of the clients and connectors, on release 0.5.0.

**How it showed.** After `mtfed recalibrate`, a class with a frequency of .056 had a mean prediction of .096.

**Cause.** Each class was fitted against the rest, and the probabilities were then divided by their sum, which is not 1 for every row.

**Fix.** Iterative proportional fitting moves the offsets on from there, until the normalized means are the frequencies. A class with too few subjects keeps its offset.

**Test.** `test_a_recalibrated_multiclass_head_predicts_each_class_frequency`.
