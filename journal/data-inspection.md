# Refusing data that does not fit the schema

**Partly replaced** by [stated-units](stated-units.md): stated units are now compared before ranges.

## Problem

A half-copied dataset or a wrong unit trained at full weight, while `site check` warned at 224 of 240 healthy sites. It
warned of every absent code and every value beyond 20 std. Small sites lack rare labs, and skewed labs have such values.

## Design

The check is in the loaders, in the pass that extracts the events, so no command can skip it. It covers the whole
directory, so that scoring a selection of very ill subjects is not mistaken for a unit. It counts subjects, up to 500 per
code and unit, because one subject's results are correlated.

| Option | Verdict |
|---|---|
| Quantiles and prevalences in the schema | Not built. More power, but existing and hand-written schemas have only a mean and a std |
| A table of known unit factors | Not built. It needs the meaning of each code |
| Distance in std alone | Misses urea nitrogen in mmol/L (0.8 std) and phosphate (1.8 std) |
| **Binomial tests of three tails, and the ratio of the means** | Below |

A refusal can be wrong, as for the age at a children's hospital. The mapping's `verified` column exempts one code. An
ordinary mapping line does not, so an inverted factor is still refused. The mapping is in the MEDS directory, not in
site.toml, because `predict` has no site.

## Valid data

No warning or refusal at 2,046 sites: PhysioNet 2012 (240), PhysioNet 2019 (240 and 120), six synthetic cohorts (240 each)
and the MIMIC-IV demo (3, with 64 and with 2,000 codes). None either for each ICU type of both PhysioNet sets. The same data
guided the last changes, so this is no independent test. One of 15 MIMIC subjects scored alone with 2,000 codes warned.

The first hour of each PhysioNet 2019 stay was refused at first: `ICULOS` counts hours, so its mean follows the
observation window. Values that grow at one rate in all subjects, indicators and integer categories are now exempt.

A warning for frequent sentinels fired at all 240 PhysioNet 2012 sites, whose published heights include -1. One site cannot
tell whether the others share that convention, so the warning was removed. A warning for any code without its values
fired on a MIMIC lab that is nearly always text, so it needs 1.5% of the common codes.

## Wrong units

One code of PhysioNet 2019 was rescaled at a time. The table counts the refusals.

| Code and factor | 120 sites, median 59 subjects | 6 sites, 2,700 subjects |
|---|---|---|
| Creatinine 88.4, phosphate 0.323, glucose 1/18, calcium 0.25, magnesium 0.411, haemoglobin 10, haematocrit 0.01, lactate 9, PaCO2 0.133, FiO2 100 | 120 | 6 |
| Urea nitrogen 0.357 | 114 | 6 |
| Fibrinogen 0.01 | 105 | 6 |
| Bilirubin 17.1 | 66 | 6 |
| Troponin 1,000, which few subjects have | 26 | 6 |
| Haemoglobin 0.62 | 0 | 0 |

Symmetric limits for skewed codes found bilirubin at 1 and 4 sites. A skewed lab's median is far below its mean, so the
upward test now uses the median with the narrow limits. A factor of 0.62 is within the margin left for case mix.

## Summaries

A summary that named only codes with 20 subjects gave 34 of the 200 diagnoses of a 240-site synthetic cohort. With 11, the
usual small-cell limit, it gave all 200. Scalings still need 20 subjects. Equal weights per subject and clipping make a
skewed lab's std up to 4 times smaller than the pooled events' (AST). With the schemas from their summaries, both PhysioNet
sets passed whole and at all 240 sites.

## The thresholds of release 0.3.0

| Reason | Condition |
|---|---|
| `missing_events` | 10% of the subjects, and at least 3, have no event, or have no timed event of any code while most others have 10 or more |
| | Over half of the rows have no event of the schema at or before their prediction time. Subjects with only other timed events count only if all rows are affected |
| `unmapped_codes` | Over 80% of the schema's codes with values are absent, and fewer than 10 remain |
| | 40% of a family's codes are absent while the site has similar ones, such as `ICD9:4019` for `DIAGNOSIS//ICD//9//4019` |
| | All of a family's 10 or more codes with values are absent, and the site has 10 others in it |
| `wrong_unit` | [A code's values have another unit](../docs/data.md#units) |
| | A code has `yes` and `no` only in `text_value`, and [nothing says how to read them](../docs/data.md#results) |
| | Half of the common codes that should have values have none |
| `implausible_time` | 5% of a code's subjects have several different results without a time, or a placeholder date (up to 1904-01-01, 1960-01-01 or 1970-01-01) |
| | Three subjects share a code's first time, over 5 years before its other events and every prediction time, and it is not their birth |

Most code checks need 20 subjects. A site that lacks a department, or has a few similar codes, gets a warning that names them.

A range deviates if, beyond sampling error, half of a code's subjects are over 3 std from the schema's mean on one side,
15% over 10 std or 5% over 30 std, or if a positive mean differs by a factor of over 2.2. If the schema's std exceeds its
mean, a smaller mean needs a factor of 10. A case mix explains these:

- The site's lower quartile is at least half of the schema's, as for the urea nitrogen of healthy patients.
- The values are at the detection limit of a skewed marker, such as troponin.
- No conversion fits: the code is an age, or the events state years, or they state mmHg or /min and differ by a factor of
  less than 5. Of mg/dL, g/dL and cm, only such lower values are accepted.
