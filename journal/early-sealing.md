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

## Stragglers, and the size of the allowance

At 240 sites the first rule cost too much. A silent 1 Mbps site was awaited for its heartbeat, twice its upload and 1.75 s, which added 2 to 5 s to a round of 4 s. The allowance counted the transfers twice, and grew without a limit with a site's size, although its rows do not.

| Option | Outcome |
|---|---|
| Short heartbeats once 80% have delivered | Not built. A heartbeat can queue behind the site's own upload, so a silent 1 Mbps site would still cost 1.5 s (calculated) |
| Each site reports its remaining time | Not built. A site that never completes a round has no total to report |
| **Spend the 1% that the goal allows** | Chosen. Once at most 1% of the members are missing and the receipts pause, the round is sealed, whatever the cause. A site is left out so once in 100 rounds, so no site's data is dropped systematically |

A new leader does not know whom its predecessor left out. A site that is always the last therefore misses one more round for each change of the leader.

The slow rule now subtracts the reference sites' transfers, and allows twice their computation, because healthy machines differ by that much. A replica that refuses connections stops counting as late after 1 s. It used to suspend every early seal for 15 s.

**What failed:** the first limit on a large site's allowance was its percentage of the subjects. With 10 million stays, whose validation no budget bounded, three sites with about 1.5% each needed 21 to 29 s, and missed half of their rounds while the round waited for others nearly as long.
The allowance now grows at least with the root of the size, and no site is slow soon after another's receipt. That is tested with those times in the state machine, and has not run at that size.

[fast-round](fast-round.md#the-path-of-one-round) has the rounds with silent sites before and after.

## Results

Real processes with "small", on a machine with twice as many busy processes as cores. One run each.

| Fault | Median round without it | With it | Before |
|---|---|---|---|
| Another of 10 sites is suspended in each round | 1.7 s | 3.3 s | 13 s |
| One of 9 sites has 5% of a CPU | 2.1 s | 3.3 s; 2.1 s from its fourth round on, when the alert names it | 6 times as long |

With the later rules, on a machine with six times as many busy processes as cores, the two rows are 2.1 to 3.2 s and 1.7 to 3.6 s.

In the machine alone, with lognormal training times, 1 Mbps sites are in at least 99% of their rounds, whether they are 60% or 10% of the sites. That is a test, not a measurement of real links.

## What failed

- The slowness rule first ran from the round's opening, also while a replica was silent. With five replicas, that would have dropped the fifth of the sites that were failing over.
- An overload used to count as an outage of 13 s, in which a round waited for crashed sites, and it could get a round refused at its deadline. The sites now get as long as the outage lasted, and the deadline waits for them.
