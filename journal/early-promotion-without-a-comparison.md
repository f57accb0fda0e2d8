# An early promotion served a head of one round

**Found** by an independent test of the coordinator. A task's sites were down from a challenger's start, and returned for the round of an early comparison. Another task's gain promoted the
challenger, and the first task's AUROC fell from .854 to .784, as `fresh`.

**Cause.** Only a task that already had a head in the challenger was compared, and the promotion required only a step of each head.

**Fix.** It also requires a gain for each served head, and that no head lags behind the encoder.
`tests/learning/test_head_marks.py::test_an_early_promotion_replaces_no_head_by_one_that_has_just_returned` shows it.
