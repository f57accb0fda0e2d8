# With 4,096 sites, every round was refused

**Found by** a load test of the stated limit. The project's records had only noted an overload at about 2,000 sites.

**How it showed.** Both rounds had all 4,096 updates, and were refused with `key_holders_lost` 49 s after the seal. Their key holders were running.

**Cause.** A key holder opens one envelope for each site. On busy replicas it falls behind the uploads, and does most of that work after the seal. The timeout for its answer covered a failover and the answer's upload, but not that work.

**Fix.** The replicas share how many full batches of envelopes each key holder has received, and the timeout starts again with each batch. The round's receipts bound that count, so a key holder cannot delay a round without end.

**Measured** with `python -m benchmarks.speed.rounds`, emulated sites, "small", and one core for each replica. The sites shared three or four cores, and the machine had a load of 70 to 240 on 32 cores, so the times say little. Each row is one run.

| Sites | Replicas | Build | Result |
|---|---|---|---|
| 2,000 | 1 | Before | 3 of 3 rounds committed, with every update, after 28 to 42 s |
| 4,096 | 3 | Before | 2 of 2 refused |
| 4,096 | 3 | After | The first round was refused after 162 s of waiting, and the second committed after 194 s, with every update |

I did not find why the first round's key holders stopped advancing. Their processes were starved of CPU, which may be the cause. While a round was open, the status also counted over half of the sites as missing for a time,
and advised `exclude-absent`. Nothing sheds load, and 4,096 sites were not tested on machines of their own.

**Cost.** One field in the replicas' liveness reports. **Tests.** `tests/cluster/test_envelope_backlog.py`. `tests/coordinator/test_limits.py` now also checks that the 4,097th invitation is refused, as it already was.

**Open.** The overload itself remains. These were weighed on paper only:

| Option | Why not |
|---|---|
| Refuse the 1,001st invitation | Released manuals state 4,096, and 2,000 sites commit every update on replicas with enough CPU. A replica with too little is overloaded by fewer |
| Treat a lagging event loop as an outage, in which no site counts as absent | On any busy machine, each round would wait for a dead site until its deadline |

`test_an_overloaded_replica_shows_no_running_site_as_missing` in `tests/coordinator/test_limits.py` is an expected failure. It injects the backlog of requests, and does not run thousands of sites.
