# A second OMOP stay with a stored start time replaced the first, and its death

**Found by** an independent test of appends.

**How it showed.** With a default start of 12:00, an export of only changes had a same-day stay beside a stored fatal one. The stored discharge and
`HOSPITAL_DISCHARGE//DIED` were deleted. Release 0.5.0 did the same.

**Cause.** A start with a time of day counted as proof that two identifiers are one visit. It also counted as evidence that the table was numbered anew, so
removing the first rule alone still let the second stay close an open one.

**Fix.** A shared start proves nothing, as with dates, and `--changed-visits` decides. Telling default times from real ones, such as whole hours, was rejected as a guess.

**What failed.** Without any exception, complete exports that are numbered anew stopped at the question whenever few visits had ended. A start time therefore still counts
if other rows show that the exports overlap under new identifiers, because such an export would have both stays. That evidence can be missing when a first export is
applied again after a missed one, in a directory of three patients: `test_import_order.py` now answers the question truthfully for renumbered exports.

**Cost.** An ETL that exports only changes under ever new identifiers stops once.

**Tests.** `test_a_second_stay_with_the_same_default_start_time_removes_no_discharge` and the two tests after it in `test_ambiguous_appends.py`.
