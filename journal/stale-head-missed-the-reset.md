# A head that missed the reset round ruined the new model

**Found by** an independent test of upgrades. A diverged model of 0.3.1 had heads without their quorum. It diverged again in its `divergence` cycle, and ended as `converged` at AUROC .54 to .68.

**Cause.** The reset round clears only heads that have their quorum. The others anchored the new encoder to the diverged outputs, and trained it with their diverged training heads when they returned.

**Fix.** Such a head gets `TaskState.is_diverged`. Its task does not train the encoder, and its first round with a quorum clears it. Clearing it at once was rejected, because a head without its quorum must not change.

**Cost.** Until then the head stays stale and useless, and no stale head has an anchor.

**Test.** `test_a_diverged_model_recovers_although_some_heads_miss_the_reset_round`: R² over .75, against -10¹³ before.
