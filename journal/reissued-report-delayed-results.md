# A reissued report delayed unchanged results, and another report released a corrected one (partly open)

**Found by** an independent test of [the previous fix](final-result-at-preliminary-report.md).

**How it showed.** A final report of day 1 was issued again on day 20 with a further result. In one import, the unchanged first result was known on day 20, which no release had. Two reports without an `id` counted as versions of one. And a value that was corrected on day 4 was known on day 2, when another final report had listed the result.

**Cause.** The reports' versions decided whether a result had changed.

**Fix.** The result's own versions decide. It has changed if the import has two of them with different codes, values or members, or if its status is a correction. It is then known at its last report, as are the members of a changed panel. A preliminary version does not count if a report that is not final accounts for it. Any other result gets the first final one among the reports' last versions. Reports without an `id` are separate.

**Wrong guesses,** which a further test found. All versions of a report first counted, so a value that had changed overnight got the time of the report's first version. Keeping a version only if each later one lists more results still released a value 27 hours early when the report did both. And an empty `registered` version counted as a change.

**Cost.** A later summary delays a corrected result, and one whose preliminary value has no preliminary report. The export does not show which report brought the correction.

**Still open.** The extended report still delays its unchanged result: the export equals one that has only the last version of a corrected result, and a delay is the reading that cannot leak. `meta.lastUpdated` could separate the two where the export has it, which was not tried.

If only an earlier import has the former value and the status stays `final`, the export equals an unchanged result with a summary. Comparing it with the stored value would last only until the next complete export repeats it.

**Tests.** `test_an_extended_report_does_not_delay_an_unchanged_result` and `test_a_corrected_result_is_not_known_at_another_earlier_report`, each with its open case.
