# `exclude-absent` excluded running sites

**Found by** an independent test of the cluster, which blocked one follower's peer port.

**How it showed.** The command excluded 7 or 8 of 9 running sites, and the rare head then trained on 4 of its 7.

**Cause.** The replica took its own liveness table for complete, although it got no reports.

**Fix.** Before it decides, the replica fetches the table of every peer, and refuses the command unless a majority has answered. A replica that is cut off from its peers in both directions refuses its sites, so that they appear at the others.

**Cost.** One request to each peer, and 3 s if one is silent. **Test.** `test_a_replica_that_gets_no_reports_excludes_no_running_site`.
