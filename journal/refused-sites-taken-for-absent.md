# `exclude-absent` excluded the sites that the replicas had refused

**Found by** an independent test of the core.

**How it showed.** The peer ports of all replicas were cut for 48 s. The status showed all 9 running sites as absent, and `exclude-absent` at the end of the cut excluded them. The rare head then trained on 4 of its 7 sites.

**Cause.** A replica without a majority on its peer port, or with a hanging disk, refuses a request before it records it. Only an outage of the metadata store counted as an excuse for the sites' silence.

**Fix.** Those refusals count as an outage too. The sites are `unknown`, rounds wait for them, and `exclude-absent` is refused until 13 s after the last refusal.

**Cost.** Meanwhile a site that has just crashed is `unknown` too.

**Test.** `test_sites_that_every_replica_refuses_are_not_absent` in `tests/coordinator/test_faulty_leader.py`.
