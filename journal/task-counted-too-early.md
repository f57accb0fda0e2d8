# Under a budget, a task that started with few labels never joined

**Found by** an independent test of the site client.

**How it showed.** Sites first ran with one label of a task, and then appended 2,000. The task stayed excluded, and `site check` gave the old count as current.

**Cause.** A task was counted once for each budget.

**Fix.** The site counts its tasks below the minimum again at the 1st, 8th, 64th and 512th change of their label files, unless that would take its last round. A new task or budget restarts that series.
The trigger is the time at which files change, which the bound does not cover anyway. The test's task now reaches an AUROC of .76, against .75 with all labels from the start.

A first version had a series for each task, and counted all tasks. An independent test showed that the noise then moved tasks across the minimum and restarted their series: 5 counts in 7 nights, and an admitted task dropped.

| Option that was not built | Obstacle |
|---|---|
| Counting when the exact count has grown | The decision would reveal a subject |
| Counting after every change | Nightly appends would spend the budget in 20 days |
| The sparse vector technique | It is charged in advance, also at sites whose data never changes, and needs a margin of a few hundred subjects |

**Cost.** 5% of the budget for each count, and so one update of the default 10 for the first. A rewrite of unchanged labels counts too, because a test of their contents would reveal a new subject. Labels that arrive after the first change wait for the eighth, or for an edit of the budget. The ledger has the new fields `label_fingerprints` and `label_change_count`.

**Tests.** `tests/site/test_recounts.py`.

## Replaced

[A private test of the counts](growth-detector.md) now decides when to count again.
