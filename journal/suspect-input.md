# Marking one patient's suspect input

## Problem

Creatinine in µmol/L gave one patient a risk of .755 for .044, with exit status 0. The checks of a directory need about 20 subjects, and older schemas have only a mean and a std.

## Options (measured)

The fraction of patients that each test marks in unchanged data, by any value or by each code's last one:

| Test | PhysioNet 2012, any / last | PhysioNet 2019, any / last | Mostly |
|---|---|---|---|
| Over 10 std | 12.9% / 1.4% | 4.5% / 1.8% | Urine, hypoxia |
| Over 20 std | 3.0% / 0.4% | 0.7% / 0.3% | It misses a creatinine of 0.3 in µmol/L, at 19 std |
| Over 15 std, and 4 std of a log-normal fit | 2.0% / 0.3% | 0.4% / 0.1% | Chosen for high values |
| 8 std below on the log scale | 4.4% / 1.0% | 4.5% / 1.3% | Hypoxia: a narrow variable needs a factor too |

- **The last value, not any.** A wrong unit makes every value wrong. An artifact would otherwise mark the rest of a stay, although the model was trained with such artifacts.
- **A wrong guess:** under a tenth of the mean and 5.5 log-normal std below it. That marked neutropenia, and a normal troponin in 10% of the second hospital system's patients. The factor now follows the coefficient of variation: 10, 50 or none.
- **Unknown codes.** "Most codes are unknown" is true of the median patient of the MIMIC-IV demo, with 192 other measurements beside 62. The mark therefore also needs few known ones. It marks none of the real rows.
- **A mark, not a refusal or a null.** Some marked values are real, and belong to the sickest patients.
- Limits per code, computed once, took the check from 3.8 s to 0.4 s for 6 million events, together with skipping the subjects that have nothing to record.

## Result

Of 30 PhysioNet 2019 patients, each scored alone by a model of 0.4.3:

| Input | Marked or refused |
|---|---|
| Unchanged | 0 |
| Creatinine × 88.4 | 30 |
| Temperature in °F; glucose in mmol/L; hemoglobin in g/L | 29; 28; 28 |
| All but 3 codes renamed; all but 10 | 30; 30 |
| BUN in mmol/L, a factor of 2.8 | 0. Those values are plausible, so only a stated unit can show it |

## Tags and thresholds

A stopped site exported the version that a tag used to name. A timestamp on the site's record was not built: any age limit is wrong for some time, and a site does not poll while it trains. The command now asks the coordinator, through an endpoint without side effects, since fetching the federation counts as a site's start.

`meds_evaluation/` cut at 0.5, where hourly sepsis has no positive. An export does not hold the prevalence, so the default is the mean prediction, which needs no label. A null column, which `meds-evaluation` accepts, would have removed its threshold metrics.
