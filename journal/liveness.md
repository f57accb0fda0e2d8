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

## Cases that the simple rule gets wrong

- **A restart within the round** would retrain from the start and add its whole training time. A process that appears after
  the round's first receipt is awaited only for its upload.
- **A site that is not awaited would stay out of phase for ever** if it finished each late training. The heartbeat returns
  when the round closes, and the trainer stops at its next batch.
- **A slow site cannot catch up** if rounds are shorter than one step's download. When a pass ends no nearer than the one
  before, the site reports `downloading`, and one round waits for it.
- **A site that advances but never delivers** gets exponential backoff. One short delay is free, because an outage of
  a healthy site causes one.
- **An outage of the cluster** silences every site. Those that were alive when it began get 13 s after its end.
- **An idle site on a silent replica** notices only at the end of its poll, so its timeout starts there.
- **A copy of a state directory** could decline or withdraw the counts in the original's name. Each process draws an ID, and
  the table has an entry for each. The poll returns the registered counts, so a site repairs them at once.

## Sharing it

Writing heartbeats to etcd would be 330 transactions a second at 1,000 sites (calculated), for data on which safety does
not depend. Replicas send each other their changes instead, with times relative to the report. The merge takes the newest
request and the highest round numbers, so order and repetition do not matter.

## What failed

- I first left the heartbeat's route unregistered. All site tests passed, because their rounds take under a second, and a
  heartbeat ignores errors. A test with 25 s of training found it.
- The history checker assumed that a site has one request in flight. A heartbeat that waited in a handshake with a paused
  replica looked like a site going back a version.
- Scenarios that kill a site "for one round" had relied on the next round waiting for its restart. The simulator now holds
  that round.
