# The synthetic cohort

**Problem.** Every quality figure rests on a generator that we wrote ourselves. If it changes while the
algorithm is tuned, or the algorithm fits its quirks, the figures mean nothing. In the prototype the rare
task's gain was 0.042 on one generator and 0.009 and 0.029 on two others.

**Decision.** Four structurally different variants, **frozen at commit `cf49537`**, before any tuning.
`holdout` stays out of tuning; it was looked at once, in the check below. The first parameters tried were
kept. `test_cohorts_are_frozen` compares totals with those that the frozen commit gives. NumPy does not
promise the same random streams across its versions, and that test would show such a change.

## Design

A subject has 14 latent levels and 6 latent trends. A trend shows only in the time order of measurements.
A task's risk score mixes 6 shared factors with one of its own. The factors are whitened, so the true
correlation of two tasks is the dot product of their loadings. These options were weighed on paper:

| Option | Verdict |
|---|---|
| Draw feature arrays directly | Fastest, but it would bypass the MEDS reader and the extraction |
| Linear risk scores | A linear head on the raw features would do, and the shared encoder would not matter |
| A nonlinear term of its own for every task | Too little data to learn it in most tasks, so it would only add noise |
| **Nonlinear terms in the shared factors, and in the rare and unrelated tasks' own factors** | Small tasks gain from the encoder, and the rare task needs a feature that no common task maintains |
| Label every subject for every task of its site | With 24 sites the nine small tasks would hold far more than 10% of the labels |
| **A label budget for each small task** | The common tasks hold 90.5% or more in 16 site counts from 2 to 1,000 (up to 60 draws each) |

The seed also draws the structure (loadings, directions, sites), so another seed is another problem of the
same kind, and comparisons must be paired by seed.

## The check before freezing

240 sites, seed 0, one run, nothing tuned. Pooled: a 448-160-96 MLP with task weights `N^0.5`, 2,500 steps of
256. Linear: the same without hidden layers. Local: the MLP on the task's median and largest site alone.
Cells are test AUROC: pooled / linear / median site / largest site.

| Variant | `mortality` | `pulmonary_embolism` (rare) | `septic_shock` (scarce) |
|---|---|---|---|
| default | .882 / .838 / .725 / .836 | .810 / .753 / .698 / .779 | .811 / .722 / .581 / .767 |
| nonlinear | .856 / .755 / .594 / .761 | .764 / .687 / .650 / .675 | .748 / .614 / .638 / .656 |
| sparse | .857 / .822 / .604 / .795 | .785 / .767 / .718 / .755 | .777 / .696 / .703 / .681 |
| holdout | .876 / .791 / .542 / .757 | .793 / .710 / .575 / .701 | .783 / .685 / .664 / .711 |

Pooled training beat the median site by at least 0.06 and the largest site by at least 0.03 on all 14 tasks
of all four variants.

## Test set size

Simulated with 30,000 rows, 17% positives and AUROC 0.83: one AUROC has a standard error of 0.0028. The
difference of two models whose scores correlate at 0.95 has 0.0011. So 0.003 is resolved between paired
models, but not as an absolute value.

Generating 240 sites took 5.7 s on 14 lightly loaded cores, and 20 CPU-seconds under heavy load.

## The structure of each variant

| Variant | Structure |
|---|---|
| `default` | Gaussian latents, linear trends, product interactions; sicker subjects are measured more often |
| `nonlinear` | Clustered subjects, saturating measurements, threshold interactions that carry 45% of the shared signal |
| `sparse` | Four-year histories, fewer measurements, labs that a site lacks, outliers, label noise, Pareto site sizes |
| `holdout` | Heavy-tailed latents, step changes, a random network as the nonlinearity, stronger site shift. Reserved for evaluation: don't tune on it |
| `hospital` | The `default` measurements, plus 200 diagnosis codes whose effects add up |
| `hospital-holdout` | 210 diagnosis codes that cluster, repeat and are sometimes unrecorded, of which only a subject's strongest affects each factor. Clustered subjects, label noise, Pareto site sizes and stay lengths. Reserved for evaluation |
