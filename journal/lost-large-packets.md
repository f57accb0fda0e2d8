# The rounds halt if etcd's leader loses only large packets (open)

**Found by** an independent test of the core under network faults.

**How it showed.** With 3 replicas and 6 sites, nftables dropped the packets of over 1,400 bytes that the replica with etcd's leader sent, as a wrong MTU does. No round committed for 27 to 56 s in four runs. Two more were still halted when the fault ended at 50 s. A full cut costs under 8 s. At the end of both reruns the faulty replica was not ready, and the halted one had the alert "training is stalled", which named a healthy replica.

**Cause**, inferred from the logs and not traced in etcd. A lost segment stalls its TCP connection. etcd sends entries and heartbeats on separate connections, so the heartbeats still arrive and no follower starts an election, while every replica's transactions time out. mtfed's own election needs a transaction, and nothing moves etcd's leadership. The halt presumably ends when a large packet also stalls the heartbeats.

**Proposed fix.** A replica whose etcd member leads, and whose commit index stands still for several seconds while writes time out, transfers the leadership. A transfer needs a follower with the whole log, so the fallback is to pause the member for longer than the election timeout. Stopping it is worse: a restart can need every replica. It needs a backoff, since an overload looks the same.

**Why it is open.** It was not built: it changes the supervision of etcd, and no independent test could follow.

**Test.** `test_rounds_continue_if_the_leader_of_etcd_loses_its_large_packets` is expected to fail. Its relays stall a connection between replicas at the first read of over 1,400 bytes from that replica. No version committed in 30 s, and etcd kept its leader. The mark is not strict, because an election ends the halt.
