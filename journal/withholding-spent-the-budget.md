# A site that withheld all of its tasks spent its budget in validation rounds

**Found by** an independent retest of [the fix of false alarms](withholding-without-end.md). Release 0.5.0 did not have the bug.

**Symptom.** In a converged federation, the site's spent ε rose from 5.21 at version 47 to 5.98 at version 75, without a bound.

**Cause.** It released its tables in every round, also after the cycle's end. The repeats of a refused round were charged too.

**Fix.** `LabelChecker.release_tables` pays once for each version of a running cycle, and never in a validation round.

**Cost.** Between cycles, such a site gathers no evidence. Its withholding ends in the next cycle, or when its data changes or it restarts.

**Test.** `tests/learning/test_withholding_budget.py`.
