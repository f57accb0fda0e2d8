# The speed of 0.5.0

**Problem.** The manual's speed figures came from several commits and from overloaded machines. All were measured again on one machine with 32 Zen 3 cores and nothing else, three times each, and in alternation with 0.4.3 (5e7e6b94) where
that is listed. Small benchmarks ran side by side on disjoint cores, and so shared the memory's bandwidth: 0.4.3's had 5 cores busy, and this release's up to 32.

## Against 0.4.3

| | 0.4.3 | 0da7157d |
|---|---|---|
| Import of 25,000 stays, 3 cores | 39 to 41 s | 25 to 26 s |
| A nightly append to them | 22 to 26 s, 1.6 GB | 6 to 8 s, 1.3 GB |
| Their size on disk | 42 MB | 54 MB |
| Encoding an update of 0.4 MB | 6.8 to 7.5 ms | 9.7 to 10.6 ms |
| Decoding its sum | 1.4 to 1.5 ms | 3.1 ms |
| Applying a step of 0.2 MB, and hashing | 61 to 63 ms | 63 to 84 ms |

The codec is slower at the same size, by under 6 ms a round. The cause was not separated from the machine's higher load.

## 2,000 emulated sites

`benchmarks.speed.rounds` at e0dbc7cb, with 6 cores and 1 Gbps for each replica. The leader was killed 1.5 s after the end of the training. Every round included all 2,000 updates.

| p99 sync time, seconds | Rounds 2, 3 and 5 | Round 4, after all reconnect | Round 6, with the leader's loss | Kill to commit | Replica CPU per site and round |
|---|---|---|---|---|---|
| Run 1 | 5.7, 5.5, 5.6 | 6.4 | 7.4 | 4.5 | 5.7 ms |
| Run 2 | 6.9, 5.8, 7.2 | 7.4 | 7.4 | 4.2 | 5.9 ms |
| Run 3 | 5.4, 5.1, 5.6 | 5.7 | 7.0 | 4.2 | 5.1 ms |

The leader's loss adds 1.8, 0.4 and 1.6 s to the median of a run's undisturbed rounds, against a goal of 4 s. The goals of 5 s and 4 ms are missed. A replica had 1.7 to 1.8 GB, with shared pages counted once.
The last receipt comes after 3.0 to 3.7 s. From the seal to the commit takes 0.4 to 2.5 s, and is long when the key holders answer late; they are emulated in the load generator's busy processes, which use 11 to 13 ms per site and round.

**0.4.3's sync time was lost.** It ran 4 rounds without the reconnection, between those runs. All three committed them with 2,000 updates, but reached my timeout of 300 s before the report. The 6 rounds above took 78 to 82 s with their set-up.
In rounds 2 and 3, 0.4.3's event loops alone used 8 to 12 ms of CPU per site and round, without its other threads and etcd.

## One large site

docs/data.md has the table, of 0da7157d. The first update (259 to 282 s, 6.8 GB) and a night (48 to 55 s) meet their goals. These do not:

| Miss | What stands in the way |
|---|---|
| The first append and its reload: 98 to 105 s, against 60 | Three passes index another tool's files, once. On 100 files they took 0.6, 0.65 and 2.0 s, for the subjects, the codes and the units. Reading only four columns for the units cut a file's 20.5 ms to 16.8, which is too little, and was not kept |
| `predict`: 77,000 to 81,000 rows a second at 4 million rows, against 100,000. `Predictor.predict` reached 73,000 to 96,000 | Each further row takes 9 to 10 µs, and 4.4 of 8 cores work. On one thread, half a million rows spent 48% in scoring, 25% in reading and 21% in imports. The linear path filters a batch's entries again, which is 14% of the scoring |
| `site export`: 67 to 75 s at 200,000 stays | The benchmark started it while the site still trained a round on the same cores, where the threads of the heads' fit mostly waited for each other. At 1 million stays it took 76 to 77 s, and 312 to 320 CPU seconds. [That is fixed](large-sites.md#adapting-the-heads), but was not timed again on this machine |

## Figures that left the manual

They are of earlier commits, and were not measured again.

| Figure | |
|---|---|
| A site's round of "40m" on Zen 5 with AVX-512 VNNI | 0.4, 0.5 and 2.5 s at the smallest, median and largest site |
| 5,000 concurrent `invite_site` calls of one client; 90 clients spread over the replicas | 32 to 46 s; 34 to 50 s |
| 90 concurrent `retrain` commands | 52 s |
| Import of 1 million stays; an append; disk | 42 CPU minutes; 35 to 42 s; 5.7 GB |
| A `concept` table of 9 million rows | 31 s |
| Serving: a new code or text; 100,000 events | 20 ms more; 0.8 s |
| `site monitor`, and a federated evaluation, at 20 million events | 70 s and 2 GB; 12 s |
| Scored rows a second from the feature cache, on one thread and on eight | 33,000; 137,000 to 155,000 |
| Label derivation for 200,000 stays | 0.4 GB |

## A comparison without a result

Three alternating runs of 0.4.3 and fdf1bb47, with 24 real sites on the reference machine, all exceeded the 395 s that they were given for set-up, training and scoring, and printed nothing.
The [pairs with 240 sites](where-the-time-goes.md#real-sites) take their place.
