# A crashed site was taken for a slow one

**Found by** an independent check of [the limit on `return` cycles](return-attempts.md).

**How it showed.** A site crashed in three `return` cycles in a row, or was down for just the training rounds of one. Once it was back for good, its head stayed stale for 1,008 versions.

**Cause.** The schedule knew only which updates had arrived. It guessed that a site which also misses validation rounds has crashed. But a slow site misses them while it catches up, and a crashed one can be back for the first.
No rule on the updates can tell them apart: the test of two crashes and the test of two tasks' slow sites had the same pattern of updates, and required three cycles and two per task. The latter had been loosened to three for that reason.

**Fix.** The leader knows which processes run. Each plan lists the members that have been down, restarted, stalled, or unable to read or write since the last round opened, so the manifest still depends only on its plan.
A site counts as crashed if it is listed between the start of a cycle and its next validation update. The guess is removed.

Training itself can crash a site, for example by exhausting its memory, so attempts still need a limit. Four follow each other at once. If the offline sites are what the next one needs, it starts 36 versions after the last, then 144, 576 and so on.

| Option that lost, by reasoning | Why |
|---|---|
| Any outage after the attempt is evidence | A slow site that restarts every night would get as many cycles as one that crashes |
| A `training_error` is an outage | A site that gives it in every training round would start four cycles at once, not one |

**An independent check** found two cases that the guess had covered: a running site that withdraws the task during its cycle, and an attempt that release 0.4.1 had started. A site that is no member for the task now counts as offline,
and all sites of such an attempt are pending. Test: `test_sites_that_miss_their_cycle_start_another_after_a_withdrawal_or_an_upgrade`.

**Cost.** A site that crashes in every cycle causes about ten cycles in its first year at the default pace, not six (calculated). A slow site that catches up late causes one, not three. After a fourth crash in a row, the head waits up to 6 hours, with an alert.
The plan has `offline_sites`, and a manifest's attempts have `pending_sites`.

**Tests.** `test_a_site_that_is_down_for_just_the_training_rounds_starts_another_cycle`, on real processes. In `tests/aggregation/test_schedule.py`, the three crashes and the two tests after them. The slow sites of two tasks now start 2 cycles, where that test first allowed 4.
