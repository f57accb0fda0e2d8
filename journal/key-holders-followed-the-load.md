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

## The P2 test

`test_p2_an_update_is_applied_at_most_once_however_it_is_retried` failed once for a related reason, and was changed to accept a refusal after two key holders were killed. A review refused that, and it accepts no refusal again.

Its kills follow each other, and two can fall into one round. With equal links the key holders are sites 0, 1 and 9, of which the test kills one. But on three busy cores the first estimates of those links were 13 to 25 Mbit/s, across a class boundary.
The first four rounds had four different sets, one of them with sites 4 and 8, which are killed one after the other.

**Fix.** Below 500 sites, every link ranks as fastest whose estimate is at least 2 Mbit/s and a quarter of the third highest. Load lowers all estimates, so a relative bound moves with it. The third highest is the reference, because the site that uploads last has the replica to itself, and measured three times the others' rate.

| Option that lost, by calculation | Why |
|---|---|
| A bound from the answer's real size | The test's updates have 284 kB, close to the 400 kB that the bound assumes |
| A bound from the round's length | It would have to allow 15% of a round to cover the noise |
| Keep the previous key holders | The first ones are chosen from a single probe, and before site 9 has joined |
| The same bound from 500 sites on | An overload there brings real differences within a factor of 1.4 |

**Cost.** A key holder can have a link that is up to four times as slow as the third fastest. An answer then takes up to 1.2 s longer, if the fastest links have 8 Mbit/s, and no longer if three have 80 Mbit/s (calculated).

**Tests.** `test_the_key_holders_do_not_follow_the_estimates_of_equal_links` failed at all three loads. The P2 test passed 10 of 10 runs on three cores that other tests shared, with first estimates down to 6 Mbit/s.
The sites of `create_ranked_sites` now have slow links, so that their order still follows their rates.
