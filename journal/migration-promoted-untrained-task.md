# A migration promoted an encoder that had missed a task

**Found by** an independent test of the core, with site processes.

**How it showed.** The two sites of a task, whose label is a product of two codes, were down in the first three rounds of a deferred migration's challenger. The served R² then fell from .894 to .222, `converged`, and no cycle followed. After six such rounds the head was `no_evidence` until a `return` cycle.

**Cause.** A migration's challenger is not compared. Its promotion required only that each head had caught up with the encoder. A head does that in a few rounds, but the encoder learns a task's features in the first rounds, which have the highest rates.

**Fix.** The cycle is repeated if it trained on under 80% of a task's labels that the comparison's round has, weighted by the rounds' rates, or if the encoder is incomplete. That is the fraction which already makes an encoder incomplete. Sites that are too slow to train do not count.
After three repetitions the challenger is promoted as before, so that a site which often fails cannot block a migration.

**Cost.** Up to three more cycles, in which the former model stays served. No format changes.

**Test.** `test_a_migration_repeats_a_cycle_whose_first_rounds_lacked_a_task`.
