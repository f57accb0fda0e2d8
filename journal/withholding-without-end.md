# A withholding blocked the evidence that would end it

**Found by** independent tests of stress and of training. Two of five correct sites reported an odds ratio of 0.51 against a median of 16, and the head stayed at version 4 through version 109, also after `admin retrain`.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A site compared its table of a poor head with the median of an earlier, good one. Too few votes also relabelled an old median with the new head | A table waits for the reference on its own head. Under a budget, only such tables are averaged for the verdict. A median keeps its head's version. That version also follows the encoder under a stale head, and the challenger of a migration |
| Between a third and a half of the sites remove the quorum, but did not overrule, so no head and no vote followed | They are overruled once in each cycle's training, and at each `admin retrain`. The head that they were judged on gets no median. An overruling in every round would train on inverted labels half of the time. A challenger for a blocked task would repeat that without end, so none follows |
| A site with a budget that withheld all of its tasks released nothing, so its evidence was final | It releases its tables alone, for 5% of a round's cost |
| A site kept its verdict when the task had fewer than three sites, and so no check | The verdict ends with the check |

A withheld site scores each new head, and its own table can end the verdict without any vote.

The first fix alone would let a restart between two votes end a true withholding, because the reference's head is gone by then. The assignment now says whether the site has registered the task as withheld, and a site without a budget continues from there.

**Cost.** Labels that are inverted while the head trains, and that their prevalence does not reveal, are found at the next vote. Sites that truly block a task enter two more rounds of each cycle. The plan and the learner's state have new fields with defaults.

**Tests.** `tests/site/test_label_checker.py` has the poor head, and `tests/learning/test_false_label_alarms.py` the quorum and the budget. They failed before. The tests of a restart and of a newer head passed before, and guard against the first fix's side effects.
