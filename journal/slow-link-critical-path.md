# The critical path of a round at 1 Mbps

## Problem

With 240 real "40m" sites on `hospital` 602 (Zen 4, replicas 40 ms apart, f8a8f8d4), a round took 6.8 s. A site at 1 Mbps received 128 kB and sent 267 kB, and hardly any of that overlapped its training.
One site's egress log, and the replicas' events, gave this path. All 14 tasks of that cohort have a linear path.

| Part | Seconds | Bytes |
|---|---|---|
| Step and header | 1.06 | 53 kB of paths, 50 kB of the encoder, 7 kB of heads, 8 kB of header |
| Applying it, and a second poll for the assignment | 0.44 | 12 kB |
| Label check, in every second round | 0.07 to 0.28 | |
| Local steps, with an idle link | About 1 | |
| The encoder's segment | 1.65 | 193 kB |
| The rest of the update | 0.2, and 0.12 for each path | 24 kB, and 15 kB for each path; 30 kB with a residual |
| Storing it, and the receipt | 0.17 | |
| Seal, key holders' answers, their receipts, aggregation, replication, commit | 0.09 + 0.06 + 0.23 + 0.15 + 0.06 + 0.09 | |

The answers' receipts and the aggregation were measured only together.

## Changes

Sizes are measured at 232 codes. Seconds are calculated from them at 120 kB/s, unless they are marked.

| Change | Gain for a site at 1 Mbps |
|---|---|
| **The assignment ends the step's response.** It is the body's last field, so the replica sends all others at the commit, and the assignment once the round has opened. The client reads one MessagePack value as before | A request and its wait: 0.13 s on an idle replica, and about 0.3 s among 240 sites. A fast link no longer waits 0.2 s for the step's first byte |
| **The paths' sums leave during the local steps.** They need no encoder, and take 20 to 60 ms, or 0.26 s with 2,000 hourly subjects. The update starts with them, and a prefix can have parts | 0.12 s for each of the site's paths, less 0.05 to 0.08 s. That is 0.43 s with four paths, and 0.67 s with six |
| **The paths' mean input and residual gradient have 21 bits**, not 64, each in its own range | 10 kB, or 0.08 s, for each path in round 2 and in the rounds with residuals. The key holders' answers shrink alike |
| **A path's direction is derived** from the three changes before it, of whose sum it is a multiple | 0.95 kB for each path of the federation: 0.11 s with 14 |
| **The header is omitted** for a large model, of which a site saves one version in 15 s | 6.6 to 8 kB, or 0.06 s |
| **The label check follows the delta.** A site that then withholds a task discards the result and answers again | 0.07 to 0.28 s of CPU (measured, 115 to 1,031 subjects), in every second round |
| **A failed prefix is followed by a status request**, and not by data | 1.5 s for a site whose round closed during its prefix. Two restarted sites had done that, and then were last in the next round, by 0.5 and 1.3 s |
| A replica hashes the model with all of its threads | 70 ms became 40 to 69 on four busy cores (measured) |

Only the derived direction and the 21 bits change a value. The direction's error is that of the changes' rounding, 1 to 3% of its energy, like its own rounding before.
On `natural` with 12 sites and seeds 61 to 63, deriving it changed the mean final score by +.00004, +.00002 and .00000, and no task's by more than .0004. The 21 bits have the precision that the gradient already had, and had no paired run.

## On real processes

Six real "40m" sites of `hospital` 32 with 1,500 subjects, four of them at 1 Mbps, and three replicas shared four busy Zen 4 cores. So their training times say nothing, and only the link's phases are shown.
Each column is **one run**, as the median / the maximum of 16 site-rounds in rounds 6 to 9. That cohort has about half as many paths as the one above. The last column dropped 2% of the packets of the replicas' API ports, each way, between the link shapers and the replicas, where a round trip is short.

| | f8a8f8d4 | c21e7894 | With 2% loss |
|---|---|---|---|
| kB from the commit to the assignment | 99 / 100 | 85 / 86 | 85 / 95 |
| Seconds from the commit to the step | 0.84 / 1.10 | 0.78 / 0.85, with the assignment | 0.79 / 0.90 |
| From the stored version to the training | 0.30 / 0.43 | 0.03 / 0.05 | 0.03 / 0.20 |
| kB after the encoder's segment | 75 / 83 | 23 / 24 | 23 / 24 |
| Seconds from that segment's start to the receipt | 2.52 / 2.79 | 2.10 / 2.26 | 2.12 / 3.20 |

Every site was in every round. An independent load test with 31 faults and 76 versions found no violation, in a build that sends prefixes on any link. Its list of permitted fields gained `PrefixRequest.offset` and `Update.segment_starts`.

## What stands in the way

A median site of `hospital` 602 now needs (calculated) 0.9 s for 106 kB down, 0.1 s to apply it, 0.1 s for the paths' sums, its local steps, 1.65 s for the encoder's segment, 0.4 s for the rest and its receipt, and 0.65 s until the commit.
That is **3.8 s plus the slowest local steps at 1 Mbps**, against 4.9 s plus those before. A round of 4.4 s leaves them 0.6 s. With 32 codes, the sum is about 2.8 s.

| Not built | Saves (calculated) | Why |
|---|---|---|
| Training while the other tasks' paths download | 0.25 s | The site would train on a version that it has not verified or recorded. Its own paths must come first, because their sums fill the uplink |
| 7 bits in the update, with rounding to the nearest value and a gain that removes its bias | 0.2 s | That rounding halves the error, and one bit less quadruples it: 18% of the sum's energy in place of 9%. The added noise could cost as much in rounds as the bit saves |
| No path weights for the filters that a code without a value lacks | 0.15 s | It changes the paths' shrinkage, as in [round-bytes](round-bytes.md) |
| Sending the step before its commit | 0.15 s | A response would have to be withdrawn when the commit fails |
| Aggregating when two answers have arrived, before their receipts are written | 0.09 s | It needs a second way into the aggregation |
| Faster transactions | 0.04 s each, of four | One takes two round trips at any replica, because a majority must confirm that it has applied it alike |
| Compressing the assignment from 11 to 4 kB | 0.06 s | Every recorder of the traffic would have to decompress it |
| The last piece on a second connection, beside the prefix | 0.05 s | It costs a third connection for each site |
| 4 bits for the first step of the paths' folds | 0.33 s, once in a cycle | The codec would have to know the rows' roles, which differ with several outputs |
| Sending the delta of the first 7 local steps early | Under one bit of 8 | The remainder needs almost the same range |

The tests are in `tests/site/test_early_upload.py`, `tests/site/test_attached_artifacts.py`, `tests/codec/test_path_changes.py` and `tests/aggregation/test_segments.py`.
