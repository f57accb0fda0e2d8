# One trainer, task types without PyTorch, and heads with several outputs

**Problem.** Each sum was written twice, for sites with and without a privacy budget, each with its own bound and noise. Two sums had no proven bound. `TaskType` imported PyTorch, so the coordinator
compared type names in 18 files. Every head was one vector.

| Change | Design | Check |
|---|---|---|
| One trainer | A new sum is a `SubjectSum`: terms by row, and a bound. The trainer bounds each subject, and adds the site's share of the noise or puts the sum into the budget's one release of the round | The same model hashes over 20 masked, 5 unmasked and 5 budget rounds |
| Fields by round | The learner names a task's `extra_fields`, so a round sends only what it needs | The same |
| `mtfed.tasks` | One NumPy class for each type. `mtfed.model.losses` has the losses | The same |
| Several outputs | A head is a matrix. A site trains each output like a task of its own, and sends all in the task's one segment | The same over 7 masked and 4 budget rounds, and three classes in `tests/learning/test_several_outputs.py` |

A site with a budget scales a `SubjectSum` down until its noise is the site's share. The coordinator then needs no knowledge of budgets, but such a site counts less.

**What stays apart.** The encoder's delta has two estimators: local steps, and under a budget one clipped gradient. Local steps have no bound per subject, so they cannot be one. The heads' terms are shared, but their sampling and weights are not.

**Rejected.** Giving every tensor of the trainer and the learner an axis of outputs would allow a softmax, and would have rewritten both. Classes against the rest, cumulative stages and hazards by horizon are all binary outputs with derived labels.

**Open.** A head with several outputs has no linear path, finishing rounds or label check, lends to no task, and has the affinity of its first output. Its outputs share one squared error, and each has its own noise, so a subject's
exposure grows with their number. Prediction, evaluation and adaptation assume one output. No task type has several yet.
