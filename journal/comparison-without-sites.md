# A comparison ignored the absent sites

**Found by** an independent test of the core, with site processes, after the [challenger cycles](challenger-cycles.md).

**How it showed.**

1. One of four sites, with a high prevalence, was down during `admin retrain`. The others measured a gain of 11%, so the challenger was promoted early. The mean risk fell from .274 to .139 for a true .273, without a mark until the cycle's end.
2. A site with 19% of the subjects corrected its labels, trained the `shift` challenger, and was down in the comparison. The others measured a loss, so the challenger was discarded. The mean risk stayed at .132 for .229, `converged`, and no cycle followed.
3. By reading: a site that revised its data while it was down during a whole discarded cycle never reported that.

**Causes.** A gain describes the sites that deliver, and was taken for that of all sites. And a site replaces its baseline in its first round of a cycle, whether or not a served model will have trained on its data.

**Fix.**

1. A task has an outage if a comparison and the round before it both lack sites of the served head with over 5% of the subjects. Two rounds are required so that absences which change in every round do not count. There is then no early promotion, because an unfinished head has no `sites` mismatch. A first version allowed it for a changed task, and served a mean of -.17 for .25 without a mark.
2. If a `shift` challenger is discarded, the served heads of the changed tasks no longer count as fitted to the sites that the comparison lacked. Over 5% of the subjects give a `sites` mismatch, and their return starts a cycle.
3. A site whose first round of a cycle comes after that cycle's end keeps its revision. A retest found that such a site then started a `shift` cycle at each return, without a backoff. After a failed `shift` cycle, the task's next one now has the backoff of other attempts. That also delays another site's revision of the same task.

| Option | Why not (none was built) |
|---|---|
| Repeat the comparison until the sites are back | A large federation always lacks some. Each repetition costs privacy budgets a round, and it does not help against a longer outage |
| Count the challenger's new mismatch as a loss of 5% for each task | With 14 tasks, one outage would outweigh a new task's head |
| Record each site's share of the training rounds | It adds a value for each site and task to every plan |

**A part that was undone.** Commit 1b79e4b8 also ignored the gain of an unchanged task with an outage at the end of a requested cycle. An independent retest corrected a site's labels just before `admin retrain`, while another site was down. No round had reported the revision, so a gain of 13% was ignored, and the mean risk stayed at .134 for .287, `converged`. A request can replace any other cause of a cycle, so its data is not known to be unchanged.

**Cost.** While over 5% of a task's subjects are down, changed data reaches the predictions only at the cycle's end. A discarded `shift` challenger beside such an absence costs another cycle. No format changes, and no arithmetic of a first cycle.

**What remains.** At a cycle's end, a challenger can still win through an outage. Its heads are then `stale` until the sites' return has repaired them. And the second case remains if another reason, such as a request, starts the cycle before the revision is reported. Marking the heads after any discard would cost a federation with constant absences a further cycle each time, and was not tried. It also remains if the comparison waits for another task's quorum, because the gain is of its first round and the absences of its last. Removing the sites in the round that measures the gain was not tried. All three are expected failures.

**Tests.** `tests/learning/test_challenger_outages.py`.
