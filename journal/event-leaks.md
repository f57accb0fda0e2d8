# Events that reveal an outcome, and results that are text

**Partly replaced:** [input-check](input-check.md#dates-among-times-of-day) has today's rule for events at 00:00.

**Problem.** Four ordinary exports gave an AUROC of 1.00 or a feature without information, and `site check` reported
nothing. Each figure below is from 60 subjects and 5 rounds, where nothing to learn scores about 0.74.

| Input | Before | Now |
|---|---|---|
| An outcome with only a date, on the day of the prediction | 1.00 | 0.74 |
| An outcome dated 1970-01-01 | 1.00 | 0.73 |
| An outcome of which 8 of 24 events have no time | Those 8 were static | Ignored, 0.74 |
| A wide table's label column | 1.00 | Not in the schema |
| `yes` and `no`, which decide the label | 0.73 | 1.00 |

Most rules are in the reader, not in the import, because stored directories and other tools' have the same faults.

## Dates

Moving dates at the import is not enough: the MIMIC-IV demo in MEDS stores them as timestamps at 00:00. 221 of its 722
procedures preceded an admission of the same day; now none does.

| Option for 00:00 | Verdict |
|---|---|
| Move every 00:00 | Delays 1 in 24 results of hourly data by a day |
| Decide per code, with a minimum count per code | Misses most procedure codes, which have one to three events |
| **Decide per code, with one minimum count for the directory** | Finds all 722 procedures, 58 HCPCS events and 2,838 outpatient measurements. It also moves 30 events of other rare codes |

1 January is no evidence, because relative times start there. The test uses local time: 08:00 in China is 00:00 UTC.
The features of PhysioNet 2012 and 2019 are bit-identical. The rule needs a pass of its own over three columns: a first
load of PhysioNet 2012 took 6.2 to 7.9 CPU-seconds against 6.2 to 6.9 (three alternating runs on a loaded machine).

A prediction time that is only a date stays at 00:00, since its end would show that day's outcome. A table whose features
and labels share one date therefore needs `--prediction-date end`. Inferring that from the other times was rejected: one
appended event would change the meaning of every label.

## Events without a time

The old rule ignored them below 5% of a code's subjects, refused them up to a third, passed them above, and counted only
events with a value. Now they are ignored whenever the code's timed events are as common or follow a prediction. The
exception is a baseline: a value without a time in most of the subjects that also have a timed series.

## Label columns

The name alone would drop creatinine from a task `creatinine`. The values alone would drop any perfect predictor, and need
a join of all events with all labels. The rule needs both. Refusing at the import was rejected, because the events may be
stored before the labels arrive.

## Text

Categories become codes, as in MEDS's own `GENDER//F`. Storing those rows would make an append find and remove them when a
result is corrected, so the reader derives them. Any word after a number was not taken as a unit, because `4 West` and
`4 East` would be refused as two units; the units are a list. With `s` in that list, MIMIC's `Normal <3 Seconds` and
`Abnormal >3 Seconds` both became 3, so a category that states its range stays text.
