# A leader that could not work kept its role

**Found by** independent tests of the cluster and at scale. The refusal after a pause was in the project's own records.

**How it showed.** With inbound connections to the leader dropped, or with the flushes of its blobs hanging, no round committed for minutes, two replicas were healthy, and `mtfed status` showed no alert. A leader
that was paused after a seal refused the round with `key_holders_lost`, although none was lost.

**Causes.** Liveness reports and key offers reached the leader only through inbound requests, so it found no key holders and returned silently. Its heartbeats did not depend on its progress. After a pause, it judged the
sites' timeouts before the next change of the metadata had told it of the pause.

**Fix.**

- A replica that cannot connect to a peer puts its liveness table into its responses to that peer, and a replica asks a peer that has been silent for a second.
- A leader that reaches no majority on the peer ports neither opens nor seals a round, and resigns.
- A step that takes over 10 times `leader_timeout_seconds` makes the leader resign until the step ends. The step is not cancelled, so a slow aggregation still commits.
- A replica whose write has hung for 30 s, or that has reached no majority for 5 s, refuses sites and does not lead. With the failover alone, each round still lost the one or two sites that used it.
- Each failure raises the alert `round`, and the status is stalled while the leader has it.
- A view that has had no change for its timeout counts as being in an outage.

A timeout on each local write was not built. It would cover only the calls that have one, and would fail a write that is merely slow.

**What remains.** A hung disk halts the rounds, or costs them that replica's sites, for its first 30 s.

**Not reproduced**, with real processes on a machine at a load of about 100:

| Earlier observation | Attempt |
|---|---|
| Replicas serve only 7 to 16 s after a partition heals | All three links cut for 15 s, three times: 1.1 to 1.5 s |
| A rejoin waits for a peer that froze | One of five replicas paused 0.5 s after an emptied one started: it rejoined in 22 s, with the peer still paused. Pauses after 1.5 and 3 s came too late to matter. None aimed at the moment after a handshake |
| Sites miss a round while the leader's disk is full | 12 sites, two such faults of 20 s: all 10 rounds had all 12. The observation had 40 sites |

The overload of replicas at 2,000 running sites was not tried again.

**Cost.** An idle replica sends each peer a report every 3 s. **Tests.** `tests/coordinator/test_faulty_leader.py`.
