# An idle replica never found that it could not reach its peers

**Found** by CI: `test_a_replica_that_reaches_no_peer_port_sends_its_sites_to_the_others` timed out once, with silent logs, and passed in 10 further runs.

**Cause**, by reading. Between rounds, a replica without changes of its sites sent a report only to a peer that had been silent for a second. All replicas check every 3 s from the same commit on.
If the peers' reports arrived just before each check, the replica sent nothing, and so never failed to reach them. It stayed ready until a site's request or a round made it send.

**Fix.** A replica also reports to a peer to which it has sent nothing for 3 s. That is at most one more small request for each peer and interval.

**Test.** `tests/coordinator/test_idle_peer_probes.py` forces that timing, and failed before. The test on real processes is unchanged.
