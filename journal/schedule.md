# A schedule for a federation that runs for months

**Replaced** by [training-round](training-round.md), and then by [training-cycles](training-cycles.md): training now ends.

**Problem.** Every recipe that learned fast then got worse. With whitening in every round, the nonlinear cohort
peaked at 0.768 near round 40 and fell to 0.761 by round 120, common tasks included. PhysioNet mortality fell
from 0.860 to 0.821 by round 200. Nobody stops a federation at its peak, and a cosine schedule needs a known end.
So the *fixed point* has to be good.

Figures are mean test scores from one run each on seed 0, with the encoder and rates of that moment. Compare only
within a table.

## What overfits (nonlinear cohort, 60 sites)

| Option | Round 40 | Round 120 |
|---|---|---|
| Always whitened; rate and decay both fall as 1/√round | 0.768 | 0.761 |
| Lower decay | 0.766 | 0.754 |
| Lower decay, rate falls as 1/round | 0.766 | 0.758 |
| Lower decay, dropout 0.1 | 0.769 | 0.769 |
| Lower decay, heads decay too | 0.767 | 0.763 |

| Option, with dropout 0.05 | Round 40 | Round 140 | Worst fall from a peak |
|---|---|---|---|
| Always whitened, constant decay | 0.767 | 0.773 | 0.010 |
| The same, stronger decay | 0.766 | 0.770 | 0.021 |
| Whitening fades after round 25 | 0.767 | 0.777 | 0.010 |
| The same, heads decay at 0.5 | 0.768 | 0.777 | 0.012 |
| The same, the heads' rate falls too | 0.767 | 0.778 | 0.005 |
| The same as two rows up, exponent rising from 0.5 to 1 | 0.770 | 0.779 | 0.010 |

- A faster fall of the rate only delays the same fixed point.
- Whitening amplifies exactly the directions that decay should suppress. Decay strong enough to cancel that
  underfits the regression tasks. Fading it out leaves plain L2-regularized descent. The losing design is `6fdd31f`.
- A low task exponent makes a small task's label count up to 16 times a common one's. That is speed at first (+0.003 at
  round 20) and memorization later, so the exponent rises from 0.6 toward 0.85.
- A falling rate for the heads reduces jitter, but would slow a task that is added later, and cost PhysioNet
  0.009. It was dropped.

## Decay needs no exit (PhysioNet, 24 sites, round 200)

The model's output is a product of the filter, the matrices and the head. If one factor does not decay, it grows as
the others shrink, and the penalty disappears.

| Head decay, relative to the encoder's | Decay 0.04 | Decay 0.08 |
|---|---|---|
| 0 | 0.762 | 0.770 |
| 0.5 | 0.775 | 0.796 |
| 1.5 | 0.790 | 0.802 |

On the synthetic cohorts a ratio of 1 or more underfits the rare task (0.776 against 0.797 at 24 sites), so it is 0.3.
In a 3-site run the norm of the unquantized filter tripled in 80 rounds, so it now decays at that ratio too. By itself
that changed no score within 50 rounds at 240 sites.

## One default for 20,000 and 400,000 labels

PhysioNet needs about ten times the penalty of the 240-site cohort. The label total is already in the plan, so the
rate, the decay, the dropout and the length of whitening follow its root.

| PhysioNet, round 400 | Mean | Worst fall from a peak |
|---|---|---|
| Decay ∝ N^-0.25, no dropout | 0.780 | 0.042 |
| The same, dropout 0.25 | 0.799 | 0.013 |
| Decay ∝ N^-0.5, dropout 0.18 | 0.805 | 0.005 |
| The same, 1.75 times the decay | 0.802 | 0.003 |

The exponents are fitted to three cohort sizes, not derived. When the local rate rose (`server-optimizer.md`), the decay's
became -0.625, which keeps PhysioNet's ratio of decay to rate. Steering the decay by the sites' validation metrics would
need no fit, but sites may turn those off, and the rare task's are mostly suppressed.

## What did not get solved

Tasks want different penalties. On the 24-site cohort `peak_lactate` falls by 0.02 to 0.04 in R² as the penalty rises. On the
sparse cohort, whose labels are noisy, the rare task falls by 0.02 to 0.04 when it is lower. The default lies between the two.

No tuning run went past round 400, and the final decay rule was extrapolated from them. The 1,000-round runs on new seeds showed
that it rises too far: the worst task fell by 0.012 at 240 sites and by 0.060 at 24. A higher floor for the rate
explains only part of it (`default24-1`, one run each):

| `minimum_rate_fraction` | Mean at round 100 | Mean at round 1,000 | Worst fall | Tasks that fall over 0.005 |
|---|---|---|---|---|
| 0.1 | 0.802 | 0.793 | 0.060 | 11 |
| 0.35 | 0.802 | 0.796 | 0.037 | 10 |
| 0.6 | 0.800 | 0.796 | 0.038 | 10 |

The default stays at 0.1: the higher floors were not run at 240 sites, and a pretrained encoder's rates would need a floor of their own.

## Initial weights

Decay toward zero would erase a pretrained encoder within about 100 rounds. Decay toward version 0 would need that
version in memory at every aggregation. Such a federation starts at the schedule's floor instead, with a hundredth of the decay.
