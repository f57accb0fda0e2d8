# Starting an etcd member safely

**Problem.** Unsupervised etcd loses acknowledged writes when a disk returns old or empty: A and B acknowledge while C is
down, A dies, B returns without the write, and B and C elect a leader (prototype: lost in every run). The prototype's
start-up protocol took a lock, removed the member and added it again as a learner at *every* start, and without a quorum
started the best-ranked majority. It lost none of 9,534 writes under 152 faults (prototype), but it had not met
partitions, its argument was informal, a dead lock owner blocked all other rejoins, and adding a member waited 5 s.

Statements about etcd below were read in the source of 3.5.30 (`server/etcdserver/server.go`, `raft.go`, `server/wal`,
`raft/status.go`) or observed on that build.

## What makes a forgetful member safe

The new member ID is not what protects the data. The write that commits *without* the member is: after it, a majority of
the others holds everything, every quorum includes one of them, and a candidate that collected the member's forgotten
vote lacks that write and cannot win. I call it the barrier. That left three designs.

| Design | For | Against |
|---|---|---|
| Always replace the member (prototype) | One path | Every plain restart erases a good disk and leaves 2 voters of 2, so one real disk fault in that window needs an operator |
| Never change the membership; transfer leadership to reset the leader's progress | No lock, the shortest argument | An empty disk is a voter before it has caught up. A replaced machine needs a new ID anyway, because the old one may still run. Weighed on paper only |
| Copy the leader's data directory | Also trivial cold starts | Writes etcd's private formats in normal operation. On paper only |
| **Barrier, then restart in place unless the disk is shown to be old** | A plain restart changes nothing; old and empty disks catch up before they vote | Two paths. Reads the leader's progress from `/debug/vars` |

The leader's progress matters for more than speed. Its heartbeat tells a follower to commit up to the index that the
follower once acknowledged. A shorter log panics, and a longer log with overwritten entries would apply them. So a log
is current only if it reaches that index and ends in the leader's term. One gap remains: the member's first
acknowledgement of a term is delayed past the check, across a restart and a rollback to such a log. The hash comparison
with the majority is the defence there.

Each change by itself, by `python -m benchmarks.rejoin` (3 replicas, median and range of 7, a loaded machine, the three
variants side by side; about 0.5 s is Python starting). The variants are one-line changes to `supervisor.py` (never call
`can_restart`) and `process.py` (`strict-reconfig-check`), so no commit holds them.

| Variant | Follower restarts | Empty disk | All restart |
|---|---|---|---|
| Always replace, with etcd's reconfiguration check | 5.0 s (0.7 to 8.2) | 1.1 s (0.8 to 1.5) | 9.5 s (6.7 to 10.1) |
| Always replace, check off | 1.2 s (0.7 to 1.8) | 1.2 s (0.7 to 1.3) | 3.1 s (1.8 to 3.3) |
| **Restart in place, check off** | 0.8 s (0.7 to 1.1) | 1.1 s (0.7 to 1.5) | 2.3 s (2.0 to 3.0) |

The 5 s wait is `HealthInterval` in `mayAddMember`: it applies only while the leader's connections are younger than
that, which is exactly after other faults. Restarting in place gains little time. Its gain is that the good copy stays,
and that the member votes before it fetches blobs.

## The lock

A lease would let a paused owner remove a second voter after its lease had ended, and etcd's membership API takes no
condition. Instead the record lists the member IDs that may be removed, and passes on only when they are gone and the
voters are complete. A delayed removal then names a dead ID. Anyone can finish a stalled owner's work by adding a voter
that never starts, which equals a replica that is down.

Two wrong guesses. I first timed the owner by the record's revision: a replica that crash-loops on a full disk rewrites
the record and would have held it forever. I also chose one 20 s timeout, until a test showed that a healthy learner
needs about as long when a third peer is paused (etcd waits 10 s for it, twice). It is now 5 s of silence or 60 s in all.

## Cold start

The prototype let a running survivor count as part of the majority. On paper I could not make that safe: the survivor may
be a leader that holds an acknowledgement for an entry that is not yet in its own log file, or a candidate that holds a
vote which the voter has forgotten. Reports that are read at different times can also make two replicas choose different
majorities. Stopping the survivors and agreeing on a view removes all three. It costs one restart of a member that had no
quorum anyway, and happens only when every replica answers.

- The log's end has to be read from the files, because etcd serves no client before it has a quorum. The reader checks
  the CRCs: a torn last record, which etcd drops, would otherwise rank a disk too high.
- The newest log is not enough. If no started member has the highest term, a term can be used twice.
- Logs that end in different memberships may be unable to elect anyone. Rather than parse membership entries, a failed
  cold start tries another subset.
- `--force-new-cluster` discards entries beyond the local commit index, which a follower may have acknowledged. So
  recovery first marks the whole log of its copy as committed.

I found no safe way to resume before all replicas answer. With three replicas, "B was rolled back and C has the write"
and "B just restarted" look the same to A and B.

## What testing found

| Found by | Fault | Fix |
|---|---|---|
| Stress test, 5 replicas | A learner never campaigns, so it reported its dead leader forever and blocked the cold start | A learner never counts as having a leader |
| A full 200 MB tmpfs | etcd starts, becomes ready and exits at the next large write, twice a second | Back off across successful starts. Recovery took 3.2 s after space returned, with the same member |
| Reading the coordinator against the model | A blob counted as lost once a majority lacked it, the wiped replica included | Replicas that are catching up do not count. It is the rule `wait-for-blob` |
| Corruption test | Altered values in bbolt, which has no data checksums, start without complaint | Compare `hashkv` with the majority |
| A test that failed only when the replaced replica was the leader | Peers stop calling a replaced replica, and a healthy member never called them. A replaced leader therefore kept running, and its replacement waited for a leader forever | Every member asks its peers for their addresses every 3 s. The test now replaces a leader and a follower |

The stress test can see a loss: on a copy whose cold start took the oldest logs, a client read a revision that had gone
backwards (3 replicas, seed 4).

The model is an explicit-state search in Python and not Promela, so that it calls the product's own choice of the
majority. The price is small bounds. Dropping unsynced writes in a power loss is not part of these tests: killed
processes leave the page cache intact.

## Rejoin times, the stress test and the model check

Measured on one 32-core AMD EPYC virtual machine that was running other work, with 3 replicas on loopback.

`python -m benchmarks.rejoin` times a supervisor from process start until it is a caught-up voter, without blobs:

| Case | Median of 7 | Range |
|---|---|---|
| A follower restarts | 0.8 s | 0.7 to 1.1 s |
| A follower returns with an empty disk | 1.1 s | 0.7 to 1.5 s |
| All replicas restart | 2.3 s | 2.0 to 3.0 s |

While a third replica is paused or unreachable, a learner can need 20 s more, because etcd waits for each peer at start.

`python -m tests.storage.stress --replica-count N --fault-count 150 --seed S` injects overlapping kills, pauses,
partitions, rollbacks, wipes and corruptions into real etcd, while clients check that no revision goes backwards. The
seed fixes the random draws, not the timing. With 3 and 5 replicas and seeds 5 and 6, 600 faults lost none of 33,937
acknowledged writes, and the cluster always recovered without an operator. These faults do not drop unsynced writes.

`python -m tests.storage.model` model-checks the barrier, the cold start and blob durability together, with unlimited
crashes and consecutive disk faults. It finds no loss in 1,055,763 states with 3 replicas and 3 elections, or in 3,629,070
states with `--replica-count 5 --term-count 1`, where a single election tests the blob rules only.
`--without RULE` removes one of seven rules, and each time the check prints a trace that loses a committed write. The
model treats elections as atomic and leaves out membership changes, which only the tests with real etcd cover.

## The protocol

### While the others have a leader

1. **Barrier.** The supervisor waits until the leader has called it, and commits a write through the leader while its own etcd is stopped. A majority
   without this replica then has every committed entry, so nothing depends on what this disk has forgotten.
2. A voter **restarts in place** if its log reaches both the index recorded at its last start and the one that the leader has seen it acknowledge.
3. Any other disk **rejoins as a learner**: it fetches its blobs, discards etcd's data, and is promoted once it has the log. One replica at a
   time does so, which keeps every quorum a majority of all replicas.
4. The replica serves once it is a voter, has applied a new write, has the same database as a majority, and has verified every retained blob.

The leader calls only the process at the replica's address, so a copy of its directory never passes step 1. A copy that finds another
process there marks its directory as **fenced**, and never starts again. A replaced replica has an older generation, and exits.

### Without a quorum: cold start

1. Every replica must answer, and members without a quorum stop.
2. The supervisors agree on a hash of one random ID per start attempt. That proves that all members were stopped at one instant, so no process holds
   a vote or an acknowledgement that a disk has lost.
3. **Exactly a majority** starts, including the newest log and the highest term. The first election needs all of them, so the leader has every
   committed entry. The rest join through the barrier.

A new cluster is founded only if `init` or `restore` has marked a majority of the disks, and no log shows that there was ever a leader. A disk whose
[database is corrupt](corrupt-database-spread.md) or [of another cluster](one-disk-blocked-start.md) reports no log.

### Voting before catching up

A replica with an empty, old or corrupt disk normally rejoins as a learner, and votes only once it has the
log and the blobs. In two cases its etcd member votes earlier. Neither can lose a committed write, and the
replica serves nothing until it has caught up.

| Case | Why it is safe |
|---|---|
| The others have a leader, and the disk's log has every entry that the leader has seen it acknowledge. An old copy can pass this check | A majority without this replica has first committed a new write, so it holds every committed entry. The member is then an ordinary slow follower |
| A cold start. No leader exists to catch up from, and an old disk can be among the majority that starts | Every replica has reported its log. Exactly a majority starts, including the newest log, so the first election needs that member's vote |

### Blobs

Each acknowledgement of a blob carries the replica's incarnation, which the transaction that refers to the blob compares. A starting replica raises its
incarnation, fetches the referenced blobs, and only then acknowledges again. So a transaction either fails, or commits before the references are read.
