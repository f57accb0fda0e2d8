# One overstated label count stopped a head and hid growth

**Found by** an independent [check of the changed tests](changed-tests-review.md). With 10⁶ labels stated beside six sites of about 43, a fresh head's step was a thousandth of its former size
while that site was absent, and a tenfold growth of the others started no cycle.

**Cause.** For [truly large sites](sample-taken-for-the-site.md), the delivered fraction and the cycle's counts had become uncapped.

**Fix.** An absent site counts beyond the cap only up to the most subjects that a sum of the task has had. Growth is also measured under the cap of the cycle's first round, so
a higher median alone is no growth.

**Failed attempt.** Capping every absent site. A cell is the range over three seeds, in one process.

| Case | Before | Always capped | Fix |
|---|---|---|---|
| Mean risk for a pooled .113, with a site of 12,000 beside six of 100. It misses a tenth of the rounds | .110 to .115 | .114 to .124 | .110 to .115 |
| It is absent from version 4 on | .127 to .138 | .228 to .246 | .127 to .138 |
| The squared error that the head removes, with an absent site of 300 that states 10⁶. With its true count: .149 to .159 | .138 to .148 | | .148 to .158 |

**Limits.** A head that 0.4.0 trained takes the registered counts as confirmed, because a large site may be absent during the upgrade. While the site that overstates delivered, it
weighed in `coverage` and hid the return of other sites, until a [later fix](overstated-count-hid-returns.md). A site that also overstates the count in its update is not caught.

**Tests.** The overstated counts of `tests/aggregation/test_planning.py`, and the last test of `tests/learning/test_outages.py`.
