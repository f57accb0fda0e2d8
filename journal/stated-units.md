# Stated units before ranges

## Problem

The [inspection](data-inspection.md) guessed a unit from the values' range alone. It refused 6 of 240 real ICU sites and 9
of 300 one-ward batches, all for low troponin, and every hospital with young patients. Labels in days passed for hours, and
haemoglobin in mmol/L for g/dL. Absent codes were refused by their share, so a hospital without an ICU was refused, while
a site that renamed every diagnosis passed.

## Design

The schema, the summaries and the tasks carry a unit. Two stated units decide by name. The range decides only where one is
missing, which is the case in every older schema and in both PhysioNet sets. The range tests keep their limits. A
deviation that a selection of patients explains became a warning, so no value that was refused for its range is silent
unless the stated units agree.

| Option | Verdict |
|---|---|
| Convert between stated units automatically | Not built. The common pairs need a molar mass, and so the meaning of each code |
| Skip the range wherever the events state a unit | No: with an older schema, creatinine in µmol/L would pass |
| Skip the range when both units agree | Nearly. A 5% tail at 30 std is still refused, because an export can state a unit that its values lack |
| Quantiles in the schema | Not built. A schema that can be derived again can have units |
| The label unit as a column of the label files | No: MEDS defines the label columns, and a site could not add it without rewriting them. It is `unit.txt` |

## Telling a case mix from a unit, without stated units

Data: PhysioNet 2019 and 2012, as 240 sites of one ICU type (55 to 204 stays), 500 batches of 10 to 100 stays of one
ICU type, 100 sites of 100 or 500 stays, and 56 selections by age, urea nitrogen and creatinine. Wrong units were 27 pairs of
a code and a factor, applied to each of the 840 unselected groups.

| Rule | Result |
|---|---|
| A unit keeps the coefficient of variation, and a selection narrows it | Failed. Healthy patients' urea nitrogen has 0.27 to 0.69 of the schema's, but 5% of the sites in mmol/L have under 0.57, and calcium in mmol/L has a median of 0.38 |
| **The lower quartile is at least half of the schema's log-normal one** | Accepted all 11 valid urea nitrogen cases, and none of 619 in mmol/L |
| Troponin: 15% of the subjects tie at the minimum | Failed both ways. It accepted 37 of 533 bilirubin cases, and refused up to 5% of batches with 5 to 8 troponin results |
| Troponin: the lower quartile is a few steps of the last decimal, and 100 to 3,000 times below the mean | It looked perfect with rescaled values, whose decimals are not round. With real mg/dL values against a rescaled schema, it accepted 161 bilirubin cases |
| **The same with 225 to 3,000** | Below. The lower limit was fitted to these data |
| **An age, or a stated unit that no conversion fits** | No statistic separates ages of 25 (ratio 2.5) from phosphate in mmol/L (3.1), so this uses the name |

No rule accepts high values. Creatinine at a renal ward (4 times the mean, narrow) looks like calcium in mg/dL against a
schema in mmol/L. All 8 such selections are still refused until the units are stated.

## Result

Refusals by the loader. The batches and selections are other random draws than those above, from the same stays.

| Valid data, without units | Before | After |
|---|---|---|
| 240 sites, PhysioNet 2019 | 6 | 0, with 6 warnings |
| 300 one-ward batches, PhysioNet 2019 | 9 | 0, with 9 warnings |
| 200 one-ward batches, PhysioNet 2012 | 0 | 0 |
| 48 selections of young, old or healthy patients | 25 | 0, with 25 warnings |
| 8 selections with creatinine over 3 mg/dL | 8 | 8 |

The range tests refused 12,598 of 16,078 wrong-unit cases before, and refuse the same ones now, both with rescaled values
and with a rescaled schema. The troponin rule depends on the schema: with a mean of 4 in place of 7.2, up to 2% of batches
with 5 to 15 results from the healthiest ward are still refused.

## Labels

The limit of 4.5 lies between a site with three times the mean and weeks against days. The table counts the sites that
leave out the task after their labels are multiplied by a factor.

| Task | Sites | 1 | 3 | 1/3 | 7 | 1/7 | 24 | 1/24 |
|---|---|---|---|---|---|---|---|---|
| Peak creatinine | 240 | 0 | 0 | 2 | 211 | 226 | 240 | 240 |
| Remaining hours, hourly | 240 | 0 | 0 | 0 | 139 | 239 | 240 | 240 |
| Length of stay | 120 | 0 | 0 | 4 | 113 | 120 | 120 | 120 |

With 10 subjects a site, a factor of 24 was found at 1,199 of 1,200.

## Absent codes

Matching a local code to an absent one by its mean and std fails: HbA1c looks like PEEP, and vitamin B12 like a tidal
volume. Names are the evidence instead. Only separators and the dot of an ICD code match silently, because other
punctuation has meaning (`A+` and `A-`, `12.5` and `125`). The MIMIC-IV demo under its default schema gives:

| Change | Before | After |
|---|---|---|
| No ICU events | Refused | A warning with all 69 absent codes that have values |
| Diagnoses with dots | Ignored silently | Matched |
| Diagnoses with another prefix | Ignored silently | Refused, with the pairs |
| Diagnoses with opaque names | Ignored silently | A warning |

The cost: opaque local names for under 80% of the codes with values, or for the codes without values, are now a warning.
They cannot be told from a hospital that has other tests.
