# A slow site started endless cycles, and a crashed one too few

**Found by** independent tests of the [fix for late returns](staggered-return.md). [A later fix](crash-taken-for-a-slow-site.md) replaced the rule for what counts as a crash.

**How it showed.** A site that delivers in validation rounds only started one cycle after another, if it had half of a task's labels or the quorum needed it. The latter looped as
`new_task` for an untrained head, and as `return` for an outdated one. A site that crashed in two `return` cycles, or was back only for the end of one, started no other.

**Cause.** An update in a validation round does not show that its site can train. The cycle kept only totals of labels, in which a slow site and a crashed one look alike.

**Fix.** A cycle that starts while a task lacks labels records a `ReturnAttempt`: the sites that have just delivered the task, and those of them that then deliver no training round. One rule
covers the counts, the outdated head and the first quorum. If labels are still missing afterwards, another cycle needs one of these:

| Evidence | Bound |
|---|---|
| Labels are missing even without the sites that delivered no training round. A site counts as crashed if it also missed the first validation round or, after a repeated attempt, the first three | Two retries, because a site that delivers only each cycle's first round looks like one that crashes |
| The same, with a site that no attempt had | Each site is new once |
| A longer `round_seconds` | One cycle for each change |
| 1,008 versions have passed, and then 4 and 16 times as many since the first attempt | Three cycles in the first year at the default pace (calculated) |

Until then `mtfed status` names the sites and the version of the next attempt. A cycle for growth, a shift, a migration or a request forgets the failures.

**Options that lost.**

| Option | Why |
|---|---|
| Discounting a total (02e979c) | One outage left a head on 1,922 of 4,376 labels |
| Taking every site that no attempt had for evidence | Two slow sites that catch up in turn started 3 cycles for the test's 2. After a second attempt, a new site must therefore outweigh the absent slow ones |
| Counting a site as crashed only after the first attempt (99736f5) | An independent test killed a site before its first update of two cycles, and its head stayed stale until version 1,050 |
| A trial round whose result is discarded (not built) | It spends privacy budgets, and a site with a slow downlink passes it |
| The leader's liveness table (not built) | A manifest would depend on state outside its plan, and a site that training crashes looks absent |

**Cost.** The retries by time are futile beside a site that stays slow, and each can cost a weak task 0.01 of its score. A site waits for one, or for `admin retrain`, if it crashes in three
attempts in a row, which is an expected failure, or if it is down for just the training rounds of one. A slow site that catches up late costs three cycles. A manifest's cycle has `return_attempts` in place of two fields that no release stored.

**Tests.** In `tests/aggregation/test_schedule.py`, the four former expected failures and the tests that follow `run_with_slow_sites`. `test_a_task_names_the_sites_that_only_validate`.
