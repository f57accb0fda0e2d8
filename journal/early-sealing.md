# Sealing early at continuous pace

## Problem

A round waited 13 s for a silent site, and until the deadline for a working one. With another of 10 sites suspended in each round, the median round took 13 s in place of about 1. One site at 5% of a CPU made rounds six times as long, and nothing named it.
The leader also examined every member five times a second.

## Options

| Option | Outcome |
|---|---|
| Seal a fixed time after the quorums | Not built. Where fast links make the quorum, every 1 Mbps site is lost, and so is the largest hospital |
| Each site's own past durations | Not built. The first round, a new leader and each change of phase have none, and a site that always misses never gets one |
| More heartbeats | Not built. Requests are the coordinator's cost at 5,000 sites |
| **Silence and slowness as separate rules** | Chosen |

**Silence.** The replica knows when a site's next request is due: 1 s after it has answered a poll, or when it answers a held heartbeat. So 1.75 s later it has evidence, without any further message. That holds only if every replica has just reported, since the request may
be at a silent one. Otherwise the site gets the 8 s that its failover takes. A process that has not delivered yet keeps its 13 s, because imports and compilation block its event loop. This replaces the separate check of key holders.

**Slowness.** The reference is the time in which 80% of the running sites have delivered, so with fewer than five sites none is ever slow. A site's allowance grows with its subjects and its transfer time. One slow round is tolerated until the plan's target time,
which is long in a small federation: on a loaded machine, a process stalls for seconds now and then. From its third slow round a site is dropped, gets the backoff of a second miss, and is named.

A restarted site used to be awaited if it was ready within 3 s of the opening. With a crash in every round of 5 s, that is most rounds. It now gets only the reference time, unless a head needs it.

**Cost.** One awaited site is reason enough to wait. The machine keeps the missing sites in a queue, and examines the first until that delivers or drops out. With 2,000 sites a round reads under 1.2 records per site in all (a test). It scans the members once a second only while no receipt arrives.

## Results

Real processes with "small", on a machine with twice as many busy processes as cores. One run each.

| Fault | Median round without it | With it | Before |
|---|---|---|---|
| Another of 10 sites is suspended in each round | 1.7 s | 3.3 s | 13 s |
| One of 9 sites has 5% of a CPU | 2.1 s | 3.3 s; 2.1 s from its fourth round on, when the alert names it | 6 times as long |

In the machine alone, with lognormal training times, 1 Mbps sites are in at least 99% of their rounds, whether they are 60% or 10% of the sites. That is a test, not a measurement of real links.

## What failed

- The slowness rule first ran from the round's opening, also while a replica was silent. With five replicas, that would have dropped the fifth of the sites that were failing over.
- An overload used to count as an outage of 13 s, in which a round waited for crashed sites, and it could get a round refused at its deadline. The sites now get as long as the outage lasted, and the deadline waits for them.
