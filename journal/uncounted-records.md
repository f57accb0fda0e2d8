# Records, files and mapping lines vanished without a word

**Found by** an independent test of OMOP and FHIR exports, and then by a reading of each branch of the readers that gives no event.

| How it showed | Fix |
|---|---|
| A report's contained results, a bundle within a bundle, and a `.json` file were not read | They are. Other files that may have resources are named |
| An Encounter without a start or a subject's reference, a visit without a start, a `visit_detail` outside of intensive care, and a resource without a code or a result were dropped | Each is counted with its reason and first line |
| A report's references and a resource without events counted as imported rows: all 3,794 dispenses of the MIMIC-IV sample, which have no time | They do not |
| The `year_of_birth` `1,981` was refused | The separator is removed |
| A misspelled `local_code` in the mapping did nothing | An import names each unused line. A load names one whose `code` has no event, or that resembles an unmapped code |

**Cause.** The readers had no way to add to a file's summary, so each filter was silent. `ReadReport` is that way.

A load first named every unused line. That warned whenever a scored cohort lacked a local code that the site's other patients have.

**Cost.** None measured. A discarding line is checked only by an import, because a load's profile lacks the discarded codes.

**Tests.** `test_standard_omissions.py`, and `test_a_record_without_an_event_is_counted_and_not_imported`.
