# Independent check of the promises

The simulator emulates power loss, full disks and partitions, and its checker was written with the product.
This check, an independent review, used real faults on separate machines. It had its own
clients and checking script, which are tied to those machines and are not in the repository.
Runs 1 to 3 came before the exact sum and the larger pieces. [Runs 4 to 6](#repeated-after-the-optimizations)
cover those, and 5 and 6 used the final source of 0.1.0. [Runs 7 to 11](#release-020) cover 0.2.0,
[runs 12 to 16](#release-030) and [17 to 23](#the-final-source-of-030) 0.3.0, and [the later ones](#release-05) 0.5.

## Set-up

Two federations ran side by side, one on 3 of the 5 replica machines and one on all 5, so each fault hit both.
They were deployed with `mtfed init`, `coordinator run`, `admin invite`, `site enroll` and `site run`. Each had
36 real sites on 4 other machines, the synthetic cohort, the small model and `pace = "continuous"`: a round
took 1.0 to 1.5 s. One federation had `round_seconds = 10`, so that heads went stale. The other had the default
600, so that a stall could not hide behind a deadline. They swapped in run 2.

The record was each site's `egress.jsonl`, kept on a disk that power loss did not affect, and two more clients:

- An observer read "latest" from every replica every 40 ms, and fetched new and old manifests, steps and snapshots.
- A member sent two different updates to all replicas at once in each round, and replayed an old one.

## What was promised, and what the script required

| Promise | Requirement |
|---|---|
| P1 | Every version that a client was told of is in the final chain. Every replica lists the same signed rounds and serves every manifest and step. Every version is rebuilt to its hash |
| P2 | Every receipt is listed exactly once, in its round. No update refused as late or conflicting is listed. Each listed update was sent by its site, on the parent version. Each head lists exactly the updates for its task |
| P3 | Every download has its version's hash, and every installed model has that version's heads. A site's version never falls, also across a power loss. "Latest" is linearizable among the clients of each machine |
| P4 | A head is stale exactly below the quorum that the script derives from the label counts, and its bytes are unchanged exactly then. Each version has its encoder quorum |
| P5 | Each logged request has only the documented fields, and no metric covers fewer than 11 rows. This trusts the site's log; only the simulator inspects the connections |
| Liveness | No round is refused, no process exits by itself, no client gets a wrong permanent error, and the cluster recovers with no operator |

The script imports nothing from `mtfed`; the rebuild used its codec. It reported each of four edits to the record:
a dropped update, a repeated update, a changed version and a wrong stale flag.

## Faults in runs 1 to 3

| Kind | Instances |
|---|---|
| Power loss that drops unsynced writes | Each of the 5 replica machines; all replicas; 1 site machine; all machines. In run 3 it hit both leaders |
| Faulty disks | 3 rolled back and 1 wiped. One rollback and the wipe came during the loss of all machines, and an intact replica returned last |
| Partitions, 15 to 25 s | A minority; a minority with 9 sites; one-way; between two replicas only; three sides with no majority |
| Pauses and kills | The leader paused; the leader killed; one machine paused |
| Full disk | 1 replica; all replicas; 1 site machine |
| Slow disk | 1 replica at 20 operations a second |
| Clock steps | 2 replicas and 1 site machine, by +2 h or -24 h, and back |
| Lossy network, runs 2 and 3 | 10% loss, 5% duplicates and 10% reordering. These runs had 40 ms between the replicas throughout |
| A destroyed machine, runs 1 and 3 | `coordinator replace`: at the same address in run 1, at a new one in run 3 |

## Results of runs 1 to 3

Each cell gives 3 replicas, then 5.

| Run | Commit | Versions | Acknowledged updates | Stale heads | Reads of "latest" | Violations | Refused rounds |
|---|---|---|---|---|---|---|---|
| 1 | 14ed4b8 | 416, 471 | 15,252, 17,416 | 35, 1 | 61,994, 93,452 | 0 | 0 |
| 2 | dc39996 | 261, 253 | 9,621, 9,202 | 4, 47 | 31,169, 36,497 | 0 | 0 |
| 3 | e87826e | 340, 312 | 12,433, 11,502 | 31, 5 | 37,932, 43,688 | 0 | 0 |

`mtfed audit` passed each time. No `mtfed` process crashed, and no optimizer state was reset. In run 3 one listed
update had no recorded acknowledgement, which P2 allows.

Run 1 found two stalls. Both were fixed in 9da923d, with tests that fail without the fix, and did not recur.

1. **A replica with a full disk kept its sites from uploading.** After a failure a site returned to the replica
   that had received its last piece. That replica answered the status request and refused the piece, without end.
   With 4 of 5 replicas healthy, no version was committed for the 24 s of the fault; with the short deadline, those
   sites missed each round. A site now returns at most twice without progress.
2. **A site that could not store a step held up the round.** It kept polling, so it was active, and never
   declined. It now declines with `disk_full`. A site that cannot write even its egress log sends nothing and
   counts as crashed; the set-up could not exercise that.

Seen and left:

- After a 20 s partition with no majority, the replicas served again 8 to 15 s after it healed. etcd had no leader
  until then. TCP's retransmission backoff fits the timing, but this was not confirmed.
- With the default deadline, a round waits for the sites that are cut off or restarting, as designed. The longest
  interval between commits was 83 s, across two consecutive power losses of site machines.
- A replica without a quorum logs "cannot write the leader record" about twice a second.

## Repeated after the optimizations

Another independent review read the scripts and extended them. The small
model's updates are too short to be forwarded in pieces, and honest sites' norms are too similar to exercise the
removal of an update from the early sum. Each run therefore had three federations:

| Replicas | Model | Real sites | Scripted sites | Deadline |
|---|---|---|---|---|
| 3 | small | 24 | 13 | `round_seconds = 10` in run 4, otherwise 600 |
| 5 | small | 24 | 13 | 600 in run 4, otherwise 10 |
| 3 | `40m`, updates of 2.8 MB or more | 5, or 4 in run 6 | 30 | 600 |

Two real `40m` sites were slow: `maximum_kilobits_per_second = 4000` in runs 4 and 5, and links of 1 Mbps, later 3,
in run 6. A scripted site sends pieces of random sizes and changes replicas during an upload. Its norms are
log-normal, with a median that varies 20-fold between rounds. One upload in ten first has a wrong signature or a
changed byte, and must get `unauthorized` or `digest_mismatch`. The script now also verifies the signature of each
listed update, and records each replica's alerts and `mtfed_early_updates_total`.

**Runs 4 and 5, on one machine.** Each fault waited for a random number of receipts, from 3 to all, and chose the
leader with probability 0.65. The kinds took turns: kill one replica, a minority, all, only etcd, or several sites;
pause a replica with or without its etcd; wipe a minority; roll one back; corrupt the updates, the optimizer state
and the newest steps and manifests of a running replica, or these and etcd's log of a stopped one.

**Run 6, on 10 machines**, with 40 ms between three groups of replicas. Each of its 26 faults was applied to machines
that the three federations shared:

| Kind | Instances |
|---|---|
| Power loss of one machine | 4 of replicas, one returning rolled back and one wiped; 2 of sites |
| Power loss of all replicas | 4. One at the last receipt of a `40m` round, one about 1 s after a `40m` commit, and one with a rolled-back disk, a wiped disk and an intact replica returning last |
| Partitions, 15 to 22 s | A minority; a minority with half the sites; one-way; between two replicas; three sides |
| Pauses and kills | The leaders paused; the leaders killed, twice; one machine paused |
| Full disk | 1 replica; all replicas; 1 site machine |
| Other | A disk at 20 operations a second; a clock step of 2 h and back; a lossy link; a destroyed and replaced machine |

Each cell gives the three federations in the order above. Early updates are summed over the replicas.

| Run | Commit | Faults | Versions | Acknowledged updates | Early updates | Stale heads | Reads of "latest" |
|---|---|---|---|---|---|---|---|
| 4 | bf763c9 | 79, 75, 17 | 442, 513, 26 | 16,352, 18,981, 910 | 33,552, 68,208, 2,608 | 0, 0, 208 | 49,594, 73,355, 49,960 |
| 5 | e7eec64 | 83, 76, 18 | 456, 545, 24 | 16,872, 20,165, 840 | 34,624, 71,552, 2,432 | 0, 0, 192 | 49,591, 73,196, 45,440 |
| 6 | e7eec64 | 26 | 826, 892, 18 | 30,511, 32,850, 612 | 70,256, 131,024, 1,792 | 32, 99, 162 | 62,113, 81,608, 28,658 |

No promise was violated, no round was refused, no optimizer state was reset and no `mtfed` process exited by itself.
The only alert was `disk_space`, on the full disks, so no follower's sum differed from its leader's. Every
`mtfed audit` passed; it recomputes the last two versions without an early sum. The script has no aggregation of
its own. The `40m` federation's stale heads are the tasks that fewer than two of its sites label.

**One finding, which cost only time.** In run 4 an aggregation stopped at the first corrupt local update, and
started again from an empty sum. A `40m` follower with 20 corrupt updates failed 8 times, and a leader with the
small model 9 times. The replica now verifies and repairs all of the round's updates after one failure. In
run 5 no leader failed more than once in a round, and a `40m` replica with 19 corrupt updates failed once.

**One rule of the script was wrong.** It took every refusal of an upload as final, and reported three updates in
run 4. Each had been corrupted on the replica's disk during its upload, got `digest_mismatch`, was sent again as the
protocol requires, and got a receipt. After that code, the script now accepts a listed update only if its site holds
the receipt. It still reports each of the four edits to the record.

Seen and left, in run 6:

- With 5 replicas and the leader's disk at 20 operations a second, two rounds took 26 s together, and another replica
  became the leader after 18 s.
- A replica on the minority side of a partition served again 7 to 16 s after it healed. After a power loss of all
  replicas a majority served within 11 s, unless one was held back, and the others up to 14 s later.
- One round waited 20 s during the partition of a minority. Every real site had its receipt after 7 s. The rest fits
  six timeouts of a scripted site, which chooses replicas at random.
- On the 1 Mbps link the longest piece took 7.3 s. The limit of 5 s is relative to the site's estimate of its link.

The product's own campaign also passed at both commits: 456 faults at bf763c9 (seeds 301 to 304), and the runs in
`docs/guarantees.md` at e7eec64. They replace those at 076f9ed, which had 1,140 faults and no violation. In the long
run a replica's memory levels off at 286 MB, against 206 MB before the optimizations, with about 75 open files
against 39.

### The relay's handshake timeout

The same model reviewed commit 0eb30bd ([fault-injection.md](fault-injection.md#the-relay-hid-a-paused-replica)).
The tests are as strict as before. No test, limit or seed changed. The timeout covers only the connection to the
replica, which precedes the point where a partition holds data, and established connections still deliver late.
10 s is the `TLSHandshakeTimeout` in etcd's `client/pkg/transport/transport.go`. The old relay did, by accident,
emulate a peer that freezes between its handshake and its answer. No test injects that on purpose. It can delay a
learner's start, and affects no promise.

## Speed on separate machines

These figures precede the optimizations.
`mtfed load run` with `sites_240.toml` and `sites_1000.toml`, 40M parameters, 3 real sites among the emulated ones,
commit 9da923d. Replicas had 8 AMD EPYC cores and 1 Gbit/s each, with 40 ms between them. Each row is one run:
rounds 2 to 4, and round 5 for the kill. Every eligible update was included. Times are in seconds.

| Sites | Replicas | Sync: median, p99, maximum | Longest upload | Seal to commit | With the leader killed at the seal |
|---|---|---|---|---|---|
| 240 | 3 | 55.0, 55.9, 56.2 | 28.0 | 2.8 to 3.4 | 3.7 |
| 240 | 5 | 55.4, 58.3, 58.8 | 30.3 | 2.6 to 3.2 | 3.8 |
| 1,000 | 3 | 78.8, 98.3, 112.0 | 60.7 | 7.0 to 9.6 | 8.6 |
| 1,000 | 5 | 72.7, 76.3, 78.4 | 42.5 | 7.1 to 8.3 | 5.6 |

The 55 s and 2 s targets were missed. The failover target was met. The ratio of 1.5 at 1,000 sites was met with
5 replicas (1.31) and missed with 3 (1.76). At ec7482f, before delta format 2, aggregation used 1.9 of the 8 cores:
seal to commit took 7 to 14 s at 240 sites, and p99 was 69.8 and 64.5 s.

The machines limited these figures. Their processors can differ by a factor of 2, network tunnels use their cores,
flushed writes ran at 190 to 270 MB/s, and the first touch of 160 MB of memory took about 0.6 s against 0.015 s
for a warm array. Plain TCP reached the full 1 Gbit/s.

Two guesses about the miss with 3 replicas and 1,000 sites were wrong:

| Guess | Change, by itself | p99 |
|---|---|---|
| Too few pieces in flight between replicas | 64 instead of 16 | 117.1 |
| The test network drops packets at its rate limit | No limit, on other machines | 93.2 |

During ingest each replica stays at 1.5 to 1.7 cores, which suggests a saturated event loop. That was not profiled.
The generator may contribute: without the limit, emulated 1 Mbps sites took 46 s to upload, and the real one 28 s.

## Release 0.2.0

A third model, which had written none of the product code, wrote new scripts. They are not in the repository.

### Method

Every site ran as `mtfed site run` inside a wrapper that records the plaintext of each TLS connection and each
socket's port, so the record no longer trusts `egress.jsonl`. One real site had a privacy budget, from run 8 on. Twelve
scripted sites (2 with `40m`) sent conflicting updates to all replicas at once, and replayed, corrupt, non-finite and
wrongly based ones. An observer read "latest" from every replica about 8 times a second, and downloaded old artifacts.
The deadline was the default 510 s, so that a round that waits for an absent site cannot hide. Rates were 1 to 1.5 bits.

Throughout, an administrator moved tags and ran `admin apply`: codes added, removed and reordered, and `small` to
another encoder and back. A replica killed or paused itself at 40% of a migration's commit steps, before 25% of the
responses to `apply`, and at a few random steps of ordinary rounds. Sites were killed, paused, copied, kept away,
excluded and deprived of their models; one stayed away for most of each run. On one machine, replicas were also killed
(one, a minority, all, only etcd), paused (a minority, a majority), wiped, rolled back, corrupted and copied.

| Promise | Required besides the rules of runs 1 to 6 |
|---|---|
| P2 | A least-squares fit writes each fresh head and training head as its parent plus the captured deltas of exactly its listed updates, none above its weight |
| P3 | The specification changes only in a version without updates. "Latest" is linearizable across machines too, with 0.2 s for their clocks |
| P4 | The training head is also bit-identical exactly when the head is stale. A migration changes no head that it keeps |
| P5 | Every captured field is in the tables of `docs/privacy.md`, every string is a name, a digest or a documented code, and every header and port is known. No outbound 8 bytes equal one of about 200,000 markers per site: subject IDs, event times, pairs of values and, from run 8, feature rows. The site with a budget sends no report |
| Model changes | The acknowledged `apply` commands and the migrations are the same sequence |
| Tags | Three sites export the same bytes for a tag as the coordinator |
| Liveness | No process exits by itself, a replica's copy is fenced, and every site contributes again at the end |

The judging script imports nothing from `mtfed`; the rebuild, the scripted deltas and the feature markers use it. In each
run it reported the same four edits to the record as before. The encoder's aggregation is recomputed only by
`mtfed audit`. Partial downloads are not compared.

### Results

| Run | Commit | Replicas | Faults | Versions | Migrations | Acknowledged updates | Reads of "latest" | Violations |
|---|---|---|---|---|---|---|---|---|
| 7 | About 1b6e2a7 | 3 | 43 | 106 | 7 | 1,664 | 9,454 | 2 undocumented fields |
| 8 | Before c917816 | 5 | 43 | 73 | 6 | 1,135 | 11,952 | 0 |
| 9 | 92db2b1 | 3 | 70 | 103 | 10 | 1,539 | 12,266 | 0 |
| 10 | 4eb9323 | 5 | 37 | 62 | 5 | 947 | 9,627 | 0 |
| 11 | 4eb9323 | 3, 5, 3 | 9 shared, and 9, 10, 8 on sites | 142, 153, 83 | 7, 7, 4 | 3,129, 3,350, 590 | 11,154, 13,811, 5,453 | 0 |

Runs 7 to 10 had 6 real sites on one machine. Run 11 had three federations of 12, 12 and 7 real sites on 9 machines,
with 40 ms between two groups of replicas; the third changed to `40m`. Its shared faults were 6 power losses (two of
one replica, one returning wiped; two of all replicas, once with a rolled-back disk; two of a machine with 9 sites) and 3
partitions of 9 to 10 s (between the groups; one replica with those sites; one-way). The faults at protocol steps were
inactive in it, by a mistake in the set-up, so only runs 7 to 10 aim a failover at a migration. An attempt before it
received none of the shared faults, and was stopped without being judged.

In run 11 one `site audit` exited 1, rightly: it named 4 updates that were not in the site's log, and the capture shows
that the site's running copy had sent all 4. A copy can therefore win a round, although only one update is applied.

Runs 8 and 9 also rotated the signing key, the token and the authority in turn, 7 and 12 times. Two versions followed
within 3.4 to 4.5 s of a site's crash, and within 13.5 to 17.4 s of its pause. The product's campaign ran at 92db2b1.
The long run of 2,000 rounds was not repeated.

Found:

1. **Run 7: `docs/privacy.md` lacked `training_delta` and `report.squared_error`.** Both had been added by run 8.
2. **The product's checker reported a correct tagged download as a P3 violation.** It compared a bounded range with the
   rest of the file. Fixed in c917816, whose test runs it across three migrations with killed leaders and a tag.
3. **It reported a P4 violation once a site's privacy budget was spent**, because it kept the site in the quorums. Fixed
   there too. A first fix for tagged downloads exempted all of them from the rule that a site never goes back; the test
   with a site that forgets its version then failed, so only requests for versions up to the site's own are exempt.

Seen and left:

- One site's new policy exclusion recomputes every task's quorum, also one that earlier revocations had left high.
- `admin exclude-absent` can fail with "running sites may still be reconnecting" while replicas keep restarting.
- The `metadata_store` alert appeared briefly while replicas restarted.
- The scripted sites' random deltas raised validation alerts, so these runs say nothing about model quality.

### Upgrade from 0.1.0

A real 63de519 federation (3 etcd replicas, 10 sites, 24,000 synthetic subjects, seed 7, `small`) was stopped at version
30, with 9 of 10 receipts in the open round, and upgraded by the changelog's steps, apart from the service file and
`exclude-absent`. The round was refused with its 9 receipts listed, the running old sites showed as `outdated`, and all
continued after their upgrade. The audits of the cluster, of two sites, of the old backup, of its drill and of a new
backup into its directory passed. The old backup exports the same `model.safetensors`, and the old export's metrics
differ between the releases by at most 1.8e-7.

| Test set, one seed | Version 30 | 31 | 40 | 50 |
|---|---|---|---|---|
| Mean of AUROC and R² over 14 tasks | 0.7735 | 0.7819 | 0.7877 | 0.7883 |

The largest fall of any task in versions 31 to 50 was 0.0028 AUROC (`drug_reaction`), and 0.0027 when the same stored
state was upgraded to 92db2b1. The minimum per class removed 8 of the 60 pairs of site and task. That left
`icu_transfer` with one site, so its head stayed stale; `status` said so, and its AUROC still rose.

## Release 0.3.0

An independent check with new scripts, which are not in the repository, covered masking, key holders and cycles.

### Method

3 replicas and 8 real sites ran the small model on a new synthetic cohort, with the default policy and deadline, at about one
round a second. A wrapper recorded the plaintext of each site's TLS connections, and each update's residues before their masking.
Each replica's update files were copied every 0.2 s, before retention could delete them. An observer read "latest" from every replica,
and ran `admin retrain` ten versions after each cycle's end.

In every fifth round one or two key holders were killed, paused for 15 s or copied, at one of their four steps. On one machine replicas
killed or paused themselves at nine steps, stepped their wall clock by 5 or 30 minutes through libfaketime, or their monotonic
clock by 10 minutes. On 6 machines they ran `date -s` at those steps. The power losses there hit each replica, all replicas twice, and each of the
two site machines. The partitions cut off a replica, a replica with half the sites, and half the sites; one was one-way, and one had three sides.

| Promise | Required besides the earlier rules for receipts, downloads, "latest" and fields |
|---|---|
| P2 | Every pair of captured answers, combined by the script's own arithmetic, unmasks exactly the sum of the listed updates' recorded residues |
| P4 | A head is stale exactly below its quorum or the class minimum. Its hash at the sites changes exactly if it is fresh in a training round |
| P5 | No outbound 8 bytes equal one of a site's about 130,000 subject IDs, event times and pairs of values |
| P6 | Every round is masked and has one set of terms. Every mask is uniform and new. A key holder has one answer per round, for the listed set, with nothing below its quorum or minimum. No update file, final data directory, log or backup has a window of a recorded segment |

The judging script imports nothing from `mtfed`. It reported each of five edits to run 13's record: the earlier four, and a removed mask. Versions were
rebuilt only by `mtfed audit`, which passed each time. There were no scripted sites, privacy budgets, migrations or 5 replicas.

### Results

| Run | Commit | Machines | Faults | Versions | Cycles | Acknowledged updates | Answers | Refused rounds | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 12 | c7c3f4a | 1 | 34, of sites | 437 | 21 | 3,328 | 1,235 | 6 | 53 unmasked updates |
| 13 | c7c3f4a with the fix | 1 | 119 | 141 | 6 | 1,126 | 419 | 6 | 0 |
| 14 | 2311d5c | 1 | 38, of sites | 223 | 10 | 1,766 | 666 | 6 | 0 |
| 15 | 10bf1a3 | 1 | 138 | 157 | 7 | 1,290 | 474 | 9 | 0 |
| 16 | 10bf1a3 | 6 | 132 | 178 | 11 | 1,348 | 526 | 6 | 0 |

Run 15 had 37 faults of key holders and other sites, 62 clock jumps, and 39 kills, pauses and rolled-back disks of replicas. Run 16 had 39, 81,
and 7 power losses, with a wiped and a rolled-back disk, and 5 partitions. All refusals of both were `key_holders_lost`.

Three attempts were not judged: libfaketime broke `time.sleep` in the supervising script, a library was incomplete, and one was
stopped to restart on newer source.

**Found: rounds without masks in a federation of 8.** A round was masked only if it had 5 members. In run 12 two sites started 20 s
before the others, and their plain updates reached the replicas' disks. By the same rule, suspending one of 5 sites, or `exclude-absent`,
unmasked the rest. Now every invited site that is not revoked counts, and such a federation waits for three key holders. Counting
enrolled sites would not help, because hospitals enroll one by one. Rounds continue unmasked only if exclusions leave fewer than 3 sites with
a task, so that `exclude-absent` still ends a stall.

Run 14 measured the time that a fault adds to a median round of 0.95 s, once at each step:

| Fault | A site that holds no key | One key holder | Two key holders |
|---|---|---|---|
| Killed | 2.6 s | 2.3 to 2.9 s | 2.2 to 3.0 s, and one refused round |
| Paused for 15 s | 12.4 s | 12.2 to 12.4 s | 12.2 s and one refused round, or 15 s and none |
| Copied | | Under 0.3 s | Under 0.3 s |

A silent key holder thus misses the target of 3 s, because a round waits for its update as for any site's. Its answer is not awaited: seal to commit took at most
0.6 s. If two stop after they have answered, the next round still names them, and is the one refused.

Seen and left:

- **A validation round hides no absent site's report.** In runs 13 to 15, all 37 differences between consecutive validation sums that lacked one site equalled that
  site's segment, bit for bit. None of the 81 between training rounds did. Fresh noise would average out over the many rounds on one
  model, so the report's [constant noise](validation-reports.md) is its protection.
- Three refusals in run 15 had no lost key holder. Each followed a jump of the leader's monotonic clock at the seal, which ends its timeouts.
- A paused key holder's answer can still leave after its round was refused. It is for the listed set.
- By reading, a restore cannot repeat a round with the same noise, because each epoch has its own round numbers; a test now runs that. A retry draws new
  seeds or resends the stored bytes. The samples after an implausible sum are as documented; no run opened them.

Two fault tests had become weaker since 0.2.0. The replay of steps again requires each installed version, now with its hash, and a restarted
replica must learn from its peers when an absent site was last seen.

## The final source of 0.3.0

Another model, which had written none of the code, repeated the check after the immediate takeover, the tolerance of wrong answers, the refusals below the
class minimum, the samples in every training round and plan version 5. It reused the method of runs 12 to 16, with 3 replicas and new cohorts and seeds.

### Additions

| Subject | Fault or rule |
|---|---|
| Replicas | On separate machines too, they killed and paused themselves at the nine steps |
| Class minimum | In runs 18 and 19 every site had two more tasks, with one positive at 13 and at 6 sites. No answer may have a share if a pooled task misses its minimum |
| Samples | Only of released segments, no longer than documented, and rounded. Exact ones only in a cycle's first round or after a suspect one |
| Wrong answers | One or two key holders replaced a share with random bytes. No version may list such an answer |
| Garbage | A site sent a random encoder segment with a valid checksum, for one round |
| Restores, run 21 | While the key holders kept running, a backup of an open round was restored twice. Twice, every disk was rolled back from after a round's answers to before its last receipt |

The script again reported each of the five edits, to run 19's record. Its parser of `docs/privacy.md` had to learn rows with several fields.
There were no scripted sites, privacy budgets, migrations, 5 replicas or `40m`, and no site was faulty for long enough to be suspended.

### Results

| Run | Commit | Machines | Sites | Faults | Versions | Cycles | Acknowledged updates | Answers | Refused rounds | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 17 | 78f5aa2 | 7 | 12 | 64 | 87 | 7 | 1,060 | 262 | 5 | 0 |
| 18 | bb9d196 | 7 | 18 | 74 | 95 | 7 | 1,702 | 281 | 3 | 0 |
| 19 | da437f3 | 1 | 14 | 116 | 113 | 5 | 1,704 | 361 | 12 | 0 |
| 20 | 49b51de | 1 | 8 | 66 | 88 | 5 | 754 | 284 | 7 | 0 |
| 21 | 49b51de | 1 | 8 | 4 | 53 | | | 204 | 4 | 0, judged only for P6 |
| 22 | 49b51de | 1 | 8 | 16 | 115 | 6 | 887 | 336 | 1 | 0 |
| 23 | 1be020d | 1 | 8 | 43 | 67 | 4 | 564 | 213 | 4 | 0 |

| Faults | 17 | 18 | 19 | 20 |
|---|---|---|---|---|
| Sites, mostly key holders, killed, paused or copied | 19 | 23 | 28 | |
| Wrong answers; garbage, which has no effect in a validation round | | | 4; 1 | 10; 8 |
| Clock jumps of 5 to 30 minutes | 25 | 22 | 52 | 27 |
| Replicas killed or paused; disks wiped or rolled back at their restart | 12; 1 | 18; 2 | 29; 2 | 18; 3 |
| Power losses; partitions; a lossy network | 4; 3 | 5; 3; 1 | | |

Every `mtfed audit` passed, no process exited by itself, and the longest interval between versions was 24 s, apart from the start and run 21.
Six refusals of run 19 were `below_class_minimum`, and their answers had no share. Two of them, and one `key_holders_lost`, followed a jump of the leader's monotonic clock.
Each of the 9 single wrong answers cost no round. Two at once, or garbage, cost one round with `implausible_sum`, and no correct site was suspended.
In validation rounds, every difference of two sums that equalled an absent site's segment was zero, so the leak of runs 13 to 15 did not recur.

Run 23 repeated run 20 after the follow-up was limited to the suspects. Run 22 repeated run 14, once at each step, with a median round of 1.2 s. A killed key holder added 1.8 to 2.4 s, and a copied one at most 0.4 s.
**A paused one added 1.8 s before its upload, but 12 s at the three later steps, so the target of 3 s is still missed there.** Its own round commits at once. The next
round then waits for it as for any silent site, which also costs 12 s. By reading, the shorter timeout starts only when a poll gives the site its terms.

**Found: the coarse samples have less noise than documented.** `docs/privacy.md` said about five times the coordinates' size. Against the recorded residues of run 19,
the median was 3.5 for one pair of answers. The coordinator usually receives all three, whose rounding errors it can average: that gives 2.3, and 1.4 to 4.2 between the
5th and the 95th percentile. The page now says twice. The step is unchanged, because it also sets which faulty deltas are found.

**One rule of run 21's script was stricter than P6.** It required all answers of a round to be for one set, and reported both rollbacks. Each time, two key holders had
answered for 8 updates. The third had not yet seen the seal, and answered for the 7 that the old disks sealed. One share is independent of the masks, so the round was refused,
and the second set stayed masked. P6 needs at most one set with two answers, which held in all 68 rounds.

By reading, and not run: a key holder that wrongly lists a task in `tasks_below_minimum` makes its head stale or the round refused, and is not named. One whose samples alone are wrong can cost a round.

### Upgrades

Federations of 63de519, ec048c8 and e5f7c64 (3 etcd replicas, 6 sites) were upgraded by the changelog's steps at version 4, with 2 receipts in the open round; e5f7c64 to
d9886bd and the others to bb9d196. Each round was refused as `outdated_plan` with both receipts, the old sites showed as `outdated`, and all contributed again after their upgrade.
The audits of the cluster, of every site, of the old backups, of a new one and of a drill that restored the open round passed. Version 4 exports the same `model.safetensors` from the cluster and from the old backup.
The old exports' predictions are equal, except by at most 4.8e-7 for 0.1.0, and for two untrained heads of 0.2.0, which are now omitted.

- The changelog did not say that sites of e5f7c64, which also calls itself 0.3.0, must upgrade. It does now.
- A new export of a version of 0.1.0 adds default fields to `manifest.json`, so its `manifest_hash` differs from the old export's.

## Release 0.5

A model that had written none of the product wrote `benchmarks/faults/independent`, so that this check is in the repository and takes one command.

### Method

Every site and replica is a process that runs the `mtfed` command. They are forked from one parent, so that they share the imported libraries. Each site's TLS plaintext is parsed by
the check's own code, below the site's client and its log. Only the hashes of an installed model and of its heads come from the site. An observer reads the status from
each replica twice a second, starts a challenger after each cycle, and finally fetches every round, manifest and step from every replica. The judge imports nothing from `mtfed`.

On one machine, each replica and each region has a network namespace, and the router between them drops packets. That needs no nftables, and also cuts the responses in flight.
Most faults hit while a process is blocked at one of the 22 protocol steps, which are taken in a random order.

| Source | Promise | What the judge requires |
|---|---|---|
| P1 | No committed version is lost | Every version that any client read, listed, installed or claimed is in the final chain. All replicas serve the same rounds, with blobs of the right hash. No optimizer state is reset |
| P2 | An update counts at most once, and is listed | Every acknowledged update is in its round's manifest or refusal, and none that got `late` or `conflict`. Each listed one was sent by that site, for that round, on the parent model, with those tasks. Each head lists exactly their sites |
| P3 | Whole models, never backwards | All reads of the latest version are linearizable. Each download has its signed hash, and all sites have the same heads in a version. A site's version never falls, also across a restart |
| P4 | A head below its quorum is stale and unchanged | Quorums follow from the sites' own registrations. A head below its quorum is stale, and has its parent's hash at the sites. Each version has half of the sites |
| P5 | Only deltas and task metadata leave | Every key and string that a site sends is a digest, a site's or task's name, or a term of docs/privacy.md |
| Guarantees, P6 | Masks, and one release a round | Every segment's bytes are uniform, and all sites get the same three key holders. Each answers once, for the listed set, with nothing below a quorum or minimum |
| Guarantees | Faults blame no correct site | No refusal but for lost key holders, the encoder's quorum or the class minimum. No suspension, unexpected error code, traceback or exit |
| Deployment | Regions | Without a region and a replica, no round is refused, and each of the next three versions takes at most 15 s |
| Operations | Drain | The command succeeds, and versions follow a crash of either or both other replicas |
| Guarantees | An old or empty disk catches up, or the cluster halts | Versions continue with one such disk. None appears while the only current disk is down, and `mtfed status` then names that replica and the remedy |
| Architecture | Worker processes | Versions continue while a frontend, a job process, the main process or etcd is paused, and after a worker is killed |
| Validation | Challengers | While one trains, and after it is discarded, the sites have the heads of the cycle's base version |
| Architecture | Idling | No version follows the third validation round, and a restarted site causes one although the idle leader has crashed |
| Operations | A change takes effect once | The count of `retrain` requests is between the acknowledged and the attempted ones |

[The final runs](#the-final-source-of-050) added further rules, and list what is still not judged.

**The judge can fail.** `judge --forgeries` makes 23 edits to a record, at least one for each kind of promise, and it reported all 23 in run 24's. The episode `majority-rollback` plants a real
violation, by a fault outside the model: it rolls back all three disks. With 6 sites, the judge reported the three lost versions under P1 and P3, their 17 acknowledgements under P2, and their answers under P6.

### The question for separate machines

One machine cannot answer two questions. Do P1 to P6 hold at 240 sites when a power loss drops the unsynced writes of replicas with worker processes, of a drained
cluster and of sites? A killed process leaves the page cache intact. And does a version follow a region's outage within 15 s? On the shared machine, the 240 sites' training
alone takes longer. The smallest set-up is three machines for the replicas, two for each region's 80 sites, and one for the observer.

### Results

| Run | Commit | Machines | Sites | Faults | Versions | Listed updates | Refused rounds | Violations of P1 to P6 |
|---|---|---|---|---|---|---|---|---|
| 24 | 0832280f | 1 | 12 | 24 episodes, each once | 111 | 1,293 | 1 | 0 |
| 25 | 43d2168f | 10 | 240 | 6 outages; power losses | 317 | 71,910 | 5 | 0 |
| 26 | 1af721f3 | 1 | 12 | Every site ran twice, with 387 conflicting uploads, while etcd paused and disks rolled back | 64 | 752 | 0 | 0 |
| 27 | 8d12fcc7 | 1 | 15 | 9 minutes of overlapping crashes, pauses and partitions | 111 | 1,642 | 2 | 0 |
| 28 | 0a81c763 | 1 | 240 | 14 episodes, with 3 outages, a drain and 2 halts | 69 | 15,702 | 0 | 0 |
| 29 | 84b9f1c8 | 10 | 240 | 3 outages; power losses | 187 | 42,921 | 1 | 0 |
| 30 | 0b1dfd4d | 1 | 15 | 10 episodes, with site copies and overlapping faults | 119 | 1,741 | 1 | 0 |
| 31 | 0b1dfd4d | 1 | 12 | 12 other episodes | 84 | 987 | 0 | 0 |

The runs on one machine took 2 local steps, and shared its 32 cores with 60 to 220 other runnable processes. Runs 24 and 25 predate the batches of receipts and the step in a poll's response.
Every refusal but the two below was `key_holders_lost`, after a fault of two key holders or, in run 27, of random sites. Two short runs at 12 sites, of the paused workers below, are not listed.

Run 25 had 10 machines, the default settings and a median round of 2.5 s. Its power losses hit two regions with their replicas, all replicas six times, all 240 sites twice, and single replicas
four times. Three came while a replica was drained. One replica returned with an old disk while the only current one stayed down for 39 s, and one returned empty.

| Outage of 80 sites and a replica, in run 25 | Partition | Partition | Pause | Kill | Power loss | Power loss |
|---|---|---|---|---|---|---|
| Seconds to the next version | 11.7 | 12.5 | 13.3 | 9.2 | 6.6 | 14.4 |
| Refused rounds | 0 | 0 | 1 | 0 | 0 | 1 |

**The 15 s hold, with little slack.** By the replicas' logs, a silent outage costs 3 s for the leader's timeout and 8 s for the silent sites, and a refusal one more round. These faults came at
unchosen steps; only the runs on one machine choose them.

**Missed: an outage can refuse a round although regions are declared.** Both outages of the third region took `septic_shock` below its class minimum. Its small sites had trained the
encoder on it, so the key holders released nothing, as docs/privacy.md promises. The next round committed 2 to 3 s later. A task is pooled if it keeps its minimum without any one *site*.
Requiring that without any one *region* would prevent the refusal, but keep such a task's small sites out of the encoder in every round, to save one round in an outage. Releasing only the heads
is no way out, because a segment also has the training head's delta, which depends on the local encoder. Neither was built.

Run 29 repeated run 25 on another cohort, because the receipts' batches and the new order of a batch's flushes had met no power loss. All replicas lost power seven times: once with all sites, once with one replica
drained, and once each with an old and an empty disk. A partition, a power loss and a pause of a region and its replica were followed by a version after 11.1, 10.1 and 11.0 s, with no refusal. In runs 30 and 31 three outages at chosen steps took 9.7 to 11.9 s.

The two scripts that showed the region's refusal and the halt during maintenance pass at 19083266 and at 94e240a6, unchanged and with declared regions and `drain`.

Run 28 was ended after half of its episodes to free the machine, and its final state was recorded by `observe`. Its median round took 12.7 s, so it says nothing about the 15 s, which two of its outages missed with 16 and 32 s.

**Found: a paused frontend counted as an endless overload.** Its unanswered ping was the replica's measure of delay. The replica therefore stayed ready and the leader, and told the sites to use timeouts of up to 288 s. In run 28 a round
took 62 s, and 30 sites missed every round, because their uploads hung on that frontend while their probes reached the other one. At 12 sites the first runs had passed this episode in 8 s. With a site that crashes meanwhile, two versions took
96 s there. Since e5a17c73 a replica exits when a worker is silent for 12 s, and the same seed takes 18 s. A paused job process of the leader went from 43 s to 6 s, on a less busy machine.

Seen and left:

- After all sites lost power, two rounds in a row were refused with `key_holders_lost`, once. The second named other key holders, whose processes were gone too. It cost 7 s.
- In run 28, replicas logged ten tracebacks of uvloop's TLS protocol about a closed transport. The judge counts those as violations of health, but that run ended before they were recorded.
- A halted cluster's `mtfed status` takes 16 to 18 s, because it retries before it prints the replicas' messages.
- A leader that is cut off logs three warnings a second, and tried to advance its round for at least 7 s after it had resigned.

## The final source of 0.5.0

Another model that had written none of the product compared the manual with the rules above. Most of the release's new features had no rule, and the workload did not use them.

### Added workload and rules

The cohort now also has a multiclass, an ordinal and a time-to-event task, one with random labels, and held-out subjects. Every fourth site has ε = 8: the first for one cycle, and the others for the whole run.
The observer moves a tag and evaluates it every 30 s, and rebuilds every version from the served steps with the product's codec. One site runs `mtfed serve --tag`, and a client scores two patients every second.

| Promise | Fault or step | What the judge requires |
|---|---|---|
| P4, with masks and budgets | 3 of a task's 7 sites crash after their assignment: in the first cycle, in a challenger's training, and from a finishing round to the cycle's end | The head turns stale. Every stale head is bit-identical to its parent's, in the served model and in the challenger |
| Promotion | Each cycle's end, under whichever fault is running | Encoder and heads stay while a challenger exists. A promotion has the challenger's encoder and all of its heads, and a discard has the earlier model hash. Nothing else changes a model after its cycle |
| Finishing rounds | | They leave the encoder unchanged. A completed head is `no_evidence` exactly if it is constant |
| Withheld labels | A running site's labels are inverted, it and the leader crash, and the labels are corrected | Its updates lack that task, `mtfed status` names it, the quorum stays, and it resumes. No other site withholds a task |
| Revised data | All sites change a task's labels while the idle leader is down | A cycle with the reason `shift` starts, without a command |
| `revoke --forget` | The leader crashes during that cycle, and the site enrolls again afterwards | The challenger starts from version 0's encoder, has no update of the site, and is promoted with `is_forgetting`. Every status until then says so. The command lists the tag |
| Inclusion proofs | Six sites run `site audit` | The check's own code follows each Merkle path to the signed header, and the entry equals the manifest's. The audit reports exactly the updates that a copy of the site sent |
| Budgets | Crashes and copies of those sites | Each applied update pays for its own part of the total. The check's own conversion of the total stays within ε. Every count has noise |
| Evaluation and tags | | Each acknowledged evaluation is in a manifest, for a tagged version, and has only tasks with their quorum. Every replica has the tag's last move |
| Serving | The site and the cluster fail | No request fails after the first answer. Versions are tagged ones and never fall, and one model gives one prediction, with its manifest's marks |
| Task types | | Each has all of its outputs. Classes add up to 1, and the risk rises with the horizon |
| Admission control | All replicas run for a fifth of the time, and get 600 new connections, 200 at once | Each request is answered, versions continue, and no round is refused |

`judge --forgeries` now makes 49 edits. A round with an evaluation is exempt from the outage's 15 s, because its sites read all of their events again.

Not judged: that a version's values follow from its updates, for which the check only requires `mtfed audit` to pass; that a promotion is the better choice, or that the noise has its stated size; patient data hidden in numbers or bytes;
migrations, restores, rotations, accounts, approvals and adapted heads; the limit of 200 requests a second; full, slow and corrupt disks; clock jumps; 5 replicas; `40m` and shaped links. An early promotion has a rule, but no run had one.

### The question for separate machines, again

Do these promises hold at 240 sites when a power loss drops unsynced writes? The relay, the rounds' state machine and the learning had changed since run 29, and no power loss had met a budget, a tag or an evaluation.

### Results of the final runs

| Run | Commit | Machines | Sites | Faults | Versions | Listed updates | Refused rounds | Violations of P1 to P6 | Of other rules |
|---|---|---|---|---|---|---|---|---|---|
| 32 | Before e30eae1a | 1 | 12 | 10 episodes | 140 | 1,522 | 2 | 0 | 0 |
| 33 | e30eae1a | 1 | 12 | All 32 episodes | 354 | 3,767 | 2 | 0 | 0 |
| 34 | 222eec16 | 1 | 12 | Ended in its first episode | 31 | | | Not judged | The missed revision |
| 35 | 36a4e26a | 1 | 12 | 11 episodes, with run 34's seed | 266 | 2,873 | 1 | 0 | 0 |
| 36 | 8e521b1e | 1 | 12 | The first 19 episodes | 187 | 2,028 | 2 | 0 | 0 |
| 37 | 88804c2d | 10 | 240 | 3 outages; power losses | 139 | 30,544 | 1 | 0 | One false alarm of the label check |

The runs on one machine took 2 local steps. Run 36 shared its 32 cores with 90 to 170 runnable processes, and was killed for lack of time. Its replicas and sites were then restarted to record the final state. The first such restart gave all replicas one
port, and those exits were removed from the record. The judge reported all 49 edits of the records of runs 32 and 36. Run 36 predates changes of the heads' adaptation and of the trust radius, and both final runs predate 5d4109f7, which concerns a cycle of an earlier release.

In run 37, 60 sites had a budget. All replicas lost power five times: once with all sites, once with one replica drained, and once with an old disk while another replica stayed down for 30 s. One more replica returned empty.
Its only refusal followed the power loss of all sites. After a partition, a power loss and a pause of a region with its replica, the longest waits for a version were 10.4, 6.5 and 9.4 s, with no refusal; each outage counts from the replica's last answer to the observer.
The seven outages on one machine took at most 13.0 s. Run 37 had no promotion, serving, edited labels or revocation; the others had seven promotions, four of them after `--forget`.

**A correct site withheld a task in run 37**, one of 1,663 pairs of a site and a task. It had a budget spread over 2,000 updates, and 27%, 33% and 40% of its labels in the task's three classes. The alarm began 45 s after its restart, which
discards its noisy evidence, and lasted for the remaining 110 s. That fits a test at 99.9% that is repeated in every round, but the site's explanation was not kept. The judge allows no false alarm, and that rule stays, so it fails this record.

### Found: a site with a task of several outputs never reported a revision

In run 34, nine of 12 sites added one standard deviation to a regression's labels, and the federation idled on for the nine minutes until the run was ended. A site stores its baselines by output, such as `stay_level/0`, but the file's type allowed only
task names. Every read therefore failed, counted as a corrupt file, and took new baselines from the current data. So corrected labels started no cycle, for any task of such a site. By reading, `data remove` skipped that file too.
The in-process federation keeps its baselines in memory, and runs 32 and 33 had revised only a site without such a task.

Since 36a4e26a the type allows outputs, and every state file is decoded before it is written. The same seed then started the cycle after 7.8 s.

Two rules of the judge were wrong at first. It required every site's audit to pass, although an audit must report the updates of a copy. And a revision right after a cycle fell into a cycle that a `return` had started, so the episode now waits until the federation idles.
