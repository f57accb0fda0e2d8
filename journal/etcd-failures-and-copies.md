# Unknown etcd failures, and copied replicas

## Which failures discard data

**Problem.** Every fatal line that was not a known environment failure counted as corruption. An older etcd's "invalid
downgrade" therefore deleted the member's data and removed its voter.

The list is now of signs of corruption. Messages alone do not suffice: a truncated database gives only "fatal error:
fault", and overwritten pages an assertion. So a crash that etcd did not log counts if the crashing goroutine is in bbolt,
`wal` or `mvcc`. Of 120 random 64-byte overwrites of a real member's database, log and snapshot, 18 made etcd 3.5.30 exit,
and all 18 were recognized. A miss now costs an alert and a manual step, not data.

The version is also compared with the leader's `/version` before the barrier, because a replica with an empty disk would
remove its voter before etcd ever ran. The first build of that check failed a bootstrap test: a new cluster reports
version 3.0 for its first seconds. No etcd above 3.5 could be installed, so the downgrade test uses a script that prints
the line from etcd's source.

## Two processes with one identity

**Problem.** Each copy found its log outdated and replaced the other's member, forever.

| Option | Outcome |
|---|---|
| The last process to register in etcd wins | The winner may be the copy that no peer can reach, and rounds then halt while it reports ready |
| A new request that asks a peer to check the address | The released replicas lack it, which breaks a rolling upgrade |
| **The process at the replica's address wins** | It needs no new message |

A process passes the barrier only after the leader has called it, so a copy never evicts anything. It calls its own
address to find the other process, and then fences itself. Behind a NAT without hairpinning that call fails; the copy
then waits, and logs why. A rolling upgrade from 0.1.0 worked, with each replica ready after 6 to 9 s.
