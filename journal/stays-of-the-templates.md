# The templates gave wrong labels to stays with several parts

**Found by** an independent test of OMOP and FHIR exports, and by a test as a new user.

**How it showed.**

| Input | Label |
|---|---|
| An ICU visit within a fatal stay | The inner one survived and had a readmission label. The outer one had none, or was `discharged` |
| 30 hours in the emergency department before an admission | A survivor, readmitted after 5 minutes |
| A death 3 hours before the recorded discharge | 30 days without readmission |
| A death without a discharge, or with only a date in the week's last hours | `in_hospital` or `discharged` |
| A death in hospital with only a month | A survivor |
| A planned encounter, or a registry's death, after the last record | Complete follow-up |

It is not rare. Of 151 labelled stays in the OMOP sample of MIMIC-IV, two continue within 15 minutes as another, and a third, which had no label, encloses one.

**Cause.** Each template paired an admission with the next discharge. `_DATA_END` was the last time of any stored row.

**Options.**

| Option | Result |
|---|---|
| More windows in the templates | They cannot count depth or negate. The middle one of three inner stays stays a survivor, and every stay with an ICU visit loses its label, which removes the sickest |
| Joining visits in the import | It depends on the order of exports, needs a new import, and misses plain tables and other tools' directories |
| Joining them for every definition | It changes the labels of ACES definitions |
| A key `stays`, which the templates use | Chosen. One function pairs the events, after the mapping, for every source |

**Fix.** `stays.py` gives each discharge to the last open admission, joins overlapping and transferred parts, and ends a stay at a death. Where the
records allow two readings, as after an admission without a discharge, the trigger has no label. `_DATA_END` omits excluded rows and deaths.

A stay of under 24 hours is not joined to the next, as an emergency visit of that length is no stay. A death with a time of day is not moved to an
earlier discharge, because `first: [death, discharge]` would then give another class.

**Cost.** The templates have new hashes, which each site must accept, and release 0.5.0 refuses the key. A real readmission within 6 hours counts as a
transfer. All six templates take 7.2 s of CPU instead of 5.0 s for 10,000 stays, on one overloaded core. The first version took 9.8 s, most of the
difference in small Polars queries for each predicate.

**An independent test of the fix** found that overlapping daily files repeat an admission's row, which removed the stay's labels: it equals an ICU visit at the
start of an ongoing stay. Only OMOP and FHIR store each encounter once, so elsewhere a second start at one time now counts only if it has its own end. It also found
that the discharge of a same-day stay closed an admission of years before, because the ends of a time were paired before its starts. Pairing all of them
after the starts then lost the labels of same-day transfers, as a second test found. The earlier stay's age and the next event now decide. That test
also led to a stay of no length, as dates give it: the windows took a later stay's discharge for its own, so it now has no label.

Its 1,500 random dated histories then gave no wrong or missing label from a table, overlapping files or OMOP, if stays are two days apart. At one day, 24 stays
count as fatal because the death is in a same-day stay of the next date, which is within the template's stated 24 hours, as in 0.5.0.

**Still ambiguous.** In a plain table, several stays that start on one day and overlap further ones can equal repeated rows. A random test found one such history of
five stays, whose admission was then read a day late.

**Tests.** `test_stays.py`, and those of stays in `test_standard_labels.py`.
