# A few dates at 00:00 hid among other subjects' results

**Found by** reading the project's records. An independent test of the clients also found that a patient's 00:00 was a date when
scored alone and a time among 600 others.

**Cause.** The peak at 00:00 was compared with all events at other hours, so hourly series drowned it.

**Fix.** The reader also compares the subjects that have a code only at 00:00 with those that have it only at one other time. If
they exceed chance in a code of 20 subjects, only their events become dates. No event of the open data sets moves.

**Failed attempt.** Reading every 00:00 as a date, as under a budget, makes each subject independent and stops every such leak. It
delays 41,069 more of the demo's 916,166 events by a day, and changes 178 of its 245 rows at hour 24. So a date within a
subject's own hourly series, and a lone 00:00 in a small batch, stay [ambiguous](ambiguous-inputs.md).

**Test.** `test_a_few_dates_among_other_subjects_series_are_unknown_until_they_end`.

**An independent check of the fix** found that one patient who was admitted at midnight lost all first results. With times in
minutes, a real 00:00 was delayed at 2 of 93 real sites. A code now needs 4 such subjects, and the last hour of an export does not count. Fewer
dates, and the patient who is scored alone, are therefore open again. Test: `test_an_admission_at_midnight_keeps_its_first_results`.

**A second failed attempt** decided per subject: 00:00 is a date unless that subject has the code at another time of day. A patient is then read
equally alone and in a cohort, but worse in both directions. These are 2,000 hourly stays of PhysioNet 2019, with calendar times:

| | By cohort | By subject |
|---|---|---|
| Real results that are a day late | 0 | 522, in 101 subjects |
| If half of the creatinines have only a date: those that leak, of 2,543 | 0 | 1,647 |

Requiring another whole hour gave the same counts. Neither the schema nor an export can record the reading, because both serve all hospitals, and
one hospital writes dates for a code that another has with times.

No rule can do it. The record `1,2024-06-01 00:00,X` must be a date if all other subjects have `X` at 00:00, or it leaks. It must be a time if
they have it at every hour, or an admission at midnight loses its results. Alone, it can equal only one of those two readings.
