# The sentinel 9999 made a patient septic

**Found by** an independent test of the clients. Release 0.5.0 had the same result.

**How it showed.** A creatinine of 9999 had doubled, and the platelets after a 9999 had halved.

**Cause.** A definition ignored only fillers from 99999, and those two predicates have no upper limit.

**Fix.** A change from a baseline ignores exactly 9999, also in the definitions that federations already have.

**Rejected.** A `value_max` in the template needs a unit, and would silently remove the platelets of a site that counts them per microliter. Ignoring 9999 in every predicate would lose a result at an assay's limit. 999 is a real count of platelets.

**Still open.** A mapping's factor converts the sentinel before a predicate sees it. A further test found that too late for a fix, and `test_a_converted_sentinel_is_no_change_from_the_baseline` shows it.

**Test.** `test_a_sentinel_is_no_change_from_the_baseline`.
