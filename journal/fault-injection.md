# Injecting faults without root

## Problem

Faults at random times rarely hit the windows that matter, such as the millisecond between a durable step
and its commit. The simulator must also run on a laptop, with no root, `iptables` or device mapper. And a
fault that silently fails to fire turns a test into a run without faults.

## Named steps

The product calls `reach_step` at 18 points, which does nothing in a deployment. In a simulation, a process
that reaches an armed step connects to the simulator and blocks, and the simulator injects the fault before it
answers. The alternative, a process that kills itself at the step, is simpler but gives only crashes of that
one process. Blocking gives any fault on any target at any step, such as a partition at `commit.durable`.
An unarmed step costs one `stat`.

Each fault is recorded only once it has had an effect, and a fault that never does fails the run.

## What is real and what is emulated

| Fault | Mechanism | What it misses |
|---|---|---|
| Kill, pause | Signals to the process group, etcd included | |
| Wiped, rolled-back, corrupt disk | Real changes to the data directory | |
| Power loss | A journal of the replica's flushes. After the kill, entries that no directory flush covered are removed, and files are cut to their flushed size | etcd's and SQLite's unflushed writes, and reordering inside a file |
| Full or slow disk | The flush fails with ENOSPC, or waits | etcd and SQLite. `RLIMIT_FSIZE` would reach etcd, but cannot be set on another process on macOS, and would also fail the logs and the history |
| Partition | TCP relays at the advertised ports hold data back | Packet loss as such: TCP keepalives are still answered |

A partition needs each connection's source, and on loopback all have the same address. Giving each replica
its own view of its peers' ports does not work, because etcd's peer URLs are cluster-wide, and macOS has
only one loopback address. Two designs were built:

| Option | Result |
|---|---|
| Look the source port up among the replicas' sockets (commit 7183171) | One lookup read the kernel's socket table once per process: 0.14 s each with 16,000 sockets, and 2.5 s for five replicas. New connections within the majority timed out waiting for it, and one round took 45 s. A local port also does not identify a socket, because Linux reuses it for other destinations |
| **Terminate mTLS in the relay, and read the client's certificate** | Exact, and independent of what else runs on the machine. It encrypts peer traffic twice more, so relays are used only in scenarios with a partition |

Bad updates are sent by the simulator with the site's own key, while the site is held at
`site.update_stored`. A separate bad site would change the quorums, and could not race a real upload.

## The campaign

A fault that waits for a deadline wastes the run, so site faults are short, and `late_update` declines the
round in the site's name. With one sequence of faults per replica of a minority, and each fault starting as
soon as the previous one has recovered, some replica is almost always faulty.

The expectation was that the campaign would find coordinator bugs. It found none: 1,675 faults on earlier
commits and the 1,824 of the final campaign (commit 5b5c3d4) gave no violation and no refused round. That is why the broken builds matter, and why `majority_fault_count` was
added, which takes one more replica down while another is rejoining.

It did find a hole in the simulator. In one run a fault at an ingest step of the leader never fired, and the
run failed for it: the leader was the home replica of none of the 12 sites. Such a fault now cuts one site off
from the other replicas until it has fired. The campaign was then started again from its first seed.

Two slow cases showed up, both safe:

- A decline is kept in memory and passed on without a guarantee. When its replica is killed just then, the
  round waits for its deadline.
- A rejoin took up to 28 s, against a median of 1.5 s. [safe-rejoin](safe-rejoin.md) names one cause: a starting
  learner waits for a peer that is paused or cut off.

## A leak that was the simulator's

In the first 2,000-round run a replica grew from 143 to 157 MB. `sys.getallocatedblocks` rose by 6 a round,
while the garbage collector saw no new objects and malloc's used bytes were flat. A round writes 6 blobs, and
the power-loss journal kept each path in a set. It is now installed only in scenarios with a disk fault, and
the block count is flat from round 1,200 on (557,685, then 557,677 at round 1,800).

docs/benchmarks.md has the current figures.

## The relay hid a paused replica

Once the partition relay terminated TLS, it completed handshakes on behalf of a paused replica. A starting
etcd learner asks each peer for its version, and in some 3.5 releases only the handshake of that request has
a timeout. Each such request then waited for asyncio's 60 s default in the relay, and the test of a paused
rejoiner timed out at 120 s. The relay now gives up after 10 s, as etcd would have. The test is unchanged
and takes 29 to 38 s. A real peer that freezes between the handshake and its answer could still hold up a
learner's start until it resumes; that was not reproduced.

## The campaign, repeated

The first campaign (commit `5b5c3d4`, seeds 1 to 16) had 1,824 faults and 18,633 updates, with no violation
and no refused round. Two of the checker's rules were then found to be weaker than intended, and restored.
The campaign was therefore repeated at `076f9ed` with new seeds: 1,140 faults and 14,043 updates, with the
same result. `docs/benchmarks.md` has the latest figures.
