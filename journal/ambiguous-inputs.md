# Inputs with two valid readings

**Problem.** The project's records list data that is misread or falsely refused. For the rows below, one input has two valid
readings, so no rule is right for both. Where a refusal would hit ordinary valid files, the product takes the first reading.

| Input | Reading taken | Other reading | What settles it |
|---|---|---|---|
| In hourly data, a code has as many events at 00:00 as at 06:00 | Times | Some are dates | A CSV date, or the type DATE |
| One patient is scored, whose only event of a code is at 00:00 | A date | A time, as other patients may show | `verified` = `times` |
| `X` is 170 without a time, in a subject that has no other `X` | That of the other subjects; alone, static | A result that lost its time | Its time, or `verified` = `times` |
| Code `X1` has the result `4280`, and there is no schema yet | A measurement, such as a birth weight | A diagnosis | A mapping line to `DIAGNOSIS` |
| `K,50` is stored, and a later export has only `K,5` for that subject and minute | A correction | A second result | Exporting both |
| An event file has an older modification time than an imported one that added later rows, but a still later row | A newer export that was copied first | A missed export, after a file that corrects its rows | Importing in order |
| `K,4` is stored at 00:00, and `K,5` follows with only that date and `--dated-results replace` | A date, as 0.2.0 and databases write it, and its correction | A timed result, and a dated one | Exporting both |
| A code has only 00:00, beside times of day | Dates | A drug that is due at midnight | `verified` = `times` |
| All times are UTC, and a code has only 16:00 | A daily event | Dates at +08:00 | `metadata/import.json` |
| Another tool, or a release up to 0.4.1, has stored a label at 00:00 UTC | As in 0.4.1: timed results up to that instant, and dated ones up to the previous date | Only a date, or only a time | Appending it again, or the type DATE |
| Such a label, and one at that date's local midnight; then a dated correction | Two labels, of which the second is corrected | One label that was stored twice | Importing the task's labels anew |
| +08:00 is stated, and a code has only 00:00 UTC | Dates if the column or the import's record shows that they were written in UTC, or else a daily result at 08:00 | The other of these | Times with their offset, or `verified` = `times` |
| A summer date in UTC data at -07:00 | For a label with a date or at 06:00 UTC, a day from 06:00 UTC, as in Denver | From 07:00 UTC, as in Phoenix | `time_zone` |
| A long file has `K,NA` | A test without a result | An unmeasured cell of an unpivoted table | Omitting the row, or `--wide` |
| `{"format_version": 1, "utc_offset_seconds": 3600}` | London's summer, recorded by 0.4.0 | Berlin, stated by editing the number | Removing `format_version` |
| Creatinine at hours 0, 24 and 48, beside hourly codes | Days of the stay | A test every 24 hours | `verified` = `times` |
| `X,50` is stored at hour 24 or a verified 00:00, and `X,5` follows with `--dated-results add` | A second result of that day | A correction of that instant | `--dated-results replace` |
| `K,50` is stored at 16:00 in a column with the zone UTC, at +08:00, and `K,5` follows with only the next date | A timed result, and a dated one | A date, and its correction | The stored time in the correction |
| Under a budget, an event in UTC is at 23:00 of the standard offset in summer | A date with daylight saving time | A time of day | Times with their offset, or `verified` = `times` |
| `DIABETES` never has a time, and does not select the positives | A history at admission | A discharge diagnosis | Its times |
| One diagnosis on 1987-06-05; or many on one day within 5 years of the rest | Real | A placeholder | A listed placeholder date |
| Code `X` equals a label, under an unrelated name | A perfect predictor | The label | The column's name, or a mapping line |
| Magnesium 1.65 under a schema of 2 mg/dL, without a unit | Lower values | mEq/L | Stated units |
| Creatinine 7, stated as mg/dL | A dialysis ward, with a warning | mg/L | Nothing but the hospital |
| A few calciums of 1.2 among 8.5 | Entry errors, clipped | Ionized calcium | Two codes |
| Labels of 3 times the task's mean | Longer stays | Another unit | `unit.txt` |
| Half of the schema is absent, and there are other codes | Other tests | Opaque local names | The mapping |
| A file ends in `13`, in its last column and without a line break, and the code has such values | 13 | 139, truncated | A `.gz` file |
| A code's only result is `None` | An event without a value, as Python writes it | 0 | `no`, `none` or a positive result |
| A changed value in a file without checksums | The value | Corruption | Page checksums |
| Labels with a prevalence of 50% | The hospital's | A case-control sample | `site export --shared` |

These are refused, with both remedies in the message:

| Input | Readings | Remedy |
|---|---|---|
| Creatinine 7 without stated units | A renal ward; mg/L | Stated units, or `verified` |
| Haemoglobin 7 under a schema of 11 g/dL, without a unit | Anaemic patients; mmol/L | Stated units, or `verified` |
| A static code selects the positives | An outcome; a perfect predictor | Its times, or `verified` = `times` |
| A static value is below 30 for 92% of the positives, and for few others | A discharge status with entry errors; a gestational age | Its times, or `verified` = `times` |
| Few labels at a fifth of the task's mean | Short stays; another unit | `unit.txt` |
| 3 subjects share a time 5 years before the rest | A study's start; a placeholder | `verified` = `times` |
| `WEIGHT,720` is stored, and a file ends in `WEIGHT,72` for that subject and time, without a line break | A correction; the stored row, cut by one byte | A final line break. That the source never writes one does not show that this copy is complete |
| A column `unit_name` has only `A` and `C` for one code | Two units; two wards | `--rename` |
| 0.4.1 recorded 6 February as its newest file's latest time, and an older file has a correction and a row of 7 February | A newer export that was copied first; a missed one, because that record stands for 2 June | A new modification time, or a current export |
| A file whose only date is `03.04.2024` | 3 April; 4 March | `--date-order`. Remembering an earlier file's order would misread a second source |
| `no` only in `text_value`, under an older schema | 0; an event, as the model was trained | A mapping line |

The MIMIC-IV demo, PhysioNet 2012 and both hospitals of PhysioNet 2019 load without a refusal or a warning.
