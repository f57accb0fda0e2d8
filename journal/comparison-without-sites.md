# A comparison ignored the absent sites

**Found by** an independent test of the core, with site processes, after the [challenger cycles](challenger-cycles.md).

**How it showed.**

1. One of four sites, with a high prevalence, was down during `admin retrain`. The others measured a gain of 11%, so the challenger was promoted early. The mean risk fell from .274 to .139 for a true .273, without a mark until the cycle's end.
2. A site with 19% of the subjects corrected its labels, trained the `shift` challenger, and was down in the comparison. The others measured a loss, so the challenger was discarded. The mean risk stayed at .132 for .229, `converged`, and no cycle followed.
3. By reading: a site that revised its data while it was down during a whole discarded cycle never reported that.

**Causes.** A gain describes the sites that deliver, and was taken for that of all sites. And a site replaces its baseline in its first round of a cycle, whether or not a served model will have trained on its data.

**Fix.**

1. A task has an outage if a comparison and the round before it both lack sites of the served head with over 5% of the subjects. Two rounds are required so that absences which change in every round do not count. There is then no early promotion, because an unfinished head has no `sites` mismatch. A first version allowed it for a changed task, and served a mean of -.17 for .25 without a mark. At the end of a requested cycle, such a task counts only with changed data or a loss beyond 2%, and the challenger wins no tie.
2. If a `shift` challenger is discarded, the served heads of the changed tasks no longer count as fitted to the sites that the comparison lacked. Over 5% of the subjects give a `sites` mismatch, and their return starts a cycle.
3. A site whose first round of a cycle comes after that cycle's end keeps its revision.

| Option | Why not (none was built) |
|---|---|
| Repeat the comparison until the sites are back | A large federation always lacks some. Each repetition costs privacy budgets a round, and it does not help against a longer outage |
| Count the challenger's new mismatch as a loss of 5% for each task | With 14 tasks, one outage would outweigh a new task's head |
| Record each site's share of the training rounds | It adds a value for each site and task to every plan |

**Cost.** While over 5% of a task's subjects are down, `admin retrain` keeps the served model, until the sites return or `admin exclude-absent` removes them and the command is repeated. Changed data then reaches the predictions only at the cycle's end. A discarded `shift` challenger beside such an absence costs another cycle. No format changes, and no arithmetic of a first cycle.

**What remains.** A cycle with another reason can still win through an outage, because a discard would lose its cause, such as an added code. Its heads are then `stale` until the sites' return has repaired them. If a comparison waits for a quorum, the absences that count are those of its last round.

**Tests.** `tests/learning/test_challenger_outages.py`.
