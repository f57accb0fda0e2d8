# After a shift, the best version was the obsolete one

**Found by** an independent test of the model's answers. After the sites had corrected a label, the best version had AUROC .60 on the new labels and the latest .78, and an alert said to use the former.

**Cause.** The ranking compared scores from before and after the change as if they were of the same data.

**Fix.** A new cycle drops a task's earlier versions from the ranking, unless its validation data is known to be unchanged: the last cycle had ended, no site had reported a change, and the new
score of the same model is not significantly lower. The cycle's first round scores the last model again, so that model stays a candidate. The rule reads only manifests, and so also applies to the history of 0.3.1.

Dropping them only for the reason `shift` was not enough: the manual tells the administrator to run `admin retrain` after a known change, which has the reason `request`.

**Cost.** Where data is appended daily, the best version is always one of the current cycle, or the one that it started on. A change of labels during a cycle is still not noticed without `admin retrain`.

**Tests.** The last test of `tests/learning/test_reported_metrics.py`, and the cycle on unchanged data in `tests/aggregation/test_ranking.py`.
