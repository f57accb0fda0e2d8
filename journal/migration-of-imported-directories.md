# Migrating imported directories to stored rules

## Problem

Releases up to 0.4.3 decided at every read, from the cohort, whether 00:00 is a date and whether an event without a time is static. The new reader is a pure function of one subject's rows and the rules. Stored weights depend on the old decisions, and no imported directory of any release was among the samples.

## Samples first

`tests/formats/import_samples/` has 33 directories, written by the source of five releases from generated exports, with what 0.4.3 reads from each. Two things showed at once: 0.1.0 refuses dates beside offsets, and 0.4.3 refuses the words of 0.1.0 and 0.2.0 until the mapping verifies them.

## Options

| Option | Verdict |
|---|---|
| Feed the stored rows to the batch writer | Not built. It renames and regroups the files, but a split can be only a directory's name, and another tool's files have zones and types of their own. That needs a second path anyway |
| Rewrite each file under its name, with the fact columns | Chosen. One path for both origins. Its cost is large shards, which the first append splits |
| Only rules, and no changed rows | Cannot express a decision for one subject, or the offset at which a date ended. It is used for another tool's directory, which is never rewritten |

The conversion computes the time at which 0.4.3 knew each event. If that ends a day at any offset, the row is a date with that offset. That one rule covers stored dates, dates that were found in a pile at 00:00, days of UTC, and the summer dates whose offsets 0.3.1 lost. Any other midnight is `exact`.

## What the comparisons found (measured)

| Finding | Answer |
|---|---|
| Under a budget, which ignores proposals, each sample was refused: untimed events became static, and relative midnights piled up | The migration states `timed_codes` and `date_codes`, and does not only propose them. They only withhold, and held under a budget before |
| A dated label that becomes a local date starts 19 hours early under a budget, where any zone is possible | It keeps its instant and has no kind, unless a stated zone decided that instant |
| The next export doubled all 36 dated labels of 0.2.0 and 0.3.1, whose rows have no offsets | The migration proposes the zones of the recorded offset and of one hour less, and the import tries each zone, not only the two extremes |
| A window over a literal series is not grouped, so the removal of labels stored twice dropped 72 of 96 | A column instead. The samples caught it; the row count of the written file could not |
| Another tool's directory was not covered at all: 149 of 245 rows of the MIMIC-IV demo changed for a running site | The site states the old reading once. 0 of its 212 training rows then differ. The old feature cache marks the upgrade, because a missing rules file would also match a new site |
| A distant 0 is now missing: 106 of 12,000 rows of PhysioNet 2012, and 10 of 245 of the demo | Kept, and documented. Nothing else differs in those two imports |

Where 0.4.3 guessed and could leak, the new reading applies: an offset without a zone, and unrecorded labels at 00:00 UTC. Reproducing its three timelines per subject would have kept the leak and the code.

A first load with the migration took 8.9 s for 0.9 million events and 26.5 s for 5.3 million, against 4.2 and 9.3 s for the next one (one run each, on a busy machine).

## The property test

`tests/data/test_properties.py` compares the product with a dictionary. It found two leaks in result times: 00:00 with an offset ended an hour early on the day that daylight saving time ends, and a local midnight written in UTC was no date. A comparison with `zoneinfo` found a third: zones were told apart by weekly probes, which merged Jerusalem into Beirut.

A quick random search alone was too weak. Of three planted faults (a proposal that applies to earlier batches, for two kinds of rule, and an undo without the replaced rows), at times none failed it, because Hypothesis omits rules at random and starts with a minimal example. A fixed sequence through the same machine now fails for all three.

## The main job on the new data path (measured)

One replica and five sites ran as processes, with default settings and the schema from the sites' summaries. Each site started with about 70% of its stays, and got the others in four overlapping CSV appends while it trained. After `admin retrain` had converged, the export was scored on the held-out stays. The figure is the mean of the tasks' AUROC or R². The learning changed too, so this compares releases, not only data paths. These are too few seeds to show a gain.

| Source | Seed | 0.4.3 | New |
|---|---|---|---|
| PhysioNet 2019 as CSV, with calendar times | 1 | .7619 | .7637 |
| The same, upgraded from a converged 0.4.3 before the appends | 1 | | .7665 |
| PhysioNet 2012 as another tool's MEDS | 1 | .8120 | .8149 |
| | 2 | .8131 | .8141 |

In the upgrade, the old export had the same six scores to six digits on its migrated test directory.

From CSV, `peak_creatinine` fell from .869 to .852, and `sepsis_hourly` from .790 to .785. The first is the default for 00:00: every time of that data is on the hour, so one result in 24 is known a day late. The model of 0.4.3 also falls to .849 on the new import, and `midnight = "time"` restores .869.

A comparison with 0.4.3 on 28 kinds of result found one more fault: a Boolean such as `gender_male` with `t` and `f` lost its numbers.
