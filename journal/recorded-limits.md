# Recorded weaknesses that stay

A reading of this journal listed these as open. Each now has a test that reproduces it, unless its row says why none can.

## Open bugs

A fix is possible for each, and none was built. Each has an expected failure.

| Bug | What the test shows | A fix would need | Test |
|---|---|---|---|
| Sites that were too slow to train wait a week for their next cycle | Three sites become fast after two attempts, and the head stays untrained | Evidence that they can train. A longer deadline for one site is one for the round, because no late update is rebased, and [each blind attempt costs](return-attempts.md) a weak task 0.01 | `aggregation/test_deferred_cycles.py` |
| Sites that have crashed in many cycles wait for the next | It starts 7 versions after each of three attempts, 13 after the fourth and 121 after the fifth | The same, because [training can cause the crash](crash-taken-for-a-slow-site.md) | The same |
| A power loss of all sites refuses two rounds | The first is refused after 9 s, when three other dead sites still count as running, and become key holders | A request of each candidate after the refusal. A site in a long poll makes none, so the usual case of two lost key holders would wait for it | `coordinator/test_lost_sites.py` |
| A fault that only real rounds show ends an exclusion | A site whose uploads are dropped registers again | A real round, for which the site must be a member. [A member that does not count](declining-site-undid-exclusion.md) let a rare head train on 4 of 7 sites | `site/test_exclusion_trial.py` |
| An evaluation never ends if the read of the held-out events outlasts a round | The site is still pending after three requests | A read that resumes, or held-out features that [stay in memory](evaluation-stopped-training.md) | `site/test_slow_evaluation.py` |
| A site that is stopped just after an installation exports the previous version, with a warning | Version 1 in place of 2 | [Each round's wait](site-export-order.md) for the manifest and a flush | `site/test_export_after_stop.py` |
| After a kill during an import's moves, a reader without write access waits for the next command | It reports the cause, and reads nothing wrong | [An overlay](import-batches.md) in every reader | `data/test_read_only_directory.py` |
| The shipped service cannot derive labels | The task is left out as `underivable_labels` | Labels in the state directory, where `data undo` and `data remove` could not erase them. The unit file cannot name a directory that only the operator knows | The same |

## No fix is possible

The tests assert the documented behaviour.

| Weakness | Why | Reproduced by |
|---|---|---|
| `exclude-absent` takes a site for absent whose gateway is over 60 s slower than another's | The replicas receive the same requests whether that site runs or not, and the command exists to go on without sites that do not. Any longer time moves the fault to a slower gateway. The command names the sites, and each returns by itself | `test_only_a_site_that_fell_silent_in_the_outage_gets_time_to_reconnect` |
| The loss of a random third of the sites refuses 26% of the rounds that it hits (calculated) | The threshold must be a majority of the key holders, and [more of them hardly help](key-holder-regions.md). A key on disk would outlive its round | `test_losing_two_key_holders_costs_only_that_round` |
| `below_class_minimum` refuses one round, without a fault or after a region's outage | Only the key holders can add the class counts, and only once the updates exist. [Both remedies](bounded-ranges.md) expose labels, or keep small sites out of the encoder | `test_a_round_below_the_class_minimum_is_withheld_and_repeated_at_once` |
| No round opens with under three sites after five invitations | [The masks must not turn off](masks-turned-off.md), and they need three key holders | `test_two_of_five_sites_wait_for_a_third_after_exclude_absent` |
| An added task waits for absent sites | [They may have its labels](first-quorum-of-an-added-task.md), and P4 forbids a quorum that their absence lowers. `exclude-absent` ends the wait | `test_an_added_task_counts_the_sites_that_have_not_looked_for_its_labels` |
| The audit recomputes only recent versions | The others' updates are deleted. `retained_round_count` sets how many stay | None: there is no input |
| The history checker misses a rollback in memory without a request | Nothing outside the process [can observe it](checker-missed-a-brief-rollback.md), so neither can a client | None, for that reason |

## Intended

| Behaviour | Why it breaks no promise |
|---|---|
| A round at continuous pace leaves out one straggler in 100 | [By design](early-sealing.md), and never a site that a head needs. `tests/coordinator/test_early_sealing.py` asserts those bounds |
| Replicas trust their peers' partial sums | Only a replica that lies sends a wrong one. It has the signing key, so it could commit any version as the leader, and it is outside the fault model. The audit recomputes from the updates. This was not run |

Others are fixed: [a reload that missed rounds](working-site-starved.md), [a wrong list of tasks below the minimum](wrong-answers.md), [the loss of a worker](lost-worker-halted-a-bare-majority.md), [the audit of a migration](audit-skipped-migrated-heads.md), [an export's two files](export-files-of-two-versions.md) and [the optimizer state](optimizer-state-on-one-replica.md).
