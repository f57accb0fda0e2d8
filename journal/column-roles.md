# Column roles

## Problem

The import read five columns and dropped the others without a word. On the tables of the MIMIC-IV demo 2.2 (PhysioNet, ODbL 1.0) that
dated microbiology results at their collection, counted 2,478 doses marked `Not Given`, and made an admission's discharge columns
features at admission. Three checks of unread columns (units, dates, numbers) had each been added for one bug.

## Options

| Option | Result |
|---|---|
| Refuse every unknown column | Safe, but `ward` or `order_id` would need an option, so nearly every real file would. Not built |
| Roles by name only | Misses `befundet`, `lastUpdated` and `state`. A missed name is a silent leak. Not built alone |
| Roles by content only | A later time can be the result's, the discharge's or the export's. Content cannot say which, so it can only ask |
| **By name where that is certain; otherwise content raises one question, whose answer is stored** | Chosen |

An answer is stored with its header, and applies to a header with only more or only fewer columns. By column name alone, `status=` for a
table of beds would have hidden the status of laboratory results, and `time=prediction_time` would have broken the next event file. By
exact header, an added column would have lost `befundet=known_time`. A label file's value column is not stored: the next command may take
another task from the same table.

Statuses stay in the rows, and the reader excludes them, so that a changed rule needs no import. The cost is that other tools see them.

An end time delays a value (an infused amount), but not a row without one (the start of a drug). In a wide table, taking `dischtime` as
the end by its name would have been safe, but would silently withhold the insurance and the admission type. The import asks instead.

## Results (measured)

| MIMIC-IV demo table | Options besides `time`, `code` and `numeric_value` | Result |
|---|---|---|
| `emar` | None | 4,863 of 34,259 rows excluded, among them all 2,478 `Not Given` |
| `microbiologyevents` | `chartdate=date`, and answers for 5 columns of results | No row is known before its `storetime`. Two at 00:00 wait for the end of their day |
| `admissions --wide` | `dischtime=end_time`, and answers for the other later times | Every discharge column is known at `dischtime`, or at the end of its day if that is 00:00 |
| `labevents`, `chartevents`, `inputevents`, `procedureevents` | None | `storetime`, the unit, the text result, the status and the end are read where the table has them |
| OMOP `measurement` of the same patients | None | Imported with a warning. Release 0.4.3 refused it for mixed units |

The 127 spreadsheet and locale variants of an event and a label file gave no silent misread and no crash. One refusal was needless, of a
status in full-width letters, and is fixed.

## Wrong guesses

- The first version asked about each column in its own paragraph: six for `admissions`, seven for `prescriptions`. Columns of one role now
  share a question.
- `scheduletime` is later than a dose that was given early, and raised a question. The time of a plan is now harmless.
- A static wide table was exempt from the check of later times. `patients.dod` then became a static feature whose presence is the outcome.
- `not` in a status excluded `Not yet verified`, which is a preliminary result.
- `cancel_flag`, `dose_given` and `Patient Refused` passed the first patterns, which matched whole names and cells.
- Letting mixed units pass opened a gap: the reader compared units only with the schema's, so a schema without units pooled them. It now
  refuses that. The import still refuses if the mapping names the code, or if no code of the import would be usable.
- Two one-letter units were told from wards by the column's other cells, which let C and F pass beside `deg`. Any two known units of one
  code now raise the question, except in a column named for wards and for cells such as `M/S`.

## What stays undetected

A flag with an opaque name and opaque values (`obx_11` = `W`), a delay that is a duration (`turnaround_minutes`), and a wide outcome
column such as `died` in a table without any end time. The summary lists the first two as unused. The last is caught only if it repeats a
task's labels.
