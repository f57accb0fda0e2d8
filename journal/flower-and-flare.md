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
