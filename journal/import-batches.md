# Imports as batches

## Problem

An append merged its rows into shards of 2 million and kept no record. A mistake was therefore permanent, and five modules guessed the
order of exports and the key of a correction to avoid one. Four known issues still lost data. Each append also scanned the whole directory
several times, and a reader could see its events without its labels.

## Design

**A batch holds its changes, and the MEDS files hold the current rows.** Replaying all batches of a subject at each append would cost more
every night. Instead an append compares with the MEDS files and records what it added and replaced. That also works in another tool's
directory, without converting it. The added rows are not needed for `undo` of events, which carry their batch's number. They are kept as
the record of the import, at the price of a second copy.

**Small shards.** MEDS wants a subject in one sorted file. A log-structured layout would append in exact proportion to the new rows, but
other tools would see superseded rows. Ranges of `subject_id` need no index, but hashed identifiers spread a night's 1,900 patients over
about 1,200 of 2,000 files (calculated). Chosen: files of 100,000 rows, filled in the order of the subjects' last events, with a cached
index. The inpatients share a few files, and each readmission costs one more. An unchanged file keeps its name, size and time, and
`subjects.parquet` lists the changed subjects, so that a feature cache can be incremental.

**The commit.** One rename of the staged tree commits, as before. What is new is that readers lock that tree too, and so wait for the moves
or complete them. The alternatives, none built: a flipped symbolic link is atomic for other tools too, but does not survive `zip` or a
Windows share, and leaves out the files that users edit; a manifest hides files that users add; an overlay needs every path resolved. The
cost is that a reader without write access must wait for the next command after a kill during the moves.

**The key** is the `result_id`, or else the time. Stored and new rows are grouped, and groups are joined, so that 200,000 results on one
date take linear time. A file's modification time only warns. A known file corrects nothing, and an earlier result time never replaces a
later one; those are the two cases in which the content shows the order. Refusing a row that restores a replaced value was rejected: it
also refuses the correction of a mistaken correction.

**Erasure** scans every Parquet file instead of following the index, because it is rare and must miss nothing. It keeps no tombstone, which
would be a stored identifier.

## Measurements

`benchmarks/nightly_import.py`, 50,000 codes, 3 Polars threads on a shared and overloaded Xeon, so only CPU time is comparable. The small
size ran three times, alternately. The large one ran once, before the last fixes, and not with release 0.4.3.

| | 0.4.3, 5 million events | Batches, 5 million | Batches, 200 million |
|---|---|---|---|
| Import, CPU | 68 to 75 s | 63 to 66 s | 2,547 s |
| Import, peak memory | 1.6 to 1.7 GB | 2.0 GB | 4.0 GB |
| Append of a night (76,000 new rows, and the night before again), CPU | 48 to 59 s | 14 to 17 s | 35 to 42 s |
| Append, peak memory | 1.4 to 1.5 GB | 1.3 to 1.4 GB | 1.5 to 1.6 GB |
| Undo; remove, CPU | | 7 to 8 s; 2 s | 18 s; 15 s |
| Disk | 42 MB | 144 MB | 5,660 MB |

The append's cost follows the files that it touches: all 50 at the small size, and about 110 at the large one (calculated).

The first version took 85 s of CPU for that import and 20 to 23 s for an append (one run). Several changes were timed only together. In
profiles of a million rows, checking regular CSV rows in blocks of 512 lowered their reading from 13.4 to 3.6 s, and remembering the forms
of each code's numbers lowered that step from 2.3 to 0.8 s. Python's `csv` module is still about two thirds of the reading. A second parser
for unquoted files would shorten only the first import, and was not built.

A SIGKILL before each of the 141 renames and deletions of an append, an undo and an erasure left the old or the new data every time. The
suite tries every fourth.

## Wrong guesses

- The feature cache was taken for a site's only copy. A search of a running site's files for the erased `subject_id` also found its
  baselines.
- A known file was skipped wherever it differed from the stored rows. After an upgrade, its result times could then never be added.
- Every `result_id` was trusted. One that each export numbers anew deleted unrelated results. The first check of that would have refused
  identifiers that each patient numbers separately.
- A 00:00 was keyed as the reader reads it, by the preceding hours. A series that starts at 00:00 then asked for `--dated-results`.
- New shards got the process's umask. With large shards that had been rare; now it would soon have locked a site out.
- The write side was expected to shrink. It grew from 3,300 to 5,400 lines: the guesses that went were smaller than roles, Parquet,
  batches, undo and erasure.
