# A challenger without any known gain is promoted (open)

**Found by** reading the project's records.

**Cause.** With under about 50 validation subjects, or with privacy budgets at all sites, a gain is unknown and counts as its prior mean. That is 0 for unchanged data, and a sum of 0 promotes.

| Option | Why it was not built |
|---|---|
| A tie keeps the served model | `admin retrain` would never take effect in such a federation, although it is the repair for most faults in the changelog |
| A tie keeps it, unless the cycle has a cause that favors the challenger | Every other cause does: changed data, a repaired mark, new codes, withheld labels or new settings. So nearly nothing would change |

Without evidence, two models of the same data have the same expected quality. A fix needs a comparison that works with fewer subjects.

**Test.** `tests/aggregation/test_unknown_gains.py` is its expected failure.
