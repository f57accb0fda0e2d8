# The quality of 0.5.0, on one commit

**Problem.** [Quality](../docs/quality.md) quoted six commits, most of them from before the finishing rounds. Nobody had rerun the condition that no task of `natural` loses .01 against 0.4.3, or compared the 8-bit kernel with float32 on real data.

**Method.** All figures are measured at 3b21d3ca unless marked, with "small", default settings, masks, noise and a tenth of the sites absent. No tuning used the seeds: 31 to 33 on real data, and cohorts 411 to 413.
The pooled baselines were computed at b20ce847, and equal the earlier ones where the seed is the same. They use none of the federation's learning.

## Against 0.4.3

Both releases ran one cycle with the same three seeds. A cell is 0.5.0 minus 0.4.3, in thousandths of AUROC or R², with the test set's paired standard error.

| Sites | `aki_after_24h` | `peak_creatinine` | `record_over_48h` | `sepsis_after_24h` | `sepsis_hourly` | `sepsis_next_12h` | Mean |
|---|---|---|---|---|---|---|---|
| 12 | +5 ± 4 | +13 ± 4 | +17 ± 9 | +29 ± 9 | +32 ± 7 | -2 ± 22 | +16 |
| 120 | +10 ± 4 | +17 ± 5 | +17 ± 5 | +22 ± 8 | +20 ± 4 | +1 ± 15 | +15 |
| 180 | +10 | +27 | +34 | -6 | -53 | -63 | -8 |

On PhysioNet 2012 the four tasks gain 6 to 18, and 11 on average. **The condition holds at 12 and 120 sites.** A cycle ends at version 20 and 25 there, against 15 and 20, and takes two to three times the CPU time.

**At 180 sites of ten stays, the sepsis tasks lose.** Five of their nine heads end `no_evidence`. The two other hourly heads score .677 and .674, like the .670 of 0.4.3, and the two others of `sepsis_after_24h` .653 and .616, against .596.
So the loss is the decision to predict the mean, from sums with the noise of 180 sites. It was not fixed. The hours until a stay ends rise from R² -.13 to -.06, which is still below a constant. With that task, the mean gains 3.

## Boosting needs three seeds too

The baseline had one seed, which was its worst of three at 12 and 120 sites. `record_over_48h` at 12 sites ranges from .625 to .638, and `sepsis_next_12h` at 120 from .722 to .746.
Against that seed the mean gaps are -7, -14 and -8, and against all three -10, -16 and -8. The one lead over boosting at 120 sites, in `sepsis_next_12h`, was that seed. `benchmarks.quality boosting` now averages both sides.

## 8 bits against float32

One cycle of "40m" at b20ce847 and seed 31, with the AVX-512 VNNI kernel and with the float32 path. In one process, both draw the same rows and noise. The AVX2 kernel was not compared.

| 12 sites | Mean score: 8 bits; float32 | A task's difference | CPU seconds |
|---|---|---|---|
| PhysioNet 2012 | .8095; .8095 | At most .0001 | 259; 1,341 |
| PhysioNet 2019 | .7474; .7473 | -.008 in `sepsis_next_12h` to +.007 in `sepsis_hourly` | 688; 3,867 |

The kernel loses nothing on average, in one pair each. "small" has .810 and .754 on these cohorts, so "40m" gained nothing there.

## Rounds to target

"small" at 240 sites needs 10 to 17 rounds on `default` and `hospital`, and 32 or more on `hospital-holdout`. Cohort seed 7 had needed 9, 9 and 18 at b8d1caa. The cohorts differ, and 0.4.3 was not run on the new ones, so this does not show a regression or exclude one.
`hospital` 412 first reaches the target in round 13, and leaves it again. Two seeds of each cohort were run, not three.

## Task types

The script that had derived the [earlier labels](several-outputs.md#results) from PhysioNet 2012 was not kept, so they were derived again, with new baselines. Stays or survival times of under 2 days are left out, and all predictions are at hour 48.

| Task | Rule |
|---|---|
| Stay class | Up to 5, 10 or 20 days, or longer |
| Outcome | Death in hospital; else death within 365 days; else a stay of over 14 days; else a short stay |
| Survival | Horizons of 7, 30, 90 and 365 days. 40% of the stays are censored at a uniform time within 365 days |

## Figures that left the manual

They were not measured again.

| Figure | Commit |
|---|---|
| On `default` at 24 sites, "40m" with site processes scored .800 and was at target from round 8. With its large matrices frozen it scored .764 | bb9d196 |
| A custom residual MLP of 40M parameters scored .779 there, and .781 at its best. Its largest fall of a task was .014 | bb9d196 |
| With site processes, "small" took 10 rounds to target on `hospital` | bb9d196 |
| Declared relations gained .028 ± .007 over a shuffled affinity, at round 20 | bb9d196 |
| The small transformer's largest fall of a task was .003, and .015 on 12 natural sites | 974f262 |
| [Replayed heads](lending-measured-with-paired-noise.md) gained .011 ± .003 from a related task, and lost .001 ± .001 with an unrelated one | 959bb94 |
| At 120 sites, without the class minimum and the noise, adapting to a site changed AUROC by under .001, and lowered R² by .003 | a92b0da |
| Noise, clipping and absences cost at most .002 on PhysioNet | [Residual path](residual-path.md) |
| The noise moves the mean prediction of a long-tailed label by about 8% with 500 subjects, and a head with 30 positives by up to .05 of AUROC | In the manual at b20ce847; see [low-mean-risk](low-mean-risk.md) |
