# What a head was fitted to

**Problem.** A head's marks were lists in the cycle (`outdated_tasks`, `unfitted_sites`, `head_lags`), which each path had to update. The bugs in
[unmarked-heads](unmarked-heads.md) and [miscalibrated-after-an-outage](miscalibrated-after-an-outage.md) are paths that did not.

**Design.** Each `TaskRecord` has a `HeadFit`: the cycle and the definition of its training, the part of that cycle's rates that it followed, the encoder on which it was finished,
and each site's weight in its finishing rounds. It changes only in a round that has the head's quorum, so a head that misses a round for any reason needs no code. It moves with
the record into the incumbent and back. `fits.list_mismatches` compares it with the model and the plan, and the manifest stores the result.

| Question | Options | Choice |
|---|---|---|
| The lag | A counter that each missed round raises; the rates that the head has followed | The second, because a counter needs a list of the tasks that missed the round, which was the bug |
| The mark of a head that lacks sites | A new state; an alert; `stale` | `stale`. Clients already check `is_stale`, and would ignore a new field |
| `HeadRecord.is_stale` and the signed `stale_tasks` | Widen them; add `mismatches` and `mismatched_tasks` | Add. P4's checks and the sites' anchors need "the round left the head out". Widened, the list would anchor a head that a challenger is training |
| When a site counts as absent | It missed all finishing rounds (0.5.0); any; over 30% of their weight | The last. With a tenth of the sites absent at random, "any" lacks 10% and would always start a cycle, and the rule 2.7%. A site with half of the risk that passes it moves the mean by at most 15% (all calculated) |
| A site that has left | Mark the head; do not | Not. Its predictions for the other sites are what they were, and a revocation would otherwise cost a cycle |
| A challenger that repairs a mark | No preference; 20% as for a new head; 5% | 5%. Without it, a tie is discarded half of the time and the mark stays. With 20% on every task, a new site could lower all tasks by 5% and still win (calculated) |
| A discarded challenger clears `encoder` | If its gain is not significant (0.5.0); if it is significantly under 2% | The second. The first held for an unknown gain, and left an R² of .42 for .57 as `converged` |

`is_provisional` became `next_reason`, because the cycle after a withholding repeated the last reason, "the federation is new".

**Upgrade.** A state of 0.5.0 is converted when it is read. It lists only absent sites, so the first plan adds the other members. A head whose finishing state is older than the
others' is taken as outdated, which also finds the removed tasks that 0.5.0 missed. Each head gets its task's current definition.

**Cost.** The state lists each task's sites once more, and twice beside a challenger. Protocol 3, plan 11, manifest 3 and learner state 2. A cycle without an absence has the same arithmetic.
A head is now stale while a site with over 5% of its subjects, which missed its finishing rounds, stays away.

**Checks.** `python -m benchmarks.head_marks --event-count 7` held for 9 seeds from 100 and from 111. Two cases of the acceptance benchmark, 7000 and 7001, have identical results before and after.
`natural` was not run for this change.
