# A site that returned missed about 100 rounds

**Found by** a `test_rotation` that failed now and then under load, and reproduced by an independent test at scale.

**How it showed.** At the continuous pace, a correct site with a round trip of 100 ms was paused once for 14 s. After its return it missed 99 to 119 rounds in a row.

**Causes.**

1. The round that had waited out the site's timeout started a backoff of twice that wait. Only an update ends a backoff, and a site that is slower than the others cannot deliver one while rounds do not wait for it.
2. A replica that restarts waits 13 s for every site, and counted that as a miss of a site that had long been absent. Each restart during a rotation multiplied the backoff by four.
3. The leader learned of a new process only from its first poll or heartbeat, and did not wait while it loaded or caught up. Rounds of 0.15 s outran it.

**Fix.** A first miss counts only the time in which the site was still sending requests, and a wait for a site that was already absent is no miss. The first request of a process is recorded, and later rounds wait for
it until 5 s after that request. A backoff ends after an hour, or after twice the wait if that is longer; four missed default deadlines had given 18 hours (calculated).

| Option | Outcome |
|---|---|
| No backoff for a first miss | Not built. A site that trains for long and then crashes would hold a second round for as long |
| A late upload ends the backoff | Not built. A site that needs over a second stops training when the round closes, so it never uploads |

**Cost.** Each start of a site can delay rounds by up to 5 s in all. A site that goes silent in every round is awaited twice before it is skipped, not once. At the continuous pace, a site that always
misses a default deadline takes 12% of the time instead of under 1% (calculated), until it is repaired or revoked.

**Tests.** `test_rounds_wait_for_a_slower_site_again_after_one_absence` with real processes, and four tests in `tests/coordinator/test_liveness.py`. `test_rotation` is unchanged. In the reproduction, the site now misses no round after its return.
