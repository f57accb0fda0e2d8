# A faulty delta above its limit was not flagged

**Found by** an independent reading of the guarantees, and by a run of the test of [50 times too large steps](large-steps-without-a-flag.md) without noise.

**How it showed.** Release 0.3.1 flagged every delta above the limit. Now a faulty encoder delta of up to 1.3 times the limit, which is 25 to 60 times a usual one, was clipped and named nobody.
It could overflow a round, and was then committed. No correct site was flagged.

**Cause.** The bound on what training can give was the steps' bound, .12 to .29 of the limit, plus a whole limit for the noise, even at a site that added none.

**Fix.** The bound has the size of the noise that the site has drawn. Where that bound is below the limit, every encoder delta above the limit is flagged, as in 0.3.1.
Without noise, 50 times a usual delta is .94 to 1.53 of the limit, so it can be within the limit of both releases.

**Cost.** None.

**Test.** `test_a_faulty_delta_just_above_its_limit_is_flagged`.

## The training heads

A fault inside a training head's steps was clipped without a flag at any size. Valid data can exceed any fixed limit, so release 0.3.1, which flagged it, [named correct sites](correct-sites-named-as-faulty.md).

**Fix.** The site bounds the steps by the triangle inequality, from each batch's errors and embeddings and from the plan's rate, and flags a delta above that bound. No correct site can exceed it.
At six sites, a rate that is 100 to 1,000 times too high is flagged, 30 times is only clipped, and up to 20 times is within the limit.
With six site processes, one of them patched to 300 times the rate, only that site was flagged, in all 6 rounds, and the alert named it.

**Test.** `test_a_fault_inside_the_steps_of_the_training_heads_is_flagged`.

## Open

A delta above its limit but within its steps' bound is clipped without a flag. Its size does not tell it from a correct delta whose rows' gradients all agree, and never naming a correct site has priority.
It is a [limit](limits-of-faults-and-copies.md).
