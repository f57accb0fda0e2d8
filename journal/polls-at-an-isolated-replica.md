# `exclude-absent` excluded the running sites of an isolated replica

**Found by** an independent test of the core.

**How it showed.** Between rounds, one replica's peer connections were cut. 19 s later, the command at another replica excluded its three running sites.

**Cause.** The isolated replica holds a poll for 25 s without being able to report it, and the others take a site for absent after 13 s.

**Fix.** For 51 s after a peer became unreachable, the command is refused if it would exclude a site that fell silent at about that time or later. That covers the peer's last accepted poll and the site's reconnection.
Ending the held polls sooner would leave a race, since the replica needs up to 11 s to notice its isolation.

**Cost.** If sites and a replica fail together, the operator may have to repeat the command. The status can still show such a site as absent meanwhile.

**Test.** `test_no_site_is_excluded_while_an_isolated_replica_may_hold_its_poll` in `tests/coordinator/test_faulty_leader.py`.
