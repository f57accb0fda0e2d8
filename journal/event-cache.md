# Computing features from events

## Problem

The cache held dense features, 56 bytes per row and code, and extraction held them in memory. 10 million hourly rows with
1,000 codes would take 560 GB (calculated). The trainer draws random batches, so any replacement needs random access.

## Options

| Option | Verdict |
|---|---|
| Sparse rows: 14 channels for each code that a row has | Not built. Recency and the bins change every hour, so size is rows times codes seen so far: about 16 GB for the workload above (calculated) |
| Raw events, swept from the subject's first event for every row | Not built. A row of a subject with 100,000 events would cost all of them |
| Running totals at every event | Not built. 36 bytes per event (calculated) |
| **Raw events, with the totals at every 16th** | 14.5 bytes per event. A row costs a bisection and at most 16 events per code and bin |

The totals add the values in the former order, so the features have the same bits. Their hashes equalled those of 63de519
on five datasets (PhysioNet 2019 hourly and per stay, and three synthetic variants; 213,440 rows).

## Cost

CPU time on a machine with twice as many busy processes as cores. The 20M rows alternate the builds three times.

| | Dense (63de519) | Events |
|---|---|---|
| Random row, PhysioNet 2019 hourly, 37 codes | 0.8 µs in memory | 5.7 µs |
| Random row, synthetic hospital, 232 codes | 2.3 µs in memory | 5.1 µs |
| Random row, 100,000 events per subject, 64 codes | Not measured | 94 to 108 µs |
| First load, 20M events, one row per subject | 11.4 s, 1.63 GB | 17 to 22 s, 0.70 GB |
| First load, 20M events, 200 subjects | 13 to 18 s, 1.63 GB | 25 to 26 s, 0.72 GB |
| Cache of 2,735 hourly stays (105,821 rows), schema padded to 4,096 codes | 24 GB (calculated) | 15 MB |

The first load now includes the inspection (data-inspection.md) and an external sort. Profiling every subject took 61 of
152 s on 100M events. Skipping the subjects outside the sample, and looking codes up without a join, gave 105 s together.
Long histories are the slow case, probably from cache misses in the bisection. A dense copy for small sites would save
5 µs a row, and was not built.

## Resident memory

A mapped page stays in the resident set, although the kernel can reclaim it. With the 1.75 GB cache of 10M rows, 1,000
random batches reached 2.29 GB at 18 µs a row. Releasing the pages after every 64 rows gave 1.17 GB at 38 µs. Caches over
1 GiB therefore release them. A real site with that data peaked at 1.43 GB in `site enroll`, and at 1.19 GB in three
rounds with "small" (1.32 and 1.04 GB in a run with the trainer of plan version 2).

The kernel follows stored offsets without bounds checks, so the cache gained a BLAKE3 checksum.

## Times of release 0.2.0

Measured with `POLARS_MAX_THREADS=2 python benchmarks/features.py --event-counts N` on a shared, heavily loaded machine,
so the table gives CPU time. Ranges cover three runs; `hourly` ran once.

| Workload | Events | Codes | Samples | First load | Peak memory | Cache | Time per sample in a random batch |
|---|---|---|---|---|---|---|---|
| `stays` | 20M | 64 | 80,000 | 17 to 22 s | 0.70 GB | 0.34 GB | 8 to 11 µs |
| `histories`, 200 subjects | 20M | 64 | 80,000 | 25 to 26 s | 0.72 GB | 0.29 GB | 94 to 108 µs |
| `hourly` | 100M | 1,000 | 10M | 105 s | 1.2 GB | 1.75 GB | 38 µs |
