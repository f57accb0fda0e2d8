# A faster import, into less disk

## Problem

An import of 200 million events took 42 CPU-minutes, a nightly append 35 to 42 s, and the store 3.4 times the disk of release 0.4.3.

## Changes

| Change | Gain |
|---|---|
| Polars parses the regular lines of a CSV file, and a batch no longer copies its events, which nothing read | 63 to 44 s in a serial profile, timed together |
| Temporary files omit their empty columns | 44 to 36.5 s in that profile |
| An event file omits a `local_time` that its `time` implies | With the removed copy, 144 to 54 MB |
| An append compares only the spellings of similar identifiers | 4.9 to 0.4 s at 1 million stored subjects |

## Measurements

`benchmarks/nightly_import.py` with 25,000 stays and 5 million events. CPU times with 3 threads on an overloaded Xeon, from three
alternating runs.

| | Before | After |
|---|---|---|
| Import | 60.5 to 62.2 s | 41.7 to 42.2 s |
| Peak memory | 2.0 GB | 1.4 to 1.6 GB |
| Disk (0.4.3: about 44 MB) | 144 MB | 54 MB |
| Append of a night | 13.4 to 17.2 s | 13.3 to 16.5 s |

The run with 200 million events was not repeated. In proportion it would take 29 minutes and 2.1 GB (calculated).

## What remains

The append is no faster at this size. It merges and rewrites every file that has one of the night's patients, which here is all 50. The
import is still far above a bare read of its events, which would take under 1 s (calculated).
