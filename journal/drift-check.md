# Drift in new patients started no cycle

**Found** by a review of the project's record. Release 0.4.3 started a cycle at a 2% change of the validation loss. Commit 5ecad47e replaced that by the sites' test for revisions, which ignores new subjects, and
deleted its tests. A drift then waited for 20% of growth.

| Option | Verdict |
|---|---|
| Each site tests its new subjects, and sets the flag of a revision | Not built. A small site has no power, however large the federation is |
| The sites report again, and the coordinator compares two reports | Not built. An absence would look like a drift, and repeated reports isolate an absent site |
| **The sum of each site's change of its own loss, as in 0.4.3** | It is 0 for unchanged data. It travels in `loss_sum`, under the reports' noise, so the update keeps its layout |

The thresholds are those of 0.4.3. That release scored the model in every validation round, to flag a change. Now a changed label count makes a check due, and otherwise one runs each day.

**Tests.** `tests/aggregation/test_drift.py` has the deleted ones, in which a change of the loss now comes with a new subject. `tests/learning/test_new_patients.py` runs the sites' code.

**Cost.** A site scores its validation subjects once more after a cycle, and for each check. Sites with a privacy budget send no report, so their drift is still not seen.
