# Training diverged at small sites, and ended as `converged`

**Found by** an independent test of the model's answers. Six regression tasks at 20 sites of 200 subjects ended at R² -14 to -313 on PhysioNet 2012, against .59 to .91 at 2
sites. Two other tests found that a cycle at 25 times the learning rate did lasting damage.

**Cause.** There were three.

1. A small site takes short local steps and multiplies its delta, so the delta is proportional to the gradient, whatever the curvature. The coordinator's step then overshoots
   in the sharp directions, and each overshoot causes a longer one. The first step was 1.4 times the weights' norm, and the embeddings grew from 2 to 278.
2. A head could not follow. Its step had a norm of at most 1, and a clipped gradient over an unclipped curvature removed only the part of an error that was within the bound.
   The training heads had long recovered while the heads were still at R² -300.
3. The embeddings' norm was clipped together with the curvatures. Very long embeddings were therefore measured as short, and the estimate fell fourfold in each round.

**Fix.** The mean delta is limited to a trust radius, before the momentum. The radius grows by 1.3 while consecutive deltas are unrelated, and shrinks when they oppose each other.
`aggregation.learning_rate` now multiplies the delta before that limit. A subject's curvatures get the clipping factor of its gradient, the norm has its own part of the bound, and
the part of a head's step that shrinks the head has no limit.

Cells are the lowest skill of any task in versions 2 to 6, and the mean score at the end. Skill is 1 minus the loss over a constant's. Each is one run on the tuning seed.

| Variant | Generated, 20 sites | PhysioNet 2012, 20 sites | 120 natural sites, round 12 | `hospital`, 24 sites: mean at rounds 6 and 12 |
|---|---|---|---|---|
| Before | -5,284; -314 | -1,763; -78 | | |
| The heads' fixes alone | -618; .785 | -598; .734 | -.52; .745 | .797, .803 |
| A fixed limit of .05 on each tensor's delta | .57; .799 | .51; .755 | -.02; .745 | .785, .798 |
| The same at .03 | .75; .799 | .49; .749 | -.02; .738 | .764, .794 |
| A fixed limit of .3 on each tensor's final step | .18; .795 | .20; .757 | | |
| A fixed limit of .05 on the median tensor | .67; .799 | .45; .756 | -.04; .750 | .797, .803 |
| **An adaptive limit on the median tensor** | .77; .798 | .54; .757 | -.03; .745 | .797, .803 |

A limit on each tensor slowed the sparse input layer, whose delta is five times the others' in any round. A fixed limit leaves an oscillation of its own size. A radius that ignored the
rate cost .015 of AUROC in a small federation, where the growing noise took it up, so it is divided by the root of the rate.

After 8 rounds at 25 or 100 times the local rate, `admin retrain` now ends within .005 of an undisturbed run in five of six cases, and .02 below it in one.

**A model that has diverged.** With the fixes above, the 0.3.1 federation on PhysioNet went from R² -78 to .72 in the cycle after the upgrade. Those that a high rate had ruined did not recover:
their weights were 10 to 50 times too large for any bounded step, and their heads 10⁷ times. So an upgrade or `admin retrain` now starts a `divergence` cycle if a third of the heads validate far worse
than a constant. It scales the encoder back to its initial size, clears the heads and trains at the full rate. Four such federations ended at .747, .753, .754 and .807, where new ones reach .76 and .81.

The first rule needed most heads, and a test of the fix found that divergence often ruins only the regression heads. Any cycle now also starts a single head that is worse than a constant again from its training head.

The size of the weights was rejected as the evidence, because a tensor without decay grows over many cycles, and a healthy model would then be erased. Tasks without metrics then kept a ruined model, as a further test found. So the upgrade alone also
restarts a built-in encoder whose stored embedding norm is outside 0.1 to 40: healthy ones measured 0.9 to 15, and diverged ones over 60 or below 0.01. A custom encoder needs metrics, and a federation with
`initial_weights` is never restarted.

**Gain and cost.** The optimizer state doubles. These runs compare 974f262 with 3ce46de, which also has the fixes of the sample, the bound and the masks. No fix was tuned on their seeds or their synthetic
cohorts; the natural sites' test set is the one used in tuning.

| Cohort | Before | After |
|---|---|---|
| 240 sites, `default`, `hospital` and `hospital-holdout`: rounds to target | 10, 12, 19 | 9, 8, 21 |
| The same: mean minus pooled, at the end | -.004, +.001, -.002 | -.003, +.004, .000 |
| 12 natural sites: mean score of three seeds | .735, .732, .736 | .742, .732, .736 |
| 120 natural sites | .756, .751, .752 | .752, .751, .750 |
| The same: largest fall of a task from its best earlier version | .144 | .100 |
| 180 sites of 10 stays | .576, .556, .561 | .567, .563, .568 |

A custom MLP with LayerNorm overfits more, now that no oscillation slows it. On PhysioNet 2012 at 12 sites, this fix took its mean AUROC from .811 to .800 in one run. With the release's later
changes to the features of that data set, it has .782, and a small transformer .805 for .810. With six regression tasks at 20 sites, the whole release took the two from .708 to .690 and from .732 to .724.

**Not fixed.** At those 180 sites, the hours until a stay ends have R² -.07 (before: -.05), and a mean that is 19% low. Replaying that head on two runs' embeddings gave -.044 on average. It was -.052
without noise, -.036 with a third of the clipping's target, -.042 with a prior 39 times as narrow, -.025 with both, and -.067 with ten times the damping. None beats a constant: its outputs explain 1 to 2% of the variance, so
the encoder has memorized the few long stays. `test_pooled_fixed_point.py` has the biased mean as an expected failure.

**[Fixed later](saturated-heads.md).** After a cycle at 25 times the local rate on PhysioNet 2012, `creatinine_rise` was worse than a constant with 5 of 12 seeds, and `admin retrain` repaired one. At 0.4.0 it was so with 4 of 5, and two were repaired, one by a `divergence` cycle.
From the same damaged state, turning off the limit of weak tasks, the bias's damping and the wider lending changed nothing. Its training head is ruined too.

**Tests.** `tests/learning/test_stability.py`.
