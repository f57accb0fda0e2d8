# Evaluating a version across the alliance

## Problem

A committee needs the AUROC, the calibration and the PPV at a threshold, on subjects that no round has seen. Validation reports
have only a loss, and on the subjects that stop the training.

## Options

| Option | Decision |
|---|---|
| Each site sends its metrics | No. A mean of AUROCs is not the pooled AUROC, a small site has none, and the coordinator would see each site's |
| A second protocol, or a round of its own kind | No. It would repeat the sealing, the key holders, the failover and the audit |
| One more field in each task's segment of an ordinary round | Chosen. It adds 12 kB per output to one update. The request is a number in the settings record, and the manifest that handles it has the result |

## The counts

Histograms of the predictions by class give every curve. They have 64 bins at round probabilities, so each edge is a threshold.

- **Many rows per subject.** Weighing each subject 1 bounds its effect, but gives metrics of subjects, not of rows. Capping the rows
  has the same bias. A subject with up to 2^k rows is therefore counted in stratum k with the weight 2^-k, and the coordinator multiplies
  back. Noise doubles with each stratum, so those without subjects are dropped. An hourly task pays for that: .053 against .025.
- **Cumulative counts.** Every metric reads cumulative sums, whose noise would be up to 8 times that of a bin. A site multiplies by
  the square root of the summation matrix first, which makes it 2.4 times (calculated).

## The noise

Three parts have the variance 2 each. One is constant for a site and a task, one is keyed by the counts, and one is new in each round.

| Repetition | What remains | Standard deviation, of 2.45 |
|---|---|---|
| The same version, any number of times | The constant and the keyed part | 2.0 |
| Many similar versions | The constant part | 1.41 |
| Two sums, of which one lacks a site | The others' new parts | About 2.0 |

These are calculated. A test on real processes measures the correlation of 2/3 between repeats. A site's share depends on the number
of sites. Scaling the same numbers would let two sums be solved for the counts, and new numbers could be averaged, so each part is a random
walk in the share.

## Intervals

A parametric bootstrap repeats the noise and the sampling of subjects. Measured with `benchmarks/evaluation_coverage.py`: PhysioNet 2019, a
"small" model of 22 rounds, the noise of 12 sites, 100 trials of 1,400 to 2,400 subjects.

| Figure | Coverage of the exact pooled value |
|---|---|
| AUROC, AUPRC | .983, .979 |
| Sensitivity, PPV, calibration points | .978, .993, .985 |
| Prevalence | .998 |
| R², MAE | .970, .960 |

On PhysioNet 2012, which no choice was based on (3,500 subjects, 60 trials), every binary figure has a coverage of .990 or more with the noise
of 12 sites, and of .978 or more with that of 240. The AUROC's RMS error is .005 to .014, and .011 to .030.

The coverage exceeds .95 because the interval also allows for sampling. The RMS error of R² is .16, so a regression needs far more subjects than these.
A ratio of predicted to observed events covered only .78 on the hourly task, and was removed.
