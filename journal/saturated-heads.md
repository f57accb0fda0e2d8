# A binary head stayed worse than a constant after a high learning rate

**Found by** an independent test of the fix of [diverging steps](diverging-encoder-step.md). After a cycle at 25 times `training.learning_rate` on PhysioNet 2012, `creatinine_rise` was worse than a constant,
and `admin retrain` seldom repaired it. It takes sites with thousands of subjects, and showed only with the high rate in a head's first rounds.

**Cause.** There were two.

1. A site fits the training head to its local encoder. The trust region cuts the encoder's delta, but the training head keeps all of its own. Its bias drifted to -18, and at 100 times the rate to -180. Only positives
   have an error there, so the next cycle inflated the encoder. A failed head also restarts from that training head.
2. Each row's curvature has a share of the mean curvature, which far overstates that of a saturated output. Newton's method removed only a few percent of an overconfident head in a round.

**Fix.** Both parts are in `aggregation/saturation.py`, and use only the existing sums.

- A training head's mean output stays within 3 of the range from 0 to its head's. Within 3 of the head's alone, a diverged regression head ruined its training head.
- The head times its gradient is the slope `G` of the mean loss along the head's scale. The curvature along that scale is at most 0.44, so the factor `0.44 / (0.44 + G)` cannot overshoot. It replaces the step
  if `G` less three times its noise exceeds 0.05, and it shrinks the head more.

Cells are the skill of `creatinine_rise` ×1,000, after the faulty cycle and after `admin retrain`. Each is one run. An undisturbed run has 190.

| Variant | 2 sites, 25 times | 4 sites, 100 times | The same, another seed |
|---|---|---|---|
| Before | -14, 84 | -1,029, -41,059 | -1,527, -40,313 |
| Only the limit of the drift | -23, 164 | -261, 148 | -1,947, -70 |
| Only the scaling. The embeddings' norm ends at 21, and mortality at 184, not 266 | | | 108, 140 |
| Both | 116, 158 | 114, 151 | 133, 164 |
| Both, from the first row's damaged model | 175 | 146 | 146 |
| **Both, with the final limit** | 146, 185 | 122, 150 | 132, 171 |

The other rows had a limit of 2 around the head's output. It is 3 because the noise of 180 sites with 10 stays each reaches 2.8.

**Cost.** In the nine runs of the experiment `natural` and two of the three of `speed`, neither part ever applied. On `default`, one head was scaled once, in round 5. The mean score ends at .8129 for .8130, and no task is
over .003 lower at any version.

**Tests.** `test_binary_heads_recover_from_a_first_cycle_at_a_high_local_rate` and `test_saturated_binary_heads_recover_without_validation_subjects`.
