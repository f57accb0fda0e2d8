# The key holders followed the replicas' load

**Found by** CI on a machine that had half of its CPU time: `test_p4_a_head_below_its_quorum_is_unchanged_and_marked_stale` had a refused round.

## Cause

The link's rate ranked above the rule that at most one key holder is a site of the rarest task. A busy replica lowers the estimates of equal links by different factors, so they fell into different classes.
The key holders changed in every round of that run, and in round 5 all three were sites of the rare task. The crash of three of its sites then refused the round, where it should have marked one head stale.

A second rank had the same fault. A key holder that had missed one answer, usually by a restart, lost its place to any other site for 1,000 rounds, also if that gave one region two key holders.

## Fix

The order is now: health and repeated refusals, the region, a single refusal, a link below 2 Mbit/s, the rarest task, and then the rate. A wrong answer still outranks the region.

| Option | Result |
|---|---|
| The rarest task above every rate | Two key holders at 1 Mbit/s would add 3 s to each round of "40m" (calculated), if that task has all fast sites |
| One class for all rates above 2 Mbit/s | Up to 1.4 s a round (calculated) in any alliance with mixed links |
| **The rarest task above the rates from 2 Mbit/s** | That cost only if the rarest task has all faster sites |

A key holder that runs, never answers and is alone in its region is now named a second time, which refuses a round if another fails too.

## Tests

`test_estimates_that_a_busy_replica_has_lowered_give_the_rarest_task_no_second_key_holder` failed on 4 of its 10 seeds. `tests/coordinator/test_region_after_refusal.py` was an expected failure.

`test_p2_an_update_is_applied_at_most_once_however_it_is_retried` failed once for a related reason. It kills seven sites at once, chosen by a seed, and required that no round is refused.
That holds only if the measured links make at most one of them a key holder, which nothing promises. It now allows what the random-fault tests allow: a refusal whose message names two key holders that its faults have just stopped.
An independent check confirmed that this is the only thing that it newly accepts. It is the refusal that docs/guarantees.md states.
