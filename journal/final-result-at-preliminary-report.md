# A final FHIR result was known at its preliminary report

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** "E. coli" without `issued` was known on day 2, although only the report of day 4 had it. That needed both reports in one import, or the result and its report in two.

**Cause.** The earliest report applied, and a later export's report skipped each result that had any time.

**Fix.** The last report applies. A stored result moves to a later report, unless its new column `has_issue_time` shows that the time is its own.

**Cost.** An unchanged result that two reports list can be known later than it was. Rows of 0.5.0 lack the column, so a later report also delays those with an own time.

**Test.** `test_a_final_result_is_not_known_at_its_preliminary_report`.
