# Flower and NVIDIA FLARE

**Problem.** The traffic and server figures need a comparison with the frameworks that a hospital alliance would otherwise use.
`benchmarks/peers` runs them.

Each runs its own FedAvg on 40M parameters in 60 tensors, with 6 client processes that add noise in place
of training. All share 6 cores of one AMD EPYC virtual machine and talk over loopback, so the round time
has no wire time. Flower runs without TLS, telemetry or its update check. FLARE runs
with mutual TLS, and quantizes in both directions. Neither system replicates its server.

A relay counts the TCP payload. CPU time and resident memory are summed over the server's processes. The
figures are rounds 2 and 3 of two runs. Kernel time includes the test machine's slow first touch of memory, so
user time is given too.

| | MB per site, each way | Server CPU per site and round | Of that, in user mode | Server peak memory | Round time |
|---|---|---|---|---|---|
| Flower 1.42, SuperLink | 160 | 5.7 to 7.3 s | 4.7 to 6.2 s | 3.9 to 4.0 GB | 34 to 43 s |
| Flower 1.42, `start_server` | 160 | 2.4 to 2.7 s | 0.6 to 0.9 s | 7.7 to 7.9 GB | 14 to 15 s |
| FLARE 2.9, default | 161 | 3.0 to 4.9 s | 2.3 to 3.6 s | 2.9 GB | 11 to 18 s |
| FLARE 2.9, float16 | 80.5 | 1.7 to 2.8 s | 1.1 to 1.9 s | 2.9 to 3.0 GB | 8 to 11 s |
| FLARE 2.9, AdaQuant | 20.6 | 3.0 to 3.8 s | 2.6 to 3.4 s | 3.3 to 3.7 GB | 23 to 27 s |

## Release 0.5.0

Flower 1.47 and FLARE 2.9 were the newest releases. The method is the same, on 6 of 32 Zen 3 cores, with other benchmarks on the rest. The figures are rounds 2 and 3 of three runs. `mtfed` (0da7157d) had 5 cores, 6 emulated sites and 12 rounds.

| | Server CPU per site and round | Server peak memory | Round time |
|---|---|---|---|
| Flower 1.47, SuperLink | 5.36 to 5.86 s | 3.78 to 3.85 GB | 32.5 to 34.9 s |
| Flower 1.47, `start_server` | 2.36 to 3.04 s | 7.66 to 7.87 GB | 14.4 to 19.5 s |
| FLARE 2.9, default | 2.72 to 3.26 s | 2.87 to 3.01 GB | 10.8 to 13.5 s |
| FLARE 2.9, float16 | 1.76 to 2.07 s | 2.65 to 3.11 GB | 7.6 to 8.8 s |
| FLARE 2.9, AdaQuant | 2.75 to 3.04 s | 3.43 to 3.80 GB | 21.7 to 23.7 s |
| `mtfed`, one of three replicas | 0.096 to 0.099 s | 0.45 to 0.49 GB, with shared pages counted once | |

A part of SuperLink's CPU time does not depend on the model: with 60,000 parameters and 2 clients, one run on a busy machine used 3.5 to 4.0 s per site and round. So 6 sites do not predict any system's cost at 240.
