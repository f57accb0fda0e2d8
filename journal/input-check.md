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
selects no code in PhysioNet 2012 or 2019, whole or in 480 samples of 10 or 100 stays. Dates that are under about 8% of a
code's hourly times are still not found.

A footer is refused by its name. Its sums would identify a total row in any language, but not one with empty cells. A
required cell count would refuse a typed list of codes without commas.

## Exports of earlier releases

Each of 0.1.0 and 0.2.0 trained and exported a model on a synthetic cohort, PhysioNet 2012 and the MIMIC-IV demo. The 35,909
predictions of 0.2.0 are bit-identical, and those of 0.1.0 agree within 5e-7. Their schemas have no code with dates. Under
the demo's schema of 256 codes, the features of 13 change, all of them codes with dates.

## Left as it is

| Input | Why |
|---|---|
| High values, such as a renal ward's creatinine, unless both units are stated | They look like another unit: calcium in mg/dL is 4 times that in mmol/L. The refusal names `verified` |
| PhysioNet 2019's second hospital under the first one's schema, without units | 4 of 240 sites and 0 of 300 batches are refused. Two sites have calcium far below its range, and two have normal direct bilirubin, at the ratio of µmol/L to mg/dL. The first hospital has 0 and 0 |
| `yes` and `no` as `text_value` in Parquet files of another tool | They give `X//YES` and `X//NO`, and both remain an event of `X`. Reading them as numbers would change the scores of earlier exports |
| A code whose events all lack a time, or are all dated 1960-01-01 | It cannot be told from a static code or an old diagnosis |
| `none` beside `present`, `97.1 F`, or texts of over 32 characters | They give no number or no contrast. Each needs another list of words |
