# A corrected OMOP or FHIR record kept its old events

**Found by** independent tests of a user's first steps, of the sources and of the clients.

**How it showed.** After a disposition was corrected from `exp` to `home`, or `deceasedDateTime` was removed, the mortality label stayed
true. A cancelled discharge, a withdrawn panel and an absent result stayed. A billed diagnosis stayed at a visit's former end, also after
`undo`, and got an earlier stay's end if the visits were numbered anew.

**Cause.** A version corrected only the codes that it still had. A billed row forgot its rule and its exported time once it had moved, and
exports were joined by `visit_occurrence_id`.

**Fix.**

- `source_records.py` compares whole records before the merge. A resource without events gives a marker row. An event that the new version
  lacks is removed, or retracted as of `issued`, so that earlier prediction times keep it. `meta` orders two versions in or between files.
- A billed row stores its rule, its encounter and its exported time. Its time is a function of those and the current encounters, and is
  computed again whenever a subject's encounter changes.
- A visit keeps its first identifier, found by its concept and start. A new visit with a stored one's number gets another.
- An OMOP row stores its identifier, which corrects it unless the table was numbered anew.
- A FHIR resource that a stored one of another patient equals in `id`, code and time has moved, and is removed there.

Trusting every OMOP identifier was rejected. If each night's changes are numbered from 1, about 200 of 76,000 rows get a stored number of
their own patient (calculated for 1,900 patients and five nights). Most collide with other patients, so a vote by table detects that. A
row that neither this vote nor a repeated row decides raises [the question](correction-or-second-result.md).

**Wrong guess.** Removing a withdrawn event could empty the directory, which then was unreadable. A subject keeps one retracted row.

**Still open.** A row that a complete OMOP export omits stayed until [a later fix](omitted-rows-stayed.md). Merged patients stay two subjects. A billed row of 0.5.0 lacks its exported time, and so follows its encounter's end in either
direction.

**Cost.** See [the order of imports](order-of-imports.md).

**Tests.** `test_record_versions.py`, `test_an_undo_moves_a_diagnosis_back_from_the_undone_discharge`, and the OMOP and FHIR kinds of `test_import_order.py`.
