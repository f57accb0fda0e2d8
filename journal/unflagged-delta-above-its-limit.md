# A faulty delta above its limit was not flagged

**Found by** an independent reading of the guarantees, and by a run of the test of [50 times too large steps](large-steps-without-a-flag.md) without noise.

**How it showed.** Release 0.3.1 flagged every delta above the limit. Now a faulty encoder delta of up to 1.3 times the limit, which is 25 to 60 times a usual one, was clipped and named nobody.
It could overflow a round, and was then committed. No correct site was flagged.

**Cause.** The bound on what training can give was the steps' bound, .12 to .29 of the limit, plus a whole limit for the noise, even at a site that added none.

**Fix.** The bound has the size of the noise that the site has drawn. Where that bound is below the limit, every encoder delta above the limit is flagged, as in 0.3.1.
Without noise, 50 times a usual delta is .94 to 1.53 of the limit, so it can be within the limit of both releases.

**Cost.** None.

**Test.** `test_a_faulty_delta_just_above_its_limit_is_flagged`.

## Open

These results above their limit are scaled down as in 0.3.1, but without a flag:

| Result | Why |
|---|---|
| A training head's delta, for a fault inside the local steps | Valid data can exceed any fixed limit. Release 0.3.1 flagged it, and so [named correct sites](correct-sites-named-as-faulty.md) |
| An encoder delta within the steps' own bound | Valid data can give it. The bound can exceed the limit at a low `clip_factor`, with many steps, and at a site with a privacy budget |

A bound from the heads' own rates and errors was not built: a fault in those raises the bound by the same factor. Never naming a correct site has priority.
`test_a_fault_inside_the_steps_of_the_training_heads_is_flagged` is an expected failure.
