# The coordinator's state and leadership

**Partly replaced:** [liveness](liveness.md) has today's rule for site activity.

The options below were weighed on paper unless a figure is given. Figures marked "prototype" come from
throw-away experiments that preceded the product.

## Where the round state lives

**Problem.** P1, P2 and P4 must hold with two leaders at once, because a paused leader cannot know that it
was replaced.

| Option | Verdict |
|---|---|
| Separate keys for the round and the latest version | Two conditions per transaction, and a reader needs both at one revision |
| **One key with both** | One condition covers "this round is sealed" and "this is the parent". A receipt requires the open record's revision, so the receipts are frozen by the seal and no historical read is needed |

Receipts are deleted by the transaction that finishes the round, and later retries are answered from the
manifest. No separate collection step exists that could race with a new leader.

## How a replica reads metadata

**Problem.** 1,000 long polls must wake at a commit, and "latest" must be linearizable. The JSON gateway did
1,500 requests a second (prototype), so one read per site request would cost most of a second per round.

| Option | Verdict |
|---|---|
| A linearizable read per request | Simple, but it needs polling or peer notifications to wake the long polls |
| A cache with a lease | Depends on a clock |
| **A mirror fed by one watch, with a shared read barrier** | A request waits for a read that started after it arrived, and all waiting requests share that read. This is Raft's ReadIndex, one level up |

The watch covers every key, not only the mirrored ones, so the mirror's revision always reaches the
store's and the barrier needs no progress notifications.

A long poll takes the barrier once, at its start. Any later state of the mirror was the latest at some
instant inside the request, so the answer is linearizable without a second read after the wake-up.

## Leadership

| Option | Failover | Verdict |
|---|---|---|
| An etcd lease | 2.4 to 4.3 s (prototype) | Adds leases to the store interface, which SQLite would have to imitate |
| Follow etcd's own leader | 0.6 to 1.3 s (prototype) | A coordinator that hangs beside a healthy etcd member would stall rounds for good |
| **A heartbeat key under compare-and-swap** | The timeout, 3 s by default | Needs only transactions |

The heartbeat turned out to solve two more problems. It carries the round's age, so a new leader inherits
the deadline with no wall clock. And because it is a steady stream of changes, a replica that sees none
knows that it is isolated and sends its sites elsewhere.

## The incarnation

A counter in each replica's record would need a read-modify-write and a comparison by value. The revision
of that record is already unique, increasing and comparable in a transaction, so it is the incarnation.

A commit refers to two blobs. If a replica rejoins between its two acknowledgements, merging the two
condition sets with "last wins" would hide the older incarnation. The driver keeps the minimum.

## A round without its encoder quorum at the deadline

The starting design refuses it at once. A failover near the deadline would then refuse a round whose sites
were all about to deliver. Waiting forever is no better: the plan's membership and quorums are frozen, so
only a new round picks up an `admin apply`. The round is extended for a bounded time instead, and seals as
soon as the quorum is met.

## When the optimizer state is written

At 40M parameters it is 160 MB: 114 ms to write and fsync (prototype), and 1.3 s per peer at 1 Gbps
(calculated).

| Option | Verdict |
|---|---|
| Durable on a majority before the commit | Uses most of the 2 s budget from seal to commit |
| On the leader's disk before the commit | Still on the critical path, and lost with that disk |
| **After the commit, by each replica, from its own computation** | Off the critical path. After a power loss in between, it is recomputed from the previous state and the retained updates |

The same recomputation is the follower's check of the leader, so the recovery path runs in every round.

## Site activity

The early seal needs to know which sites are active on any replica. Writing that to etcd would double the
transactions per site and round, for a fact that affects only timing. Replicas send each other the changes
in batches instead. A lost batch or a restart can only make a round seal without a site that also missed
the previous version, because that version's contributors always count as active.

## When a blob counts as lost

The first rule was "a majority of the replicas lacks it", since a durable blob was on a majority. The model
of the rejoin showed that to be wrong: with a blob on A and C, C wiped and A briefly unreachable, B and C
form such a majority, and C would have finished its catch-up without the blob. A replica that is catching
up now counts only when every other replica has answered.
