# Finishing rounds left out a slow site after a failover or during its catch-up

**Found by** an independent test of the core, on unchanged processes at continuous pace.

**How it showed.** One of six sites had a tenth of a core, and the leader restarted. Or it had 100 kbps, without any fault. All five finishing rounds sealed after about 1 s of 510, and three of five heads ended `stale`.

**Cause.** [The earlier fix](slow-site-missed-the-finishing.md) ignored a backoff only by the leader's own count of slow rounds. A new leader has none, and never counts a site that it does not await.
It also still required a ready site, although being left out is what puts a slow one several versions behind.

**Fix.** The backoff, which the replicas share and which lasts until the site's next update, records that a round was sealed while the site worked. A finishing round waits for such a site while it runs and is not stalled, ready or not.
Missing that deadline removes the mark, and a catch-up still starts no backoff.

| Option that lost, not built | Why |
|---|---|
| Share the count of slow rounds | A site that catches up after its first miss never reaches two |
| Await every running site | A new site's snapshot, or any restart, would delay the cycle's end, by up to a deadline |

**Cost.** A finishing round also waits for the catch-up of a slow site. One that never catches up costs one deadline. The replicas' reports have one more field.

**What remains.** A site that has been behind since its start was never awaited, and has no mark.

**Tests.** `tests/coordinator/test_finishing_wait.py`.
Both cases ran once more on processes, and all five finishing rounds had the site. At 100 kbps, the first took 37 s.
