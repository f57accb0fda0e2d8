# An overloaded replica showed running sites as absent

**Found by** a reading of the project's own [load tests](thousand-sites.md).

**How it showed.** A replica with 120 emulated sites ran for only 3 ms in every 100. Its status showed all 120 as absent, with no alert.

**Cause.** A new connection needs many iterations of the event loop, so the sites' requests timed out before the replica saw them.

**The first fix**, in 0.4.2, took four consecutive timers that were each 0.5 s late for an [outage](refused-sites-taken-for-absent.md). It did not pass the existing test, whose build was changed to occupy the event loop too.
It also failed on real processes. With 1,000 polling clients and 12% of a core, the status showed all 1,000 as absent, with no alert. Probably the loop worked in bursts, so that a punctual timer reset the count.

**Fix.** Each timer's delay beyond 0.1 s fills a leaky bucket, and a late timer above 2 s is an outage since the bucket was last empty. A timer counts as soon as it is overdue, so no status is computed between a burst and its detection.
A request that waits for over 2 s before it is attributed to its site is an outage too. The alert `overload` needs four late timers, so a pause raises none.
In the rerun with 20%, 12% and 6% of a core, none of 17 statuses had an absent site.

**Cost.** Four timers a second. During an overload, and for 13 s after it or a pause of 2 s, a round also waits for a site that has crashed, and `exclude-absent` is refused.

**Tests.** `test_an_overloaded_replica_shows_no_running_site_as_missing` in `tests/coordinator/test_limits.py` has both builds. `test_an_overload_is_detected_from_the_delays_of_timers` has the bursts.

## Open: rounds are slow or refused

From about 2,000 sites on, a replica's one event loop is saturated, although the limit is 4,096. [The attempts](thousand-sites.md#masked-rounds-batches-and-group-commits) lowered its CPU time per site by a third; a second process was not built.
Holding a round's deadline during an overload would only replace the refusal by a longer round, and was not built either. `test_an_overload_gets_no_round_of_running_sites_refused` is expected to fail.
