# A finished FHIR stay without an end counted as ongoing

**Found by** an independent test of OMOP and FHIR exports.

**How it showed.** A patient who had gone home was "in hospital" after a week, and a death a month later was a death in hospital.

**Cause.** No event stated a discharge at an unknown time.

**Fix.** Such a stay has `HOSPITAL_DISCHARGE//UNDATED` in the year 9999, like `UNDATED_DEATH`. The templates' predicate already matches it, so no definition changes. `stays` then gives no label to the patient's stays without a discharge. The Encounter's next version replaces the event.

**Rejected.** A discharge at the time of the admission needs no change of `stays`, which gives such a pair no label. But it would end a preceding stay that a transfer joins to it, and give the length 0 under a definition without `stays`.

**Cost.** A later stay of that patient has no labels while it is ongoing.

**Still open.** A definition with the exact code `HOSPITAL_DISCHARGE` does not see the event. A further test found that too late for a fix.

**Tests.** The three with `finished_stay_without_an_end` in `test_standard_labels.py`.
