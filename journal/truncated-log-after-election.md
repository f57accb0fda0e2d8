# A member restarted on a truncated log

**Found by** `test_corrupt_data_is_replaced`, which failed in one of three full runs: the replica kept its member ID. No write was lost.

**Cause.** A log that ends early is valid by its checksums. Only the leader's record of the member's acknowledgements showed
the loss, and a new leader has none. That run's logs were not kept, so an election during its 2,100 writes is an inference.
Truncating the leader's own log forces the election, and showed the same result.

**Fix.** A database whose `consistent_index` is past the log's end shows the loss without any peer. While the others have a leader, such a member
rejoins as a learner. It is no proof, because etcd's main branch applies entries while it is still writing them to the log. So the log stays usable
in a cold start, where two intact disks would otherwise halt the cluster.

**Cost.** An intact member that crashed between those two writes is replaced.

**Test.** `test_a_log_that_ends_before_the_database_is_replaced_after_an_election`.
