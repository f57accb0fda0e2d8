# After the upgrade from 0.4.0, the best version could be an obsolete one

**Found by** an independent test of the operator's tools.

**How it showed.** The sites corrected their labels during the upgrade, and `admin retrain` followed one round later. The best version had a true AUROC of .591 against the latest's .777, with a lasting alert to use it.

**Cause.** The upgrade scores a converged model once more. That score of the new data was ranked with the earlier ones. The [check at a cycle's start](best-version-across-a-shift.md) then compared two scores of the new data, and found no change.

**Fix.** The earlier scores are dropped if the report after the upgrade is significantly lower. That report has no change flag, so a cycle that directly follows it drops them too.

**Failed attempt.** 3ae6595 ran the whole check at that report. An independent test found that 30 appended subjects then cleared a true alert, and moved the best version from AUROC .867 to .644. It also missed the change if one of three sites was upgraded a round late.

**Cost.** One field in the listing of metrics. **Tests.** The last two of `tests/aggregation/test_ranking.py`.
