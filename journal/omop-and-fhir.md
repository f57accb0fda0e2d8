# Importing OMOP and FHIR

## Problem

A hospital with OMOP tables or a FHIR bulk export needed a converter of its own. The converters gave different codes for one measurement,
and dated billing diagnoses at admission, which leaks the outcome.

## Design

**A source yields tables for the existing parser.** Each file of an export becomes rows of subject, time, code, value and roles. Dates,
units, corrections, undo and erasure are then the same code as for a CSV file. Writing MEDS files directly would have been faster, and a
second implementation of all of those.

**Billed records wait for their encounter's end.** The encounter may be in another file, or in a later export. The move therefore happens
in the store's merge, which has all rows of a subject. Until the end is known, a record has a time in the year 9999, and a later export
resolves it.

**OMOP's row identifiers are ignored.** Most ETLs number them anew in each run, and as a `result_id` they would correct unrelated rows.
The cost is that a row which a later export omits or moves stays stored. FHIR's identifiers are stable, so they are the key, and a bundle
of deleted resources retracts events.

**Codes without a vocabulary.** Many exports have no `concept` table, which has a licence of its own. 63 common measurements are built
in. Their LOINC check digits are tested, and some were compared with the mapping of mimic-code; none was compared with Athena. A concept
keeps its first code, so that a vocabulary added later does not split a feature.

## Measurements

CPU times of `benchmarks/standard_import.py`, with 3 threads on an overloaded Xeon, from two runs. All are measured.

| Export | Import | Peak memory | The same export appended | Peak memory |
|---|---|---|---|---|
| OMOP, 60 patients of the MIMIC-IV demo, 46 MB | 7 to 8 s | 0.7 GB | | |
| Ten copies, 447 MB | 50 to 51 s | 2.5 GB | 78 to 90 s | 3.4 GB |
| FHIR, 30 patients of that demo, 78 MB | 7 s | 0.55 GB | | |
| Ten copies, 775 MB | 43 to 45 s | 1.3 GB | 50 to 55 s | 2.5 GB |

With a synthetic vocabulary of 9 million concepts an import took 31 s and 1.5 GB, and a later one without that table 8 s and 1.9 GB.
In the three samples, none of 7,354 billed rows is before its encounter's end. The OMOP sample and SMART's synthetic FHIR sample share 47 codes.

## What tests by others found

- A misspelled `resourceType` dropped its resources silently. Unread files and resource types are now named.
- A filler end date, or an end before the start, was a discharge, and gave wrong labels. It now counts as no end.
- An imported site had no way to get a `held_out` split. `--held-out-fraction` gives one.

## Not done

A stay within another without `partOf`, two versions of a resource in one file, merged patients, and references by a search. The manual
lists them. No export of a real hospital was available, so the variants in the tests follow the specifications.

## Two misreads of a visit's dates

**Found by** importing each table again in other spellings of its dates. Both came from using a visit's times before they were resolved.

| Misread | Cause | Fix |
|---|---|---|
| A later export that wrote `16:20` for `16:20:00`, or another date order, stored each visit again | The key had the digits of the start's text | The key has the parsed start |
| With month-first dates, an emergency visit from 5/1 to 5/2 became a stay in hospital | Its length was that of the day-first reading, a month | The length uses the table's date order |

The order is taken from the rows read so far. If the first frame of a file has only ambiguous dates, the import asks for `--date-order`, although a later frame might settle it.
Carrying both readings to the file's end worked for the key, but not for the stay, which changes the number of events.
