# Under a privacy budget, risks were predicted too low

**Found** from a tester's lead: with ε = 8 at all sites, a model predicted half of the true risk. On PhysioNet 2019, `sepsis_hourly` had .47 to .58 of it, and on PhysioNet 2012, mortality .63 to .74.

**Cause.** Three kinds of clipping removed more from positives than from negatives.

1. One drawn row stood for a whole stay, so a positive hour was several times the bound.
2. All tasks share one bound, which a subject with several positive labels exceeds.
3. A site passed on its clipped sum only if that was significant by itself, so small sites never widened a task's unit.

**Fix.** The release has the same norm per subject, so ε is unchanged.

1. The heads use up to 8 evenly spaced rows of a subject. The encoder still uses one.
2. The release also has what the shared bound omits of each bias's gradient and of the subject count. The site adds it back (`model/training/joint_bound.py`).
3. An insignificant clipped sum is scaled down to the site's share of the noise, and no longer dropped.

Cells are before and after, at round 10. Skill is 1 minus the loss over a constant's, ×1,000. Seed 0 showed the bug; these seeds also chose among the variants below. The runs on PhysioNet 2012, whose tasks have no
unit to widen, lack the third part.

| Cohort | Runs | Mean score | Mean skill | Lowest predicted over observed, averaged |
|---|---|---|---|---|
| 12 natural sites, ε = 8 | 3 | .667, .672 | 138, 151 | .51, .86 |
| The same, ε = 1 | 1 | .540, .567 | 66, 65 | .45, .59 |
| PhysioNet 2012 at 12 sites, ε = 8 | 3 | .725, .730 | 37, 46 | .68, .88 |
| The same, ε = 2 | 4 | .688, .688 | 2, 13 | .65, .82 |
| The same, ε = 1 | 1 | .659, .605 | 2, 4 | .74, .85 |
| `hospital` at 24 sites, ε = 8 | 1 | .656, .651 | 78, 86 | .33, .68 |
| The same, ε = 3 | 3 | .612, .621 | 45, 51 | .36, .60 |
| The same, ε = 1 | 1 | .542, .555 | -53, -7 | .49, .70 |

With a stay's outcome at every hour and 12 generated sites of 150 stays, the third part alone takes predicted over observed from .63 to .91, over six seeds. With a budget at three of six generated sites, the mean skill changes by .001.

**Cost.** A site with a budget embeds up to 8 more rows per subject and task, without a backward pass. Where the noise dominates, the correction adds some: at 40 generated sites of 60 subjects and ε = 3, regressions fall from
R² .73 to .69. That was .63 while the omitted count had no margin for its noise and the mean embedding only a floor, and .65 with a shrunk mean alone.

**What remained,** until [a later fix](low-mean-risk.md). At ε = 50, `death_within_1y` still has .75 of its risk, against .96 without a budget. The encoder's gradient is clipped too, and the budget ends while the heads still lag it. A limit of 1.5 on its errors, in place of 0.7, gave .89 there.
It shortens every smaller gradient, and lowered the skill in two of three runs at ε = 8, so it was not kept.

**Tests.** The three tests of calibration with a budget in `tests/learning/test_pooled_fixed_point.py`, and `tests/model/test_joint_bound.py`.

## Open: small sites with an hourly outcome

An independent reading found that the test of 12 sites with 150 stays bounded only the mean of six draws. Over 18 draws at ε = 8, predicted over observed is .85, with a deviation of .08, so it is a bias.
It is no lack of rounds: on four draws it stays between .85 and .88 from round 4 to 10. At ε = 50 it is .95, after 10 rounds and after 30. So most of it comes with the noise. The cause was not found, and no fix was tried.
`test_a_stays_outcome_at_every_hour_has_no_bias_at_small_sites_with_a_privacy_budget` is an expected failure.
