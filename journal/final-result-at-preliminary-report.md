# A final FHIR result was known at its preliminary report

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** "E. coli" without `issued` was known on day 2, although only the report of day 4 had it. That needed both reports in one import, or the result and its report in two.

**Cause.** The earliest report applied, and a later export's report skipped each result that had any time.

**Fix.** The first final report applies, or a later one that is not final, such as a correction. [A changed result](reissued-report-delayed-results.md) gets its last report. A stored result moves to a later report, unless its new column `has_issue_time` shows that the time is its own or a final report's.

**Wrong guess.** The last report first applied, so a summary on day 20 delayed the results of day 1, also those that release 0.5.0 had stored with their own time. An independent test found that.

**Limit.** A correction whose report arrives in an export before it keeps the time of the first final report, which is an expected failure, and rows of 0.5.0 do not move.

**Test.** `test_a_final_result_is_not_known_at_its_preliminary_report`.
