# The status made the leader change

**Found by** an independent test at the stated limits: with 256 tasks at each of 2,000 sites or more, a paused cluster changed its leader every 10 to 20 s.

**Cause.** The leader computes the status every 15 s for its alerts. That takes time in proportion to the sites times the tasks, and ran on the event loop, which also sends its heartbeats.

**Fix.** The tasks are described in a thread, and the cache lasts longer with more tasks. Two passes over all tasks of all sites now cover only the few that matter, and a search in a tuple is one in a set.

One run each, with three replicas on a busy machine. The sites were registered and absent, so every task lists all of them.

| Sites of 256 tasks | Elections before | After | `status` before | After |
|---|---|---|---|---|
| 2,000, in 80 s with a restart | 6 | 1 in the logs | 2 to 4 s | 3 to 4 s |
| 8,000 | One in 11 s, without end | 3 during the registrations, then none in two minutes | 41 to 51 s | 26 to 35 s, and 5 s from the cache |

**Open.** Each registration recomputes the members and the quorums on the event loop, which takes 3 to 5 s at 8,000 sites. Moving those loops into C gained nothing, probably because each site has its own copy of each name.
No round has run at that size.

**Another wrong advice.** A head that had missed its quorum was said to have too few subjects, because it keeps an earlier round's verdict on the class minimum. The status now gives the count of updates.
The dashboard's legend stated a rule for the best version that does not exist. An earlier score may be on other data, so the rule stays and the legend was corrected.

**Tests.** `tests/site/test_long_status.py` and `test_a_head_that_has_missed_its_quorum_is_not_said_to_lack_subjects`, which failed before.
