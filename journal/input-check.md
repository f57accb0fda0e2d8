# An independent check of the input fixes

An independent check repeated every known failing input through the `mtfed` command, and then tried about 190 new files of
the same kinds, the MIMIC-IV demo and PhysioNet. Every known input gave its expected result. The new files found these:

| Input | Before | Now |
|---|---|---|
| One code has 00:00 dates and three times as many times of day | The outcome leaked: AUROC 1.00 of that code alone | 0.50 |
| Dates as 00:00, all on 1 January 2024; or without labels, beside `predict --index` | Counted from 00:00 | The end of the day |
| A label column that the mapping renames to its task | 1.00 | No feature |
| 1901-01-01 or 1904-01-01 for an unknown time | 1.00 | Ignored, with a warning |
| `0000-00-00` | Refused | Ignored, with a warning |
| `yes` and `no` in a CSV file's `text_value` or `result` column | Dropped silently | Read; refused by name |
| `Total` or a Markdown fence in features.csv | A code | Refused |
| Events and labels that share one date | Refused without the cause | The message names `--prediction-date end` |
| Old patients, or a neonatal pulse in /min, under a schema without units | Refused | A warning |
| `kg/m^2`, `LPM`, `µm³`, `mOsm/kg H2O`, `log10 cop/mL` | A second unit | Synonyms |

## Dates among times of day

The [first rule](event-leaks.md#dates) needed three quarters of a code's times at 00:00. The new one replaces it: 00:00 is
over three times as common as any other whole hour. Hourly and 12-hourly data have a ratio of 1. Counting each minute
would need 1,440 counters per code and batch, and whole hours need 25. In the MIMIC-IV demo it adds 45 codes to 401: 43
laboratory codes with 4 to 68 results at exactly 00:00, the death, and one drug that may really be due at midnight. It
selects no code in PhysioNet 2012 or 2019, whole or in 480 samples of 10 or 100 stays. Dates that were under about 8% of a
code's hourly times needed the [second pass](#the-second-pass).

A footer is refused by its name. Its sums would identify a total row in any language, but not one with empty cells. A
required cell count would refuse a typed list of codes without commas.

## Exports of earlier releases

Each of 0.1.0 and 0.2.0 trained and exported a model on a synthetic cohort, PhysioNet 2012 and the MIMIC-IV demo. The 35,909
predictions of 0.2.0 are bit-identical, and those of 0.1.0 agree within 5e-7. Their schemas have no code with dates. Under
the demo's schema of 256 codes, the features of 13 change, all of them codes with dates.

## The second pass

| Input | Now | Rejected |
|---|---|---|
| `yes` and `no` only in another tool's `text_value` | 1 and 0 under the schema unit `yes/no`, which derivation writes and no earlier schema has, or under a mapping factor of 1. Otherwise refused; `verified` gives the earlier features | Always converting changes old exports' scores, and an export does not name its release. Only refusing would refuse a site's own schema whenever `X` makes the cut and `X//NO` does not |
| 1960-01-01 | A placeholder, like 1970-01-01 | Every 1 January of a decade: old diagnoses often have only a year |
| Any other placeholder | Refused if 3 subjects share a code's first time, over 5 years before its others and all predictions. Events at a birth are exempt | Ignoring them: the time may be a study's real origin |
| A few dates among hourly times | 00:00 also counts as a date at 4 standard errors over the busiest other hour, in events or in subjects | Moving every isolated 00:00 delays real hourly results |
| `none` beside `present`; `97.1 F` | 0 and 1; a number. The import and the reader share one word rule | `none` always 0: Python writes `None` for a missing value. Any number before `C` or `F`: `4C` is a bed |
| A last line of free text in features.csv | Refused for a new model: three words, a date, a caption or a row count | Checking every line refuses names such as `Invasive mechanical ventilation` |
| Superseded Delta Lake files | The JSON log is replayed. A pruned log or a deletion vector is refused | Refusing every table breaks those that only ever grew |

The date rule adds 27 codes to 446 in the MIMIC-IV demo. 26 are laboratory tests: creatinine has 71 of 2,999 results at
exactly 00:00, against 40 at 06:00. The other is the daily weight, which may really be due at midnight. The features of 7 of
245 admissions change. It selects no code in PhysioNet 2012 or 2019, whole or in 600 samples of 10 or 100 stays. Counting
subjects raises the survey of PhysioNet 2019 from 1.0 to 1.8 CPU-seconds (one run on a loaded machine).

### PhysioNet 2019's second hospital under the first one's schema

Without units, 4 of 240 small sites were refused, and 1 of 240 in another draw.

| Code | Evidence | Verdict |
|---|---|---|
| Calcium | 19% of the second hospital's values are below 2, typically 1.1 to 1.2, against 1 of 39,318 in the first. That is ionized calcium in mmol/L. 45% of the surgical stays have one | A true refusal. Sites with fewer such stays pass, and those values are clipped |
| Direct bilirubin | Both hospitals report steps of 0.1, and the direct share of the total is 0.57 and 0.29, never 17 times apart. The medians are 1.4 and 0.26 | A false refusal. Stating mg/dL on both sides lifts it |

No range rule can accept the second and still refuse mg/dL against µmol/L: the ratio is the same. The same holds for high
values. Healthy creatinine in mg/L, about 7, has the range of a dialysis ward's in mg/dL. The refusal therefore names the
two remedies: both units stated, or `verified`.

## What the data cannot show

| Input | Why |
|---|---|
| Dates stored as 00:00 that stay within the sampling error of a code's busiest hour | They equal real midnight results. A CSV cell or a Parquet column of type date is always recognized |
| A code whose events all lack a time; another placeholder in one or two subjects, or within 5 years of real times | It equals a static code or an old diagnosis |
| A footer of one or two plain words | It equals a code. No site has it, so its features are 0 |
| Texts of over 32 characters | They are treated as notes, and give no contrast |
