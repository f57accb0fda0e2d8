# One site with a million stays

**Problem.** Every change of the data made a site read all of its events again. At 1 million stays and 200 million events that was
655 CPU seconds a night, on the one thread that a site has by default. `enroll`, `site export` and a prediction for one patient each
did the same. An hourly task adds 48 million label rows, which were sorted once per task.

The site is one of the large synthetic variant, as another tool's MEDS: 50,000 codes, 206 events a stay and six tasks. Figures are
measured unless marked. Those in this file's tables come from a machine whose 32 cores had a load of 50 to 110, so CPU seconds are
inflated, and only comparable within one table. docs/data.md has the current ones.

## Rooflines (calculated)

| Phase | What it cannot avoid | Bound, one core |
|---|---|---|
| First load | Decoding 1.4 GB of Parquet twice (for proposals, then features) at 60 ns an event, and writing 5.8 GB | 30 s |
| Reload | The night's 1 million events of changed subjects, at the first load's rate | 2 s |
| | Verifying the cache at 2 GB/s, and rewriting 1.9 GB of rows, as this format needs | 5 s |
| One prediction | Importing PyTorch, and the subject IDs of the files | 5 s |
| `site export` | Verifying the cache, and embedding 200,000 rows for each of six tasks | 20 s |

## The unit of change

| Option | Verdict |
|---|---|
| The import's list of changed subjects | Not built. `undo`, `remove` and other tools bypass it |
| A cached segment for each event file | Not built. A night's 300 returning patients are in 280 of 2,000 files, which is 14% of all events (calculated). The inspection's tables by code would be stored and merged 2,000 times |
| **A hash of each subject's rows, computed only for changed files** | The changed files are decoded, but only the changed subjects are interpreted |

The event arrays were already indexed by subject, so they became append-only files, and the kernels did not change. A running
site's memory map stays valid while `site check` appends. A subject also counts as changed if its prediction times change, because
those decide about placeholder dates and about which version of a corrected result a row sees.

A first version hashed each row with its file's schema. The first correction in a file adds a column, and so changed all of its
subjects. A null now adds nothing to a hash.

**Rules.** A proposal for a later batch, or for new codes only, leaves the cached events valid. Anything else rebuilds. The changed
subjects never propose `time_codes`: over many nights, some sample would pass by chance.

**Inspection.** Its tables by subject are replaced exactly. Those by code can only be added to, as the replaced rows are gone. So a
refusal is always confirmed by a rebuild, and never depends on the cache's history. Inspecting only a sample was rejected for the
running site, since a rare code in another unit would pass. It is used for `enroll`, after which `site check` and `site run` read
everything, and for `predict`, which also inspects every scored subject.

A site under 2 million events is always rebuilt. That takes seconds, and keeps its cache in one file.

## Each change by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| Reading only the changed subjects | Reload after 1,000 new stays, CPU seconds | 646 | 57, under a profiler |
| Counting empty rows by subject, cheaper listing and sorting of labels | The same | 57 | 32, without the profiler |
| Decoding a text column's dictionary once | ns an event, in each of three passes | 172 | 123 |
| Proposals count by sorted integers, not by hash tables of several keys | ns an event | 755 | 550 |
| The inspection likewise, and no value statistics of codes without values | ns an event | 438 | 299 |
| Those three together | First load, CPU seconds | 646 | 419 |
| Spellings are indexed at the first code that needs them | A site of 400 stays with a schema of 50,000 codes, CPU seconds under a profiler | 9.3 | 6.9 |

The first load is still 14 times its bound. No stage dominates any more: each is some tens of array operations of 5 to 20 ns an event.
One fused kernel would be the next step, at the price of writing the reading rules twice. With several threads, reading, interpreting,
inspecting and sorting now overlap.

## The labels of a reload

Reading, merging and inspecting all 48 million rows was about half of a reload. The label files now have the same index as the event files, and the inspection reads one summary row for each subject, which is
cached. Only the changed subjects' rows are read, and one copy puts them among the cached ones. A subject with a skipped row is always read again, so that the warning keeps its exact count.

| Option | Verdict |
|---|---|
| Reading every subject of a changed label file | Not built. One file of a task with a row for each stay has 100,000 subjects |
| Append-only rows, as for the events | Not built. Every reader of `Dataset.labels` would have to skip the replaced rows |
| Not releasing the mapped events | It saves 3 to 16 of 15 to 26 µs for a random row, but takes 3 GB more |

| Change, at a million stays on a busy machine | Before | After |
|---|---|---|
| The labels as above, and subjects counted in a kernel: CPU seconds of a reload | 141, with 4 threads | 47, with 2 |
| A small selection's files are decoded once, not four times; on 8 idle cores | | 39 to 42 |
| Each row of an export is embedded once, for all tasks and with the paths: `site export` | 219 CPU seconds, with 4 threads | 85 s, with 1 |
| The Hessian in blocks of 2,048 rows, which was 35% of that | 0.16 s each | 0.07 s |

Neither the preview's thinned labels nor the threads of the rare codes' survey were timed, and docs/data.md predates both.

## What stands in the way

| Phase, 8 cores | Measured | Bound (calculated) | The rest |
|---|---|---|---|
| First load | 276 s | 5 s | Two passes, each with one serial stage, so 2.1 cores work. `Survey` and `ReadRules` keep state between frames |
| Append | 27 s | 3 s | MEDS keeps a subject in one file, so 300 returning patients rewrite 28 million events. That is over half, and runs on threads |
| Reload | 21 s | 5 s | **Verifying 5.8 GB, and copying and writing 1.9 GB of rows, still follow the site's size**: about a third of the profile's main thread, and then up to 10 s for the trainer |
| `predict`, hourly rows | 22 to 26 µs a row of CPU time to score, and about 20 s in all to read a million rows' events, on a busy machine | 9 µs | Reading precedes scoring, and resolving 50,000 codes in Python takes seconds. 100,000 rows a second is about reached from 4 million rows on (calculated), and not with one row a stay, where 206 events are read for each |

The first append to another tool's directory reads all of it three times, for the subjects, the codes and the units. With the reload it takes 99 s.

## On a running cluster

With a real append of 270,000 events, 280 event files change, and the reload took 61 to 64 CPU seconds with four threads (three nights).
Decoding those files, for the hashes, the proposals and the features, was about a third of that. Other subjects' rows are now dropped before
they are converted; that gain was not measured by itself. The first append to another tool's directory builds the import's index, and took
146 CPU seconds against 55.

The first real run never trained a head. Drawing the rows of the linear paths reported no progress for over 10 s, mostly in the hash table
of `np.unique` (1.9 s for 1.5 million indexes, against 0.02 s for sorting them). So rounds went on without the large site, and the small
one was below every head's quorum. With that fixed, the site's rounds took 56 and 82 s on one overloaded thread: 40% embeds the heads'
samples, and 38% computes the paths' sums. Rounds do not wait for a load of over 10 s, by design, so a large site misses the round that
opens during its nightly reload, unless a quorum needs it.

`site export` no longer reads the events, but adapting a head embeds up to 200,000 rows twice and fits up to 12 priors. That took 44 CPU
seconds with one hourly task of 120,000 rows, before the changes above. Fewer rows would need a check of rare outcomes.

## Adapting the heads

`site export` took 67 to 75 s and about 300 CPU seconds on 8 cores at 200,000 stays, but only 45 CPU seconds on one thread. There were three causes.

- The benchmark started it right after `admin pause`, while the site trained the open round on the same cores. It now waits for that round.
- Each 2,048 rows of a Hessian are a parallel region of under a millisecond. On busy cores, OpenMP's threads spun at its end for one that was not
  running. A hospital meets this too, if it exports during a round. The fit now has a thread for each 32,768 elements of the Hessian: one for the built-in encoders.
- Each prior computed the Hessian again at the previous mode, and the inner loop changed the weights' variance, which moves the mode most. The loss's
  derivatives are now shared, and the inner loop changes the bias's variance. Five heads need 50 Hessians in place of 144.

All figures are CPU seconds of "small" at 200,000 stays with five heads, on 32 cores with a load of 80 to 170. Old and new runs alternated.

| Change | Measured on | Before | After |
|---|---|---|---|
| Shared derivatives, the order, and fewer copies of the embeddings | The five fits, 1 thread, one run | 20.3 | 7.8 |
| The same | `site export`, 1 thread | 46.9, 46.0, 44.1 | 28.9, 32.9, 28.3 |
| The same | One head's fit, 3 threads | 41.4, 26.5, 20.6 | 28.3, 6.6, 6.9 |
| One thread in place of 3 | One head's fit | 28.3, 6.6, 6.9 | 1.4, 1.3, 1.3 |
| Both | `site export`, 3 threads | 123, 161, stopped | 26.7, 29.5, 28.1 |
| Both | The same, seconds of wall time | 78, 107, over 240 | 24, 24, 32 |

On idle cores the gain is smaller, and one thread may fit more slowly than several; that was not measured.

The modes differ within Newton's tolerance: by at most 0.00005 in an output of those five heads. On PhysioNet 2019 at 12 sites, with development
subjects (`benchmarks.site_adaptation`, seeds 4 to 6, both fits on the same federation), the mean score of 35 pairs changed by -.000001, +.00003 and -.000002, and no pair's by more than .0009.

**What remains** is about 15 CPU seconds of scoring rows, on all threads, 8 of fitting, on one, and 4 of imports and verifying the cache.

Scoring has no hot spot. Of a million hourly rows' samples, the sparse products take 17%, the features' kernel 16%, the series basis 13%, selecting the entries of
the primary, tail and path codes 13%, the gated block 12%, and the path's filters 8%. Most of that code also trains, so fusing it would change a model's bits.

| Tried on 100,000 hourly rows, 2 threads | CPU seconds | Verdict |
|---|---|---|
| Batches of 2,048 rows, as they are | 2.9 to 3.3 | |
| Of 1,024 | 2.9 to 3.1 | No gain beyond the noise |
| Of 512 or 256 | 3.6 to 3.8 | Slower |
| 2,048, with `reuse_large_buffers` | 2.8 | Not kept: system time is under 3% without it, so page faults are not the limit |

## Memory

The mapped events count as resident once touched. They were released after every 64 rows, which made prediction fault on each
row. Now they are released after 2,048 subjects, or about 1 GB.

## The large variant

Each 2,500 stays have their own random stream, so memory is constant, and any machine writes its own sites. One million stays take 157
CPU seconds and 1.4 GB. Each logit is a function of the events so far, so `LargeCohort.draw_shard` also gives the best possible score.

## The main job at a million stays

24 site processes, one replica, 1 Mbps links, "small", 50,000 codes and default settings, in one run with seed 1. 240 sites did not fit
beside the other load. It ran before the local steps grew with the data, so each site took 10. All 24 updates were in all 30 versions. A round
took 30 to 105 s on the overloaded machine, so the times are no result: version 17 came at 15 minutes.

The baseline is LightGBM with 6 leaves and early stopping, otherwise untuned, on at most about 100,000 rows of a task. That is all rows of
the less common tasks, and only a sample of the five common ones, whose baselines are therefore too low.

| AUROC or R² | Baseline's rows | Baseline | Version 17 | Version 30 |
|---|---|---|---|---|
| `delirium` | 32,441 | .728 | .724 | .726 |
| `discharge_home` | 32,267 | .725 | .700 | .705 |
| `drug_reaction` | 32,281 | .739 | .741 | .748 |
| `hypoglycemia` | 32,160 | .737 | .739 | .745 |
| `icu_transfer` | 18,411 | .750 | .774 | .778 |
| `kidney_injury` | 99,872 | .788 | .773 | .779 |
| `length_of_stay` | 99,839 | .308 | .260 | .275 |
| `mortality` | 100,037 | .852 | .841 | .846 |
| `peak_lactate` | 32,548 | .384 | .249 | .267 |
| `pulmonary_embolism` | 21,709 | .769 | .790 | .796 |
| `readmission` | 100,128 | .704 | .699 | .703 |
| `respiratory_failure` | 10,765 | .765 | .793 | .796 |
| `sepsis_hourly` | 100,051 | .842 | .844 | .850 |
| `septic_shock` | 294 | .616 | .671 | .682 |

**The goal of .02 on every task is missed.** 11 of 14 tasks reach it from version 12 on, and 12 from version 28. Both regressions stay far
below, by .033 and .117. They were still rising at version 30. Their labels have the least noise, so a model that is too coarse or too briefly
trained would show there first; [more steps and other weights](workload.md#what-limits-large-data) have closed the gap.
