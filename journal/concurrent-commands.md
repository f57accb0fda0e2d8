# Concurrent administrative commands nearly livelocked

**Found by** a run with 5,000 sites and replicas 40 ms apart. 90 clients got 377 invitations and 16,938 `late` replies in 330 s.

**Cause.** [Each command named the one index](delayed-admin-commands.md) at which it could commit. Of N concurrent clients one won each index, and all others started again. Even one client needed a commit for each site.
Clients that shared an administration directory also held its lock from the request to the record.

## What must hold

A request that is delayed, repeated or abandoned takes effect at most once, and never after a later command that it could undo. No clock may decide that. The index gave more: *any* later command cancelled it.
That cannot be kept with concurrency, because nothing but a clock tells an abandoned request from a concurrent one.

## Design

A request names the store's revision that its client has read, and commits only if no conflicting command has committed since. Invitations of distinct sites commute. Every other command is a barrier, which conflicts with all
that was read before it, as any command did. So the one promise that was given up is that an invitation cancels an interrupted command for something else.

- A replica commits the invitations that wait for it in one transaction.
- A request has up to 100 sites, and a client sends 8 at once.
- The directory is locked per site, and `rotate-token` still locks all of it.
- After a second conflict, a client waits for a random time.

Each command still writes its own record in the transaction of its change, now under its ID and with its position. A user and a reason can be added to the header and to that record.

| Option | Outcome |
|---|---|
| Only several sites per request | Not built. 90 clients that invite one site each would still compete |
| All requests for one index share it | Not built. A request must arrive within one commit's time, so a distant client starves |
| Reserve an index first, and commit in that order | Not built. An abandoned reservation needs a timeout |
| The revisions of the written keys decide the conflict | Not built. A site that keeps rewriting its own record could delay its revocation without end. Separate keys record what commands have written |
| Groups that swap one counter, so that the log has indexes | Built, in "Let invitations of distinct sites commit together". Three replicas were slower together than one alone. By reading, the one beside etcd's leader wins each swap, and so also delays a `revoke` at another |
| **Groups that commit independently** | Chosen. Only the site limit needs an order, so groups take turns from 5,500 sites on. A transaction that is delayed while 2,500 sites are invited could exceed the limit by its own sites |

## Measurements

`benchmarks/invitations.py`: 5,000 sites, three replicas, 40 ms between any two processes, on 32 cores with a load of 40 to 80 from other work. docs/benchmarks.md has the final figures. Each step is one run, in seconds.

| Step | One command | 90 clients, one replica | 90 clients, three replicas |
|---|---|---|---|
| Conflicts by site, groups, 100 sites per request | 45.7 | 39.9 | 67.7 and 68.6 |
| One linearizable read per request, not two | | 31.6 | 58.8 |
| Independent groups | | | 30.9 |
| 8 requests at once | 27.2 | | |

Release 0.4.3 and the last step ran alternately, three times each. That release was stopped after 60 s.

| Clients | 0.4.3: sites in 60 s | Now: seconds for 5,000 |
|---|---|---|
| One command | 130, 91, 87 | 27.2, 22.9, 32.6 |
| 90 commands | 57, 37, 52 | 33.8, 29.6, 28.9 |
| One client, a list | No such call | 12.1, 16.9, 12.7 |
| One client, concurrent calls | 135, 129, 140 | 45.7 with 64 requests at once; 31.5 and 43.8 with 96 |
| 90 clients | 132, 102, 102 | 37.1, 34.4, 37.1 |
| 90 clients, three replicas | 67, 60, 64 | 50.4, 33.8, 41.9 |

The machine's load moved the results by up to half, so the gain of 96 requests is not shown. While 87 clients invited, a `revoke` took 1.7 to 2.0 s at each replica.

I expected the replicas to alternate on the counter, with 30 invitations each time. The total rate was instead below that of one replica. One client that awaits each `invite_site` before the next still needs a commit per site.

**The limit** rose from 4,096 to 8,000 sites. A site's terms are clipped to 2^50 in fixed point, so 8,183 of them fit a 64-bit sum, and `exclude-absent` can write 8,000 records in one transaction. Rounds of that size were not run.

**Tests.** `tests/coordinator/test_commands.py`.
