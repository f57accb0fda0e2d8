# The test suite: two races, and 20 minutes

**Found by** CI, where 2 of 4,519 tests failed that had passed before, and `make test` took 17 to 20 minutes on 32 cores.

## Races

| Symptom | Cause | Fix |
|---|---|---|
| A revoked site counted as a crash | It exited before the test killed it. The simulator's entry point lacked the command's error handler, hence the traceback | It exits with a message and a code of its own. That is no crash if the administration directory has a record of the revocation |
| "version 23 has just changed the model" | `AdminClient.apply_settings` read the specification version, and then sent it with an empty migration. It failed if a migration committed in between, and cancelled one that had not | It sends no version, and the replica then changes only the settings |
| None: the same test could pass without its second cycle | The status said `converged` until that cycle began | The test waits for the reason `migration` |
| None yet | Commands that run in a worker left `OMP_NUM_THREADS` and others set, and tests left PyTorch's thread count changed. Hypothesis's `too_slow` check depends on the load | `tests/support/isolation.py` |
| A test could not remove a stopped site's directory | Cancelling a site in the test's process leaves its threads running, and one wrote `version.msgpack` | `stop_site` waits for that site's calls in threads |
| A test patched a constant that had been renamed | The assignment created a new attribute | A test checks every such assignment |

[Seeded results also depended on the CPU](tests-on-one-draw-of-noise.md#the-same-tests-on-another-cpu).

A wrong guess was that the process tests' timeouts would fail under load. The 595 cluster, coordinator and storage tests that ran at
`nice 10`, with a load average of 100 to 280 on 32 cores, had no failure from timing. They were left as they are.
`test_a_site_with_long_batches_returns_from_its_backoff` timed out once elsewhere, and its logs were lost. A second missed round would explain that, as its backoff is about 104 s.

## Time

CPU seconds of one run on that busy machine, with one thread per library. They omit etcd and other grandchildren that are killed.

| Directory | Tests | CPU seconds |
|---|---|---|
| cluster | 110 | 4,075 |
| learning | 193 | 2,488 |
| coordinator | 293 | 1,184 |
| storage | 204 | 1,084 |
| admin | 255 | 1,017 |
| All others | 3,489 | 3,749 |

That is 13,600 s, so 32 cores need at least 7 minutes. The longest test takes 220 s.

| Option | Result |
|---|---|
| One PyTorch and BLAS thread per worker | Taken. Each of 16 workers had 32. Not measured by itself |
| 24 workers in place of 16 | Taken. With a worker per core, the clusters' processes would queue for the CPUs |
| The longest tests first | Taken, from `tests/durations.json`. Work stealing divides by count, so a test of minutes could start last |
| `--dist=load`, one test at a time | Not tried. Its first worker gets the two longest tests, and every worker builds every module's fixtures |
| Compile the source once | Taken. With `PYTHONDONTWRITEBYTECODE`, `mtfed --version` takes 0.66 s of CPU time in place of 0.53 |
| One fork server per worker | Not built. A cluster's two servers take 4.5 s of CPU time to import, about a tenth of the total (calculated), but they belong to one test's event loop |

With these, `make test` took 13.5 minutes in one run, beside other work (load average 30 to 70).

On a host that gave the machine about half of its CPU time, the longest tests reached the timeout of 600 s: all 24 workers began with a cluster, so a process got about a sixth of a core (calculated).
The test of 200 rounds is as fast as in 0.5.0: 407 and 410 s, side by side under load. Now 16 workers run, and only 6 of them begin with the long tests. No timeout or workload changed.
That test then took 327 s, and `make test` 29 minutes, beside other work and with up to a sixth of the CPU time withheld. `tests/durations.json` is from that run.

The fast tier is the 3,400 tests under 2 s without a cluster, which take 870 CPU seconds.
