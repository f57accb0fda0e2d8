# Each further cycle on unchanged data lowers the scores

**Found by** an independent test of the core. Over eight `admin retrain` commands on PhysioNet 2019, `aki_after_24h` fell from an AUROC of .834 to .813.

**Cause.** Every cycle trains the encoder on the same subjects, and no held-out subject stops it. A generated task with 3,000 subjects has R² .464, .451, .440 and .436 after one to four cycles.

**Not fixed.** A peak of 0.08 in place of 0.25 kept that fall under .01, but a task with corrected labels then reached R² .42, not .68. A request looks the same in both cases, because corrected labels have the same counts.
The sites' flags of changed validation data cannot choose the peak either, because a request can come before any site has validated its new labels. Nor can the reports stop a cycle: a small federation's
[reported R²](weak-task-memorized.md#held-out-subjects) has a standard error of .17, and the fall is .01.

**Test.** The expected failure in `tests/learning/test_weak_tasks.py`.
