# Multiclass, ordinal and time-to-event tasks

**Problem.** Stay classes, stages of kidney injury and censored readmission were refused. Heads could have several outputs, but those shared one state, and had no linear path, finishing, label check or prediction.

**Design.** Each output is a binary problem with the name `task/index`, at the site and in the learner. A `TaskRecord` holds its outputs' records, so P4's check of one record covers them all. A type is then only a split of its labels, a conversion of its outputs and a score.

| Choice | Reason | Not built |
|---|---|---|
| One class against the rest | The bounds, probes, prior and finishing of a binary head apply unchanged | A softmax couples the outputs' curvatures |
| Cumulative outputs for ordered classes, sorted afterwards | Each trains on all rows | Conditional ones are ordered by themselves, but the last has few rows |
| Hazards for times | Censoring removes only a row's later intervals. With exponential times and uniform censoring, the risks are within 2% | Weights from the censoring's distribution let one subject affect the others |
| A site without a row in an interval leaves the task out | Its share of that output's noise would be missing | A sum of noise alone for such an output |
| A label stays one float32, with the sign for censoring | The cache, sampling and erasure stay as they are | A second column |

## Results

PhysioNet 2012 (Silva et al., Computing in Cardiology 39, 2012) at 12 random sites, with 4,000 training stays and only these three tasks. The labels were derived by rule: four classes of stay length; short stay, long stay, death within a year or death in hospital;
and survival with the horizons 7, 30, 90 and 365 days, with 40% of the stays censored at a random time. All figures are measured by `benchmarks.task_types`, with "small".

| Test score | Ordinal | Multiclass | Time to event |
|---|---|---|---|
| Federation, seeds 3 to 5 | .754 to .757 | .775 to .777 | .799 to .802 |
| With the encoder of definition version 3, seeds 1 and 2 | .749, .747 | .774, .770 | .800, .796 |
| Pooled logistic regression of each output | .739 | .771 | .793 |
| Pooled proportional odds or hazards | .736 | | .790 |
| Pooled LightGBM of each output, on the series' summaries | .763 | .781 | .796 |
| Federation with ε = 8 at each site, seed 1, version 3 | .702 | .716 | .727 |

I expected the late intervals to need a prior that ties them to the early ones. The shared encoder was enough, so none was built.
A first calibration error compared each risk with the rows whose outcome is known. That omits censored survivors and keeps all deaths, so the metric now uses the hazards.
