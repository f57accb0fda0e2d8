# A key holder never answered after its disk had been full

**Found by** an independent test of the cluster under faults. The disk was full for 2 s, another key holder crashed, and the round was refused.

**Cause.** One failed line of the egress log ended the key holder's task, and a round's terms are accepted only once.

**Fix.** The task repeats after a storage error until it has answered or the round has ended. It keeps the envelopes that it has added, and can only repeat its one answer.

**Cost.** None. **Test.** `tests/cluster/test_key_holder_disk.py`.
