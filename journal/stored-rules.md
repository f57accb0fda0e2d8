# Reading each patient by stored rules

**Problem.** The reader decided from the whole cohort, at every read, whether a code's 00:00 is a date, whether an event without
a time is static, and whether a word is a number. In the MIMIC-IV demo, 19 of 100 patients got other features when scored alone,
and 23 known issues were about reading. Each had been answered with a further statistic.

**Decision.** `normalize_events` is a function of one subject's rows, the rules, the mapping and the schema. Statistics only
propose rules, which are stored, or cause a warning or a refusal. Shared meaning went into features.csv.

All figures are measured, on a machine whose 32 cores had a load of 40 to 100. CPU seconds are therefore inflated, and only
comparable within one table.

## A proposal only withholds

The first design let a proposal say "this code's 00:00 is a time". That reproduces the earlier features, but a model without
rules, as the alliance's is, must then read a single patient differently from the cohort. Ignoring such proposals for that model
would make training and scoring differ. So a proposal may only delay or drop, and the default has to be good by itself.

The options for 00:00, on the 256 codes of the demo's default schema. "Times" are the 9,568 midnights that the cohort statistic
read as times, and "dates" the 4,294 that it read as dates.

| 00:00 is a time if the subject has that code | Times kept | Dates leaked |
|---|---|---|
| Never | 0 | 0 |
| **At a whole hour, 1 to 4 hours before** | 7,408 | 0 |
| At a whole hour, 1 to 6 hours before | 7,642 | 18 |
| At a whole hour of the previous day | 8,390 | 109 |
| At any time in the 4 hours before | 8,383 | 8 |

"Never" is provable, but a prediction at midnight then has every hourly code's last value from 24 hours earlier. I took the widest
rule without a leak. It looks only backwards, and only at results that are known by then. Not built: making 00:00 a date if the
subject has two results at it, because a dated result would then change the features before it is known. Tried and reverted: reading
a result time at 00:00 like an equal event time. The property test showed that it can leak, because that column may hold dates.

**The cost.** 149 of the demo's 245 rows differ from 0.4.3, in 1,041 of 24,543 non-empty cells. A logistic regression (C = 0.01,
3 folds by subject, each release with the schema that it derives, one run) is slightly lower on every task:

| AUROC | 0.4.3 | Now |
|---|---|---|
| PhysioNet 2012: mortality, long stay, creatinine rise | .8645, .7462, .8047 | .8644, .7461, .8044 |
| MIMIC-IV demo: mortality, long stay, readmission | .605, .642, .609 | .605, .639, .608 |

The cost is largest where all times are whole hours of calendar dates. With PhysioNet 2019 imported so, one laboratory result in 24
is a day late, and one model's R² for the peak creatinine was .849 instead of .869. `midnight = "time"` restores it, and a warning
asks for that line. A proposal cannot, for the reason above. A column of the schema could, but would leak for a single patient of a
site that writes dates as 00:00.

Under an old schema, PhysioNet 2019 is identical in 15,596 rows, and PhysioNet 2012 differs in 106 of 12,000, by the rule that a
distant 0 is missing. The synthetic cohorts have minutes, so 5% of their subjects had a result at 00:00 by chance; they now state
`midnight = "time"`, which restores the model hashes. I expected that line to restore the demo too. It left 29 rows different,
because rare codes that have only dates get no proposal. `data prepare --previous-reading` leaves none.

## Alone and in the cohort

Of the demo's 100 patients, with other features when scored alone:

| Input | Model | Codes | Patients |
|---|---|---|---|
| MEDS | Without rules | 256 | 0 |
| MEDS | With the site's rules | 256 | 0 |
| Imported CSV | Without rules | 256 | 0 |
| Imported CSV | With the site's rules | 1,000 | 0 |
| Imported CSV | Without rules | 1,000 | 2 |

The last two patients have a daily weight, which the cohort proposes as dated, after a weight on the hour. Dropping that proposal
would give 0, and would leak wherever dated results join an hourly series. It stays a stated limit.

## A directory without rules

My first version refused such a directory if the defaults would misread it, for example for one untimed result among 20,000
subjects. That broke about 20 test cases of inputs that had needed no option. Proposing in memory would again let other patients change
features. So the proposals are stored in the directory, only in that case, and a read-only one is refused with the command to run.

## Zones

A table guessed daylight saving time from an offset. Now the candidates are all zones that have the observed offsets. A timed row
sees a date end as late as any candidate allows, and a dated row gets a second copy of the events in which days start earliest. One
timeline cannot do both: the dated row would lack the previous day. Wrong guesses: probing each zone weekly merged Jerusalem with
Beirut, which leaked an hour; and proposing `UTC` for times written in UTC delayed every date by 8 hours once +08:00 arrived.

## Proposals from a small batch

A nightly export is weak evidence. Reviewing that case found three faults, each now a test: an export from midnight to midnight
has 00:00 twice, and looked dated; one sex with a registration time ended a static code; and a proposal about words reached earlier
batches. A range of 30 std was also wrong: a maternity's creatinine would have hidden every kidney injury. Only a quantity whose
std is at most a tenth of its mean now gets a maximum.

## Speed

Python resolves each distinct code once, and events join that table. Frames hold whole subjects, which also replaced the external
sort. On PhysioNet 2019 (6.4 million events; 0.4.3 took 12.5 CPU seconds), the first version took 23.0 under a profiler. Deciding
only about unusual times and values took `annotate_events` from 6.5 to 3.5, and lazy queries took the survey from 5.5 to 4.2 and
the profile from 3.5 to 3.0.

A site's first load of 20 million synthetic events (100,000 stays, 50,000 local codes, 4,096 in the schema), with its proposals and
its cache, in three alternating runs on 3 threads:

| | CPU seconds | Peak memory, GB |
|---|---|---|
| 0.4.3 | 103, 94, 94 | 1.2 |
| Now | 92, 85, 79 | 1.4 to 1.6 |

Ten times as much, 1 million stays and 200 million events, took 655 CPU seconds and 2.3 GB in one run. Proposing is a pass of its
own, about a third of that. `normalize_events` takes about 20 ms for one patient of about 120 events, nearly all of it the fixed
cost of some 50 Polars calls. Looking up only the frame's own codes and building constant expressions once took that from 27.
A score within 10 ms needs fewer calls.

## What did not shrink

The reading side of `data/` grew from 6,174 to about 7,400 lines. The detectors moved instead of vanishing, and rules, modifiers,
kinds and zones were added. `deltalake` replaced 215 lines with 65, and reads deletion vectors and time partitions.
