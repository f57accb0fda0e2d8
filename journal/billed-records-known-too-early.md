# Billed diagnoses and late results of OMOP and FHIR were known too early

**Found by** an independent test of the sources, and the last row by reading the record. A diagnosis that was known on the first day took a
predicted risk from .06 to .69.

| Input | Cause | Fix |
|---|---|---|
| A diagnosis at the admission's time refers to visit 0, or to one that is not exported | A visit without a start counted as begun | It belongs to the stay on its day |
| A Condition refers to a ward's Encounter | The ward's own end was used | An encounter within a stay ends with that stay for billing |
| The status of a final diagnosis in CDM 5.3, or of a cause of death | A list of late statuses | Those are listed too, and any status that is not known to be early is late |
| A Procedure has an ICD and a SNOMED coding | Each coding was judged alone | One billed coding makes all billed |
| Only `Encounter.diagnosis` links a Condition | It was not read | The start of the encounter stores the links, so the two may come in any exports |
| A report names a panel, whose `hasMember` has the organism | Only `result` was followed | Members get the panel's time, through any depth |
| The report is in a later export than its result | Reports applied only to their own export | The report dates the stored result |
| An OMOP culture has its result at the specimen's time | OMOP has no time of reporting | The result is known 5 days later |

**Nesting follows the times, not `partOf`.** That also covers OMOP's nested visits and the wards that 0.5.0 stored without a parent. The same
mistake was in the search for the stay on a record's day, which found an inner stay that had ended. Only a ward waits for an open stay:
a stay that is never closed would otherwise withhold the diagnoses of all later visits.

**Cultures.** Moving them to the discharge was rejected, because the sepsis template needs the specimen's time. Labels ignore `known_time`, so
they are unchanged. Cultures are 26 LOINC codes, and local codes with "culture" in their name.

**Wrong guesses,** which an independent test found. A late report first copied the stored result into its own export, and that copy then
overruled a missed export's correction. The journal now keeps the report. A urinalysis "with reflex to culture" counted as a culture.

**Cost.** Such records are features later than before, also a culture that was reported on its second day. Events have the column
`linked_ids`, in the unreleased batch format 2.

**Still open.** Other OMOP results [got a delay later](omop-laboratory-results-known-too-early.md), which leaves a part of the leak. With times that are all in UTC and no `time_zone`, a date ends in UTC: the later reading would change the inputs of every
approved version at such a site. Both are expected failures.

**Tests.** `tests/data/test_standard_leaks.py`.
