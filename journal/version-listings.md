# Listing, ranking and tagging a year of versions

## Problem

At 52,560 versions and 3 sites, `versions --json` was reported to take 50 s and `versions --site` 173 s. The client
fetched and decoded every manifest, verified every signature, and printed through Rich or Python's indenting JSON encoder.
The listing now also needs each version's metrics, and the best version of each task.

## Options

| Option | Verdict |
|---|---|
| Metrics in the metadata store | Not built: a second copy to back up and restore, and none for existing versions |
| The best version carried in each manifest | Not built: the ranking rule would become part of the signed format, and would not cover existing versions |
| A SQLite index on each replica | Not built: 12.6 million contribution rows a year at 240 sites (calculated), and its first build is a scan too. It is the next step if these times matter |
| **The replica scans its manifests a page at a time, and decodes only the needed fields** | Chosen: no new stored format. The last section has the times |

The ranking keeps one candidate per task and population size in memory, and is rebuilt by one scan at start.

## Changes, at 3 sites on a machine with a load average of 26 to 61

| State | Ranking at start | `--json` | `--site` |
|---|---|---|---|
| Scans at the replica, msgspec for JSON, plain tables (one run) | 41 s | 55 s | 44 s |
| The scrub checks blobs in batches, not in one task each | 16 s | 23 to 32 s | 10 to 15 s |
| Escaping control characters no longer calls Python for each line feed (8.3 s of CPU before) | 15 s | 19 to 26 s | 10 to 15 s |

The scrub starts with the replica, and competed with the scans for the interpreter lock. The load differed between rows,
so only large differences count. The JSON is about 350 MB, because it has 736,000 summaries. The old build was not timed
on this history.

## Tags

All tags are one metadata key, so a poll sends the whole set and a site needs no deletion message. A field of the settings
record would have been less code, but a replica of the previous release refuses unknown fields and ignores unknown keys.
Moving a tag needs `--move`, because it changes what every hospital exports under that name. A restore drops a tag whose
version was lost, because the next epoch reuses that number for another model.

## Times

Wall times at 52,560 versions and 14 tasks, over three runs of `python benchmarks/listings.py SITES
52560`, on 18 AMD EPYC cores with a load average of 24 to 39.

| | 3 sites | 240 sites |
|---|---|---|
| `mtfed versions` | 2.9 s | 2.5 to 4.1 s |
| `mtfed versions --json`, with every metric of every version | 19 to 26 s | 24 to 35 s |
| `mtfed versions --site SITE` | 10 to 15 s | 25 to 49 s |
| Finding the best versions, once after a replica starts (one run) | 15 s | 25 s |
