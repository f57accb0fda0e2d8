# `admin retrain` after a change of labels erased the other tasks

**Found by** an independent test of the operator's tools. One of three tasks got a wider definition, and the request was judged a
`divergence`. The two other heads were cleared, and during an outage they fell from an AUROC of .86 to .62.

**Cause.** A third of the heads being worse than a constant counted as proof of a ruined encoder. New labels fail a head too.

**Fix.** A request resets the encoder only if it is also of the wrong size, or if no head has anything to lose: none scores clearly above
chance, and none is stale without metrics. A failed head still starts again by itself. An upgrade keeps the former rule, because it judges
the manifest of a release that diverged. The case now ends at .861, .835 and .855.

**Cost.** A custom encoder that has diverged is not reset while one head still ranks above chance.

**Test.** `test_a_request_after_a_change_of_labels_keeps_the_other_tasks`. `test_some_heads_that_are_far_worse_than_a_constant_recover_in_the_next_cycle`
expected a reset for 3 of 6 heads on a healthy encoder, which was this bug. It now expects that for 6 of 6, and the same recovery for all.

**Not fixed then.** Release 0.2.0 stored no embedding norm. With noise of 0.36, 0.42 and 0.48 added to its weights, the lowest R² was .67, -.02 and -2.9,
and after the upgrade's cycle .77, .75 and .71, against .775. Too few heads had failed for a reset. A lower count is what erased healthy models above.
[The measured norm](divergence-without-a-stored-norm.md) now decides.
