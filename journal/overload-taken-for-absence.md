# An overloaded replica showed running sites as absent

**Found by** a reading of the project's own [load tests](thousand-sites.md).

**How it showed.** A replica with 120 emulated sites ran for only 3 ms in every 100. Its status showed all 120 as absent, with no alert.

**Cause.** A new connection needs many iterations of the event loop, so the sites' requests timed out before the replica saw them.

**Fix.** Four consecutive timers that are each 0.5 s late count as an [outage](refused-sites-taken-for-absent.md), and raise the alert `overload`. In the rerun no site was absent: 115 or 116 were `unknown`.
A version with all 120 followed within 7 s of the fault's end.

**What remains.** Rounds are slow while the CPU time is lacking. That depends on the hardware, so the limit stays at 4,096 sites, beyond which an invitation is refused.

**Cost.** Four timers a second. During an overload, a round also waits for a site that has crashed.

**Test.** `test_an_overloaded_replica_shows_no_running_site_as_missing` in `tests/coordinator/test_limits.py`. Its build had only delayed the requests, beside an idle event loop, and now also occupies the loop.
