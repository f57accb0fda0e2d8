# The rounds halt if etcd's leader loses only large packets

**Found by** an independent test of the core under network faults.

**How it showed.** With 3 replicas and 6 sites, nftables dropped the packets of over 1,400 bytes that the replica with etcd's leader sent, as a wrong MTU does. No round committed for 27 to 56 s in four runs. Two more were still halted when the fault ended at 50 s. A full cut costs under 8 s. At the end of both reruns the faulty replica was not ready, and the halted one had the alert "training is stalled", which named a healthy replica.

**Cause**, inferred from the logs and not traced in etcd. A lost segment stalls its TCP connection. etcd sends entries and heartbeats on separate connections, so the heartbeats still arrive and no follower starts an election, while every replica's transactions time out. mtfed's own election needs a transaction, and nothing moves etcd's leadership. The halt presumably ends when a large packet also stalls the heartbeats.

**Fix.** If etcd's leader has an uncommitted entry and the same commit index in two checks, its supervisor sends each peer a request of 10 kB that needs no disk. If no majority answers within 3 s, and still nothing has committed,
it pauses its member for 4 s, and the followers elect another. Slow disks also stall the commits, but answer that request. A transfer of the leadership needs a follower with the whole log, and a restart can need every replica.

**Rerun** with nftables and a round every 10 s. The first commit came after 20 and 25 s in two runs, the latter with 4 of 6 updates. The later rounds were on time and complete.

**Cost.** One local request every 1.5 s at etcd's leader.

**Test.** `test_rounds_continue_if_the_leader_of_etcd_loses_its_large_packets` in `tests/coordinator/test_degraded_leader.py`. Its relays stall a connection between replicas at the first read of over 1,400 bytes from that replica.
