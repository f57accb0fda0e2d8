# A pending migration was discarded while a replica had it

**Found by** an independent test of the cluster, from a lead of the storage test.

**How it showed.** One follower missed the push, the leader's copy was corrupt, and the other follower was paused. `admin apply` had succeeded, but the model never changed.

**Cause.** A blob counted as lost once a majority lacked it, although one of those may have had a corrupt copy. A replica that missed the push fetched it only at its next start or scrub.

**Fix.** A migration or a permanent blob is lost only once every replica has answered. Each replica fetches a pending migration within 2 s. A plan or an update keeps the
former rule, because its loss costs one refused round, and waiting would halt them all.

**Cost.** If such a blob is missing on every reachable replica, its migration or a replica's start waits for the unreachable one.

**Test.** `test_a_migration_is_not_lost_while_a_replica_that_may_have_it_is_unreachable` in `tests/coordinator/test_rejoin_repair.py`.
