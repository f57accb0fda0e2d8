# A member with a corrupt database committed transactions alone

**Found by** an independent test of the replicated store.

**How it showed.** One bit of a record's `mod_revision` flipped in a running follower. That replica then confirmed a revocation and signed a version, which two sites installed. Both were lost at the next comparison of the databases, up to 60 s later.

**Cause.** Raft agrees on the log, but each member evaluates a transaction's conditions on its own database. The replica trusted its own member's outcome. After one wrong outcome, its later conditions held only there.

**Options.** A value's checksum cannot cover the revision, which etcd assigns later, and would miss a lost write. Reading each write back from a peer costs a request per transaction, and does not cover the changes that a replica only watches. Both were weighed on paper only.

**Fix.** Each replica watches all members. A revision is confirmed once a majority has delivered the same changes up to it, starting from a comparison of the whole databases. Reads, transactions and watches return only confirmed revisions.
If the confirmation stalls for 2 s, the databases are compared at once. That stops a diverged member, and confirms an intact one whose peers have compacted the changes.

**Cost.** Each replica decodes every change once more for each member. A write also waits until a second member has applied it, which is up to one round trip between replicas (calculated). A replica that reaches no majority's etcd client ports no longer serves.
With 120 emulated sites and "small" on one loaded machine, three alternating runs of `benchmarks.speed.rounds` had a p99 sync time of 4.35, 4.62 and 4.22 s before, and 4.57, 4.68 and 4.42 s after. CPU time per site and round was 0.013 to 0.017 s, and 0.012 to 0.017 s.

**Reads.** A member that had wrongly rejected a transaction could still [answer without it](stale-read-of-a-diverged-member.md).

**Tests.** `tests/coordinator/test_confirmed_revisions.py` and `tests/storage/test_confirmation.py`.
