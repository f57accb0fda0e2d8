# A divided audit skipped the refused rounds between its ranges

**Found by** an independent test of recovery. Both halves passed a backup that could not be restored.

**Cause.** A range ran from its first version's round to its last version's.

**Fix.** A refused round belongs to the next version, or to the latest one, and the sequence is checked from the parent
on.

**Test.** `test_a_divided_audit_omits_no_refused_round`.
