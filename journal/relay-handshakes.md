# A cold start of four replicas took over 20 s under load

**Found by** a run of the suite on an overloaded machine: `test_four_of_five_restart_after_one_of_two_drained_replicas_has_returned` timed out. Its limit was raised to 120 s, which a review refused.

**Cause.** The simulator's relay, which makes the partitions, completed a TLS handshake before it found that the replica behind it was stopped. The etcd members together dial each stopped peer about 25 times a second.
During one cold start, 400 of 500 connections were to stopped replicas. They kept the relay's one thread busy for over a third of the time, and all Raft messages waited behind them. A real stopped replica refuses the connection, so only simulations had this cost.

**Fix.** The relay connects to the replica first. The test has its 20 s again.

| Cold start on one core that other tests share, six runs each, alternately | Before | After |
|---|---|---|
| Time | 9.3 to 14.3 s | 6.1 to 9.0 s |
| CPU time of the relay | 3.1 to 4.4 s | 1.3 to 1.7 s |

Of what remains, about 4 s on that core is the start of four Python processes.

**Test.** `test_a_relay_makes_no_handshake_for_a_stopped_replica` in `tests/simulation/test_partition.py`.
