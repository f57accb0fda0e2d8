# Restarting while a replica is down for maintenance

## Problem

A cold start waits for every replica ([safe-rejoin](safe-rejoin.md)). With C down, A and B cannot tell "B has only restarted" from
"B was rolled back, and the write is on C". So a restart of B during C's maintenance halted the cluster until C returned.

If C is known to have stopped before a write that A and B then committed, every committed entry is on both, and one intact disk
suffices. The difficulty is the end of that knowledge: once C runs again, no rollback may bring it back.

## Options

| Design | For | Against |
|---|---|---|
| A departure record in the Raft log, revoked by C's barrier | The revocation needs no message | Needs a parser for etcd's requests, because a database can lag its log. A cold start with C has no barrier, so it must avoid C, and must revoke before anything is served if it cannot. Weighed on paper |
| The same record, mirrored into a file by each replica | No parser | After a cold start with C the record still says "departed", and is mirrored again. On paper |
| Replace C's member by a placeholder | Works for a replica that has crashed | C's copy can then not start the cluster, so the loss of one more disk needs `recover`. On paper |
| **A marker file at each other replica, kept by the exchange of reports** | etcd is not involved, and the choice of a cold start's members does not change | A starting member needs the supervisors of a majority to answer, and not only the leader's |

## The protocol

1. C stops its etcd, commits a write through the leader, and then reports `drained`, with a random ID.
2. A running peer that fetches this report from C's address stores the ID in a marker. The drain is complete once all have.
3. A marker stands in for C's report in a cold start. The view hashes that ID, so the others agree only if **all** have the marker.
4. Any other report of C deletes the marker durably, unless C [has missed a later drain](forgotten-drain.md). C starts only once a running majority has twice answered
   without a marker, or in a cold start that all have agreed to. So an intact disk without the marker always exists.
5. A replica that starts beside a quorum takes exactly the markers that a running majority has. Otherwise two rollbacks, one
   after the other, would restore both markers.

**An old disk does not vote.** It would be safe, as in any cold start, but C's return makes it unnecessary. Without a faulty disk,
a majority of the remaining logs reaches the highest commit index that any of them shows. If not, the cluster waits for C. A
rollback over the last entries, which no disk shows as committed yet, cannot be seen; the newest log then still wins the election.

**SIGTERM drains too.** An operator who stops a service should not need to know a command. The command remains, because it checks
first that the others are ready, reports the result and enters the history. It leaves the process idle, since a service manager
would restart one that exits, and so end the drain.

A replica that has crashed cannot be drained: nothing proves that its etcd has stopped. That halt stays, and `mtfed status` names
the replica.

## Checks

`python -m tests.storage.model --has-drain` lets one replica drain, and any rollback restore its marker. It finds no loss in 129,297
states with two elections, or 805,821 with three. It finds one without each of five rules: the write of step 1, "all" in step 3,
the deletion at a return, the deletion at a cold start, and step 5. It has three replicas, one drain and no blobs. Blobs need no
new rule: each is on a majority, of which at least one replica remains.

`python -m tests.storage.stress --has-drains --fault-count 120` with real etcd lost none of 3,157 writes with three replicas (seed 1,
21 drains, 22 rollbacks), and none of 5,994 with five (seed 2, 27 drains, 28 rollbacks). The first run with five timed out through
an error of the injector, which took a terminating replica for ready and never restarted it.

Found while writing it:

| By | Fault | Fix |
|---|---|---|
| Reasoning about five replicas | Two rolled-back replicas with an old marker for C could add a new one for D while they waited, and then match a third | Only a running member adds a marker |
| Reasoning | A delayed `drained` report could arrive after the next process's first one | Only a fetch during which no other report arrived adds one |
| The test of an old disk | The supervisor exited: the repair of corrupt databases assumed that a refused cold start has one | It returns no plan |
| Reading the timeouts | If C was etcd's leader, a follower forwards the write to it and waits 5 s | C polls until a peer is the leader |
