# The figures of a site and of serving, beside 0.5.0's

**Problem.** Five tables of the manual were measured with 0.5.0, and fixes had changed their code since.

**Method.** Release 0.5.0 (811df008) and 743719be ran in alternation, three times each, on the reference machine with nothing else on it. The benchmarks of one commit ran side by side, each on cores of its own.
Cells are ranges. Later commits of the release, which change some code of the import and of the derived labels, were not timed.

## Derived labels

`benchmarks.label_derivation --stay-count 200000`, CPU seconds on 3 cores.

| Step | 0.5.0 | 743719be |
|---|---|---|
| Reading the events once | 4.5 to 6.4 | 5.1 to 5.4 |
| `kidney_injury.yaml` | 26.1 to 31.0 | **37.1 to 40.1** |
| All six templates | 56.8 to 57.7 | **105.6 to 113.6** |
| All six after a night | 16.3 to 18.4 | **27.2 to 28.9** |

**This is the only slowdown of over 25%:** the medians rise by 43%, 93% and 57%. In one profile of 10,000 stays, the six templates took 21.7 s in place of 13.9, and `Timeline._pair_stays` took 8.4 s.
It pairs admissions with discharges, which corrected wrong labels. It runs again for each task, and calls `resolve_stays` in Python for each subject. Sharing the pairs between the tasks was not tried.

## A large site

`benchmarks.large_data site --no-imports --stay-count 200000`, seconds on 8 cores. To shorten a run, two sites ran side by side: one had two nights and no scoring, and the other had only the scoring.
So the first three rows have six values, and the reload and its round have two for each run.

| Step | 0.5.0 | 743719be |
|---|---|---|
| `site enroll` | 6.8 to 8.5 | 7.0 to 8.3 |
| The first load | 62.7 to 69.4 | 66.2 to 68.7 |
| A round | 8.0 to 9.3 | 9.5 to 10.6 |
| Its CPU seconds | 42.6 to 46.2 | 52.2 to 55.9 |
| The first append | 31.4 to 31.9 | 33.7 to 36.4 |
| A later append | 18.1 to 20.1 | 19.8 to 20.4 |
| The reload | 11.5 to 16.5 | 10.8 to 19.8 |
| The next round | 13.6 to 16.1 | 15.1 to 16.8 |
| `site export` | 16.0 to 18.0 | 17.3 to 17.5 |
| `predict`, one row | 7.3 to 8.5 | 7.0 to 8.5 |
| `predict`, 1 million rows | 18.0 to 19.8 | 18.3 to 19.3 |
| `predict`, 4 million rows | 43.4 to 45.9 | 42.1 to 45.9 |

A round needs 22% more CPU time, which was not profiled. Both commits peak at 3.5 GB. The site of 1 million stays was not measured again.

## Imports

`benchmarks/nightly_import.py --stay-counts 200000`, on 3 cores. Each run has three appends. The size of 25,000 stays was not measured again.

| | 0.5.0 | 743719be |
|---|---|---|
| Import, seconds | 149 to 155 | 144 to 159 |
| Append, seconds | 8.8 to 11.4 | 8.4 to 11.9 |
| `undo`, seconds | 6.5 to 7.1 | 6.8 to 7.2 |
| `remove`, seconds | 1.9 to 3.1 | 2.0 to 2.5 |
| Peak MB | 2,005 to 2,047 | 2,061 to 2,105 |
| MB on disk, after the import / after three nights | 412 / 415 | 412 / 415 |

## A site's round

`benchmarks.speed.training` on `default` 4, CPU seconds on one core, for the smallest / the median / the largest site.
The script changed too: it now has the default policy and the whole cohort's plan. 743719be ran with `--pace fixed`, because the figures of 0.5.0 have no row budget.

| Encoder | 0.5.0 | 743719be |
|---|---|---|
| "40m", AVX2 | 0.89-1.32 / 1.29-1.65 / 7.7-7.8 | 0.75-0.81 / 1.22-1.32 / 6.1-6.8 |
| The same, without selecting the kernel by `NUMBA_CPU_NAME` | 0.83-0.93 / 1.30-1.60 / 7.3-7.7 | 0.76-0.91 / 1.20-1.41 / 6.2-7.3 |
| "40m", AVX2, with the row limits of continuous pace | | 0.73-0.92 / 1.14-1.28 / 3.3-3.6 |
| "40m", float32 | 2.37-2.67 / 3.44-3.58 / 17.1-18.1 | 2.41-2.55 / 3.49-4.00 / 17.4-18.4 |
| `LargeMlpEncoder` | 2.09-2.13 / 2.78-3.09 / 15.6-16.2 | 2.30-2.93 / 3.07-3.41 / 15.6-16.8 |

With the [stored activations](stored-activations.md), the largest site's local steps take 3.2 to 3.5 s with AVX2, in place of 4.4 to 4.6.

## Serving

`benchmarks.serving --request-count 1000` on 2 cores, in milliseconds: the median / the 99th percentile. Each commit trained its own models, for one round at 12 sites of PhysioNet 2019.
The requests are held-out stays with a median of 334 events. All answers were within 1e-6 of `predict`.

| Model | 0.5.0 | 743719be |
|---|---|---|
| "small" | 6.6-10.4 / 11.4-17.8 | 7.8-9.9 / 14.8-19.0 |
| With `--explain 5` | 9.4-11.1 / 15.6-18.1 | 9.6-11.1 / 16.3-20.7 |
| With `--replace` | 7.3-8.5 / 18.5-22.4 | 8.8-9.1 / 22.1-24.7 |
| "40m" | 25.1-26.6 / 34.6-37.5 | 26.2-27.6 / 33.0-42.2 |
