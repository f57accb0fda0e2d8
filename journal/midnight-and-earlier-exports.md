# 00:00 in whole-hour data, and the scores of earlier exports

**Problem.** Stored rules made a lone 00:00 a date. In data whose times are whole hours, one result in 24 was then a day late, and
the peak creatinine of PhysioNet 2019 fell from R² .869 to .852. Only a warning asked for `midnight = "time"`. The same default
changed 149 of 245 MIMIC-IV demo rows for an export of 0.4.3, silently, and 2 of 100 patients still differed when scored alone.

All figures are measured.

## 00:00

One patient's rows cannot show whether a lone 00:00 is a date, so the answer has to travel with the rules or with the schema.

| Option | Result |
|---|---|
| A time if the subject's record is on the hourly grid | Not built. A dated laboratory result beside hourly vital signs would leak for a single patient, which is safe today |
| A question at the import | Not built. An ordinary file would need an option |
| Propose `time_codes` for each code whose times are whole hours | MIMIC's drugs start on the hour. With a schema that has no `dated`, 46 of 100 patients differed when scored alone (0 before), and 5 with a derived schema, because one long stay proposed for itself |
| **The same, only if 90% of all times are whole or half hours, in at least 20 subjects** | 0 of 100, with 256 and 1,000 codes |

A code gets the proposal if its 00:00 is within three standard errors of the largest count at 22:00, 23:00, 01:00 and 02:00. Noon is no
reference: dates would hide behind daytime results. This is the first proposal that makes an event known earlier, so `date_codes`
overrides it, also from a later batch. A test of that found a leak: a batch with nothing but dates proposed no `date_codes`, as "dates
need no rule". It does now, unless its times are relative.

The schema's new column `dated` carries both answers to a patient who is scored without the site's rules. It closed the last two
MIMIC patients, whose daily weight the cohort reads as dated. It is `no` only if no site has dates, and `yes` only if half of the sites
have them and none has times. It also applies under a privacy budget, where proposals do not.

What remains undecidable is in the limits of docs/data.md: with a handwritten schema and without the site's rules, a single patient of
whole-hour data gets a lone 00:00 late. It is never early.

## Earlier exports

The new reading is the right one for new models: a temperature of 0 is no value, and an event's time must not depend on other
patients. But a validated export must keep its scores. Exports of formats 1 to 3 now select the earlier reading themselves, in memory,
and every new export has format 4. The option `--previous-reading` is gone.

| Rows that differ from 0.4.3, with its schema | Before | Now |
|---|---|---|
| MIMIC-IV demo, 245 rows | 149 | 0 |
| PhysioNet 2012, 12,000 rows | 106 | 0 |

Two cases are refused, with the rule that settles them. A result time or status that 0.4.3 ignored would need the leak back. A code
whose 00:00 was a date in only some subjects has no rule that expresses it. A running site that upgrades gets the new reading of 0,
because its model goes on training.

A site's export also lacked the site's code mapping, so a single patient with local codes had no features. The mapping now travels in
the export's rules. A directory's own mapping replaces it whole: merging would apply one hospital's conversions to another's codes.

## The main job

One replica and five sites as processes, with four nightly CSV appends while they train, as in
[migration-of-imported-directories](migration-of-imported-directories.md). The figure is the mean of the tasks' AUROC or R².

| Source | Seed | 0.4.3 | Now | Peak creatinine, 0.4.3 and now |
|---|---|---|---|---|
| PhysioNet 2019 as CSV, with only this change | 1 | .7619 | .7658 | .869, .871 |
| The same, with definition version 4 too | 2 | .7681 | .7801 | .869, .882 |
| PhysioNet 2012 as another tool's MEDS, likewise | 1 | .8120 | .8168 | |

No task of seed 2 is lower. These are too few seeds to show a gain.
