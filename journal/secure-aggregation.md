# Masking every update

**Problem.** The minimum of 11 positives per site left two of six tasks untrained on 120 real sites, and the demo had to turn it
off. It did not protect either: the coordinator told a site's positives from non-members with AUROC .87 to .94. Masked sums cure
both, because the minimum can then apply to the alliance.

## Choices

**Three sites as key holders.** Pairwise masks (Bonawitz et al.) need every site to answer several times per round, and a crash
costs a recovery. A second operator, as in Prio, is something new to deploy. With three holders of replicated seeds a crashed
site is simply not in the sum. Five holders, of which three answer, would survive two losses and two colluders. That needs 10 streams
at a site and 6 at a holder for each update, against 3 and 2. It was not built.

**One share per answer.** A holder has two of the three streams. The first design asked it for one stream's sum, and for the
second if another holder was late: a timeout and a second round trip on every loss. Sending both sums doubles the upload. Instead
each holder converts its two sums to one Shamir share over the Galois ring with `w² + w + 1 = 0`, which is two vector operations.
All three answer at once, the first two count, and no timeout is involved in losing one.

**A key per process, replaced after use.** A key for each round would put a round trip before every plan. Offers ride on the
polls into the liveness table, so a copy of a site has its own key and a restore loses nothing that matters. In etcd, two copies
would overwrite each other's offer. The old key survives until a plan names its successor, because the leader can be 0.25 s behind.
Each round number is accepted once, and the envelopes are bound to it.

**Answers are stored like updates.** They reuse the resumable upload, replication, receipts, retention and backups. A failover
finds them in etcd, and every replica takes the first two by revision. Envelopes stay in the update blobs, and out of the permanent manifests.

**Envelopes are not signed for the holder.** The coordinator vouches for site keys, so it could sign as a false site anyway.

**The minimum is a requirement of each site.** "The counts without the largest add up to 11" would stall a task that has one
large site and six with a privacy budget, which state no count. So only a site below its own minimum requires anything of
the sum. A minimum above 11 is applied at the site, because otherwise one hospital could stall a head for all.

**No fallback.** With 5 members and fewer than 3 running, no round opens. An unmasked one would break P6.

## Measured

240 emulated sites, "40m" (0.4 MB), 3 replicas, 40 ms round trips, 60% of the links at 1 Mbps and 10% at 100 Mbps. The runs alternated
on one machine, which other jobs kept at a load of 30 to 50 on 32 cores. `benchmarks.speed.rounds` with `--replica-megabits 0 --replica-cpus 0`.

| Seal to commit, seconds | Round 1 | Rounds 2 to 4 |
|---|---|---|
| Unmasked, two runs | 0.16; 0.17 | 0.13, 0.18, 0.22; 0.21, 0.24, 0.21 |
| Masked, three runs | 0.78; 0.73; **4.28** | 0.49, 0.45, 0.41; 0.44, 0.42, 0.49; 0.53, 0.72, 0.57 |

Masks add about 0.3 s, and 0.5 s in the worst of these rounds. Before the first round no link is measured, so its key holders can be on 1 Mbps links,
where an answer takes 3.3 s.

With 8 real sites and 3 replicas, 16 random faults at key holders' steps and 5 at replicas refused none of 15 rounds. Seal to commit
was 0.12 to 0.85 s, apart from 5.7 s in the round whose leader lost power. Masked and unmasked training give the same model hashes through a
whole cycle. The demo trains all 14 tasks. On PhysioNet 2019 in 120 natural sites no head was stale in rounds 1 to 4 and 6, the ones that were looked at.

## What went wrong

- The wait for answers first ended at the round's deadline. A broken build whose holders ran but could not answer then stalled
  for 510 s. The timeout is now 30 s and the answer's time at 100 kbps.
- A task that became masked-only in a federation of 4 kept its old quorum. That registration now recomputes the quorums, as an exclusion does.
- Masks hid a planted leak from the P5 check, and turned two broken builds into refused rounds. The leak is now planted after the masks,
  and those builds run with 4 sites.

## Labels below the minimum in the encoder

The key holders withheld a head below the class minimum, but the same labels had trained the encoder in that round. With 8 positives in
the whole alliance, the first encoder's sum carried them.

| Design | Verdict |
|---|---|
| A round of masked counts before each cycle | Not built. It costs every federation a round trip, and absences change the verdict later anyway |
| Two encoder deltas per site, with and without the task | Not built. It doubles the training |
| The key holders release nothing, and the round is repeated at once without the task | Built first, and kept as the guarantee. Alone, it would refuse round 1 of the synthetic cohorts at 5 and 6 sites, and a round for one crash at 8 and 24 sites (calculated from their class counts) |
| **Also, a site below its minimum trains the encoder only on *pooled* tasks** | Chosen. A task is pooled if the last answer said that it would meet the minimum without any one site. Before the first answer, it is pooled from 13 sites on |

So one absence never refuses a round, and no version is lost. The 120 natural sites pool every task from round 1. A task of at most 12 sites lacks its
small sites' labels in the first round's encoder, and a task without a margin lacks them always: that is fewer than 31 positives. A site that meets the minimum by
itself is not restricted, since it would send those labels without masks too.

The refused tasks are kept in the round's record until the next version. Reading them from the last refusal alone could alternate for ever with an implausible sum.
