# Whom a round waits for

## The problem

A site counted as active if it had made a request in this round or the previous one, and a round also waited for absent
sites that could complete a head's quorum. So one crash held two rounds to their deadlines, and three absent rare-task
sites held every round. A training site sent nothing, so no timeout could have told it from a dead one.

## Evidence

| Option | Outcome |
|---|---|
| Heartbeats with a 5 s timeout | Not built. One 0.4 MB transfer occupies a 0.25 Mbps link for 13 s, so slow sites would drop out |
| Seal at a quantile of the arrival times | Not built. The last sites are the largest, by design |
| A WebSocket for each site | Not built. Inspecting proxies often refuse the upgrade, and every message would need its own signature scheme |
| **A held heartbeat every 3 s; 13 s of silence or 3 s after a closed connection** | Chosen |

The kernel closes a dead process's sockets, so a crash needs no timeout and a shutdown needs no message. The replica watches
the connection of the site's last request, not the request's handler: a site that dies between two requests has no
handler. The request is held so that a proxy that pools its upstream connections still aborts one. The 3 s cover a site
that has moved to another replica.

A heartbeat proves only that the event loop runs. The site therefore reports `stalled` when the trainer has not finished
a forward pass for 10 s. A hook on the encoder covers every pass, validation included. A batch counter in the heartbeat
would have disclosed the amount of data.

`python -m benchmarks.speed.departures`, 8 real sites with "small" and 3 replicas on one overloaded machine, one run. The
figures are the seconds from the fault to the seal:

| Fault | At the assignment | After training | With the update stored |
|---|---|---|---|
| None | 1.1 | 0.3 | 0.5 |
| SIGKILL | 3.7 | 3.4 | 3.3 |
| SIGTERM | 3.4 | 3.4 | 3.5 |
| SIGSTOP | 13.0 | 13.0 | 12.7 |

## One readiness time in place of special cases

Release 0.2.0 added a rule for each case that "wait while it runs" gets wrong, and the rules failed together. Each row is a
test in `tests/cluster/test_slow_sites.py`, with real processes, that fails at ec048c8.

| Case | Cause at ec048c8 |
|---|---|
| A site whose step takes longer than a round never rejoined | It asked for one pass of waiting. Once that had gained, it stopped asking, and fell behind again |
| A site with long batches never left its backoff | Two abandoned trainings erased its longest batch, so each trial ended as `stalled` and doubled the backoff |
| A site that crashed in every round held every round | The backoff belonged to the process |
| A restart before the first receipt added a whole training | Lateness was measured from the first receipt, which can come late |
| Two paused replicas cost a healthy site its round | It tried them in turn, for 7 s each |

Now each process has one time from which it is ready, and a round waits for those that were ready within 3 s of its start.
A restart, an absence, a catch-up and a backoff all only postpone that time. The start is when the encoder quorum is ready.
Measured from the opening, a restart of all sites would seal a round at its bare quorum, with every rare head stale.

| Backoff | Outcome |
|---|---|
| Powers of two times `round_seconds`, after delays of over 8 s (ec048c8) | At continuous pace `round_seconds` says nothing about a round's length: a second short delay cost 20 minutes by default |
| A token bucket of waiting time for each site | Not built. A site that always fails would take a constant share of the time for ever, and several add up |
| A fixed multiple of the summed waits | Not built. It needs an allowance and a cap, and is either harsh on the first miss or slow to grow |
| **2, 8, 32 and then 128 times the wait itself** | Chosen. A short wait gives a short backoff, so no threshold is needed. A failing site ends at under 1% of the time (calculated) |

A site that falls behind asks rounds to wait after its first catch-up pass that gains nothing, and until it is current. If
that does not help either, it asks again only after 2, 4, 8 and so on such passes, so a hopeless link cannot hold every round.
Such a wait starts no backoff. **Wrong guess:** I first exempted a site whose phase was `downloading` at the seal. A replica's
view of the phase is up to 3 s old, so a seal just after a poll saw `idle`, and the backoff put the site 330 versions
behind. The exemption now follows the version that the site holds.

Other cases:

- **A site that is not awaited would stay out of phase for ever** if it finished each late training. The heartbeat returns
  when the round closes, and the trainer stops at its next batch.
- **A restarted site with a stored update** is awaited for its upload, which is short.
- **An outage of the cluster** silences every site. Those that were alive when it began get 13 s after its end.
- **An idle site on a silent replica** notices only at the end of its poll, so its timeout starts there.
- **A copy of a state directory** could decline or withdraw the counts in the original's name. Each process draws an ID, and
  the table has an entry for each. The poll returns the registered counts, so a site repairs them at once.

## Sharing it

Writing heartbeats to etcd would be 330 transactions a second at 1,000 sites (calculated), for data on which safety does
not depend. Replicas send each other their changes instead, with times relative to the report. The merge takes the newest
request and the highest round numbers, so order and repetition do not matter. Release 0.2.0 also saved the table, which kept
only "last seen" and the backoffs across a restart of every replica.

## What failed

- I first left the heartbeat's route unregistered. All site tests passed, because their rounds take under a second, and a
  heartbeat ignores errors. A test with 25 s of training found it.
- The history checker assumed that a site has one request in flight. A heartbeat that waited in a handshake with a paused
  replica looked like a site going back a version.
- Scenarios that kill a site "for one round" had relied on the next round waiting for its restart. The simulator now holds
  that round.
