# Long transfers timed out and started again

**Found by** an independent test with 10 Mbps between the replicas, and then by reading every timeout of a transfer.

**How it showed.** The first challenger of a custom encoder of 40M parameters halted the cluster. Each replica received 400 MB in 330 s, and none ever had the step of 158 MB. That round now commits after 149 s; the transfer needs 127 s.

| Cause | Fix | Test |
|---|---|---|
| A push ended after 120 s, and a retry had a new ID and offset 0 | It has no total limit. Its ID is the blob's hash, so a retry continues | The reproduction; `test_initial_weights_cross_a_slow_link_once_and_the_leader_stays` |
| A request of 4 MB timed out after 12 s, so nothing passed a link below 2.8 Mbps | After a timeout, requests to a peer that still answers shrink to a quarter, down to 64 kB. They double while they are fast | The same, at 2 Mbps |
| The leader resigned after 30 s, so all replicas pushed at once | It stays while a push or a fetch advances | The same |
| The end of any round deleted a partial step or migration | Only a partial update is deleted then, and the others once they are idle for 10 minutes | `test_the_end_of_a_round_discards_no_partial_step` |
| A replica's fetch, and the download of a backup, an audit or an export, restarted after a broken connection | They resume, at any replica | `test_a_replica_resumes_a_broken_fetch`, `test_an_administrator_resumes_a_broken_download` |
| A replica deleted a snapshot 32 versions later, during a site's download | A site requests 4 MB at a time, and a snapshot stays for 10 minutes after such a request | `test_a_replica_keeps_a_snapshot_that_a_site_is_downloading` |
| An upload's piece had the time of 100 kbps, also on a link that was measured as slower | It has at least twice its estimated time | `test_a_piece_has_the_time_of_a_measured_slow_link` |

The limit of 120 s also bounded the pushes that queue for a slow third replica. Now a push that nothing awaits ends once a piece has queued for that long. That replica fetches the blob itself.

A timeout in proportion to the size would only have moved the lowest rate, and would have delayed the detection of a dead peer.

**Cost** (calculated). A link below 2.8 Mbps loses 12 s for each reduction of the request size. A leader on a slow link keeps its role for the whole transfer, although another might be faster.
A new leader pushes from offset 0, unless the peer has the whole blob. A snapshot takes one round trip for each 4 MB.
