# Noise in the embeddings' norm replaced a head by its training head

**Found** while tracing a weak task with 200 stays of PhysioNet 2019. Its skill fell from -.005 to -.188 in one round, and it ended `converged` at -.07.

**Cause.** The sum of the embeddings' norms has the noise of about 50 subjects, and most of it went into the state. With 120 subjects the norm jumped between 1.1 and 2.3. A measurement of twice the assumed norm
stops the heads' steps, and then a head [follows its training head](upgrade-lowered-a-score.md). That rule is for an upgrade from 0.2.0. Here the training head had memorized its subjects, and was ten times as long.

**Fix.** The norm is a posterior mean, which weighs each measurement by its noise. Only a head that has never taken a step follows its training head.

**Cost.** With about 100 subjects, the norm follows a real change over four rounds. With thousands it still follows at once.

**Test.** `test_the_noise_in_the_embedding_norm_does_not_replace_a_head_by_its_training_head`.
