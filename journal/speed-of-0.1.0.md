# The speed of release 0.1.0

These are the runs that its manual reported, with the `40m` encoder. [time-to-target.md](time-to-target.md) has the later ones.

## Time to target

Calculated: the mean rounds to target of the small model, times the round time at 40M
parameters with 240 sites and 1 Mbps links. Training is assumed to take 60 s. At 24 sites the `40m` encoder
learns at about the same pace; its rounds to target at 240 sites are not measured.

| | Rounds | Sync time | Rounds without a pause | At most one round every 10 minutes |
|---|---|---|---|---|
| `mtfed` | 26.9 | 53 s | **51 minutes** | **4.5 hours** |
| FLARE, AdaQuant | 46.1 | 345 s | 5.2 hours | 7.7 hours |
| FLARE, float16 | 46.1 | 22 minutes | 18 hours | 18 hours |
| FLARE and Flower, default | 46.1 | 45 minutes | 35 hours | 35 hours |

The sync time of `mtfed` is measured. That of the others is only the wire time of their
measured bytes, without any server time. Their rounds are those of this
project's tuned, task-masked, uncompressed FedAvg, which assumes that their quantization costs no rounds.

## Rounds

```sh
python -m benchmarks.speed.rounds benchmarks/speed/workloads/sites_240.toml --last-round 2 --output-directory run
```

The machine is an otherwise idle AMD EPYC virtual machine with 32 cores and one disk. Each of 3 replicas
has 8 cores and 1 Gbps (`tc`), and the sites share 8 cores. 60% of the sites have 1 Mbps in each
direction, 30% have 10 Mbps and 10% have 100 Mbps, all with a 40 ms round trip. They all end training at
the same moment. One site in each class is real; the others are emulated. The commit
is `e7eec64`.

| | 240 sites | 240 sites, 0.24 bit | 1,000 sites |
|---|---|---|---|
| Options | | `--bits 0.24 --last-round 3 --kill-round 3` | `sites_1000.toml` |
| Sample | Round 2 of 2 runs | Round 2 of 1 run | Round 2 of 1 run |
| Sync time, p99 | 53.2 to 53.4 s | at most 26.2 s | 65.9 s |
| Sync time, maximum | 53.2 to 53.4 s | 26.2 s | 66.7 s |
| Sync time of the real 1 Mbps site | 52.9 to 53.2 s | 25.9 s | 65.2 s |
| Of that, its wire time (calculated) | 47.5 s | 20.2 s | 47.5 s |
| Upload time, maximum | 27.2 to 27.4 s | 13.6 s | 36.2 s |
| Wait for the deadline | none | none | none |
| Included | all | all | all |
| Uploaded per round | 1.2 GB | 1.1 GB | 2.8 GB |
| Seal to commit | 1.3 to 1.4 s | 1.9 s | 3.2 s |
| The same in round 1 | 1.6 to 2.0 s | 1.4 s | 3.8 s |
| The same with the leader killed at the seal | | 3.1 s | |
| Replica CPU per site and round, with etcd | 0.125 to 0.135 s | 0.10 to 0.11 s | 0.09 s |
| Replica peak memory, with etcd | 1.5 to 1.7 GB | 1.5 to 1.7 GB | 1.9 to 2.0 GB |

The design goal of 0.1 CPU-seconds is not met at 240 sites, where the fast sites' 2-bit updates are most
of the bytes. Memory is higher at 1,000 sites, where the bounded transfer buffers fill. The first 10 or
so rounds, and so all of these, also whiten the step (0.2 s).

### Against the baseline

Round 2 of `sites_240.toml`, with `training_seconds = 30`, in three alternating runs each on another machine
of the same type. `082083a` is the [baseline](baseline.md) with these benchmarks added.

| Commit | Sync time, p99 | Seal to commit | Replica CPU per site and round | Replica peak memory |
|---|---|---|---|---|
| `082083a` | 59.7, 57.6, 58.0 s | 5.4, 4.3, 4.8 s | 0.13 to 0.17 s | 2.4 to 2.9 GB |
| `e7eec64` | 52.8, 52.7, 52.7 s | 1.3, 1.4, 1.3 s | 0.11 to 0.12 s | 1.5 to 1.6 GB |

### On separate machines

The same workloads with `mtfed load`, at commit `bf763c9`. Each replica is an 8-core AMD EPYC virtual
machine with 1 Gbps, 40 ms from the others, and four more machines run the sites. Each row is two rounds
of one run: rounds 2 and 3 at 240 sites, and 1 and 2 at 1,000. Every update was included.

| Sites | Replicas | Sync time: median / p99 / maximum | Upload time, maximum | Seal to commit | The next round's, with the leader killed | Replica peak memory |
|---|---|---|---|---|---|---|
| 240 | 3 | 53.3 / 53.9 / 54.2 s | 27.5 s | 1.5 s | 3.7 s | 1.7 to 1.8 GB |
| 240 | 5 | 53.0 / 53.3 / 53.7 s | 27.4 s | 1.2 s | 3.4 s | 1.8 to 1.9 GB |
| 1,000 | 3 | 64.1 / 68.1 / 79.2 s | 36.6 s | 1.8 to 2.3 s | 3.7 s | 2.0 GB |
| 1,000 | 3 | 69.8 / 82.2 / 103.9 s | 43.6 s | 1.5 to 6.0 s | | 2.0 GB |
| 1,000 | 5 | 66.8 / 69.8 / 70.9 s | 42.3 s | 1.4 to 4.5 s | 4.6 s | 2.1 to 2.2 GB |

At 240 sites a replica used 0.14 to 0.18 CPU-seconds per site and round.

The test network is a tunnel that runs on the machines' own cores, and other tenants share their hosts.
At 240 sites neither set the limit. At 1,000 sites a replica needs 24 s to receive a round at 1 Gbps
(calculated), and its one event loop sets the rest of the upload time. So the slowest machine decides. The
two runs with 3 replicas differ in that two replicas lost 4% of their CPU time to other tenants in the
slower one. In a third run one replica lost 23%, and the p99 was 120 s. The maximum comes from a few
downloads that stall; their cause is not established.

### Uneven sites, the fixed pace and catch-up

These ran once each at commit `bf763c9`, beside other heavy jobs on the 32-core machine, without a CPU
limit per replica (`--replica-cpus 0`). Their times are upper bounds.

| Scenario | Module in `benchmarks.speed`, and workload | Result |
|---|---|---|
| Training ends 140 to 60 s before the deadline; 10% of the links have 0.25 Mbps | `rounds spread.toml --round-seconds 212` | All 960 updates of 4 rounds are included. The p99 sync time is 69 s at 1 Mbps and 140 s at 0.25 Mbps, where the step alone takes 95 s |
| Six rounds in real time, with 2 to 9 crashed sites in each and the leader killed in the third | `rounds crashes.toml --pace fixed --kill-round 3` | A version every 599 to 602 s, with every eligible update. A crashed site makes a round wait 125 s for its deadline. Seal to commit takes 1.0 to 1.5 s, and 3.1 s with the kill |
| A 1 Mbps site returns after 6 missed versions, as a round opens | `catch_up` | It is current after 145 s, and included in that round |
| A 1 Mbps site starts from an empty disk at version 79: a snapshot and 15 steps, the worst case | `catch_up` | It is current after 1,787 s, and included in the fourth round |

At the fixed pace a replica used 0.42 to 0.48 CPU-seconds per site and round, or a fifth of a core. A round
then lasts 600 s and not 70, and heartbeats, etcd and the emulated sites' polls, one every 5 s, continue
throughout.
