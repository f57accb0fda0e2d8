# A member restarted on a truncated log

**Found by** `test_corrupt_data_is_replaced`, which failed in one of three full runs: the replica kept its member ID. No write was lost.

**Cause.** A log that ends early is valid by its checksums. Only the leader's record of the member's acknowledgements showed
the loss, and a new leader has none. That run's logs were not kept, so an election during its 2,100 writes is an inference.
Truncating the leader's own log forces the election, and showed the same result.

**Fix.** etcd flushes an entry to the log before it applies it. So a database whose `consistent_index` is past the log's end
proves that the log is corrupt, without any peer. The disk then counts as faulty, also in a cold start.

**Cost.** A truncated log beside an empty disk now halts the cluster until `recover`, like any two faulty disks.

**Test.** `test_a_log_that_ends_before_the_database_is_replaced_after_an_election`.
