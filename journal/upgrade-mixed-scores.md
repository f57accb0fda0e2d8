# After the upgrade from 0.4.0, the best version could be an obsolete one

**Found by** an independent test of the operator's tools.

**How it showed.** The sites corrected their labels during the upgrade, and `admin retrain` followed one round later. The best version had a true AUROC of .591 against the latest's .777, with a lasting alert to use it.

**Cause.** The upgrade scores a converged model once more. That score of the new data was ranked with the earlier ones. The [check at a cycle's start](best-version-across-a-shift.md) then compared two scores of the new data, and found no change.

**Fix.** That check also runs for the report after the upgrade. Dropping all earlier scores there would have lost a true best version and its alert.

**Cost.** One field in the listing of metrics. **Test.** `test_the_report_after_an_upgrade_is_ranked_only_against_scores_of_the_same_data`.
