# Validation metrics from sites that have one positive, or none

**Partly replaced** by [secure-aggregation](secure-aggregation.md): the coordinator reads only the reports' sum, so it neither imputes an absent site nor bounds a faulty one's report. The sums and their noise remain.

## Problem

Release 0.1.0 had each site compute its own AUROC, and suppress it under 11 positives. PhysioNet 2019 in 120 sites has
about 13 validation stays per site and task, so no binary task had any metric while the model predicted a fifth of the
true risk. Where sites were large enough, the curve was a mean over whichever sites had reported, so an absent site made
a peak.

## What a site sends

| Option | Verdict |
|---|---|
| Its own metrics, with a lower threshold | Not built. With one positive, AUROC is that subject's rank. |
| A score histogram per class, with noise that is fixed across rounds | Not built. Fixed noise cancels in the difference of two rounds, which then shows each subject that changes bin, and in which class. Noise in 30 cells also swamps 12 positives. |
| Fresh noise in every round | Not built. 1,000 rounds average it to a thirtieth. |
| The mean and variance of the logits per class, and a binormal AUROC | Not built. It would stay approximate even at large sites. |
| **Five sums, with the Mann-Whitney statistic as one of them** | Chosen |

The within-site pairs of positives and negatives are additive, and a rank says less about a subject than a score. Without
noise, the pooled sums are within .019 of the pooled rows' AUROC at 120 sites, and within .007 at 6 (the last section
has the table). R² of `peak_creatinine` is .891 against .876, because clipping at 5 standard deviations drops the largest
errors. AUPRC and the binned calibration error are not additive, and are gone from the curves; `mtfed evaluate` has them.

## Noise

Only noise on the input survives both averaging and differencing, so each subject's label is randomized once, from a key
of the site and the subject. Every sum is linear in one subject's labels, so the bias can be removed exactly. Pairs within
one subject would break that, and are left out.

A constant flip probability does not work (calculated): 5% multiplies the variance of a 1% outcome by 6.5, and still
leaves 83% of the apparent positives of a 20% outcome true. The probability therefore follows the minority class. A
constant and a varying offset on each sum hide the flip probability and single scores.

Measured on `aki_after_24h` at 40 of the 120 sites (357 subjects, 50 positives). The observer knows the validation
subjects and each one's score in every round, and solves `loss_sum` for the labels by least squares. The rounds are 25
real versions, then the last one with independent normal noise of 0.1 on each logit, which favors the observer.

| Reports | AUROC of the recovered labels | True among the apparent positives |
|---|---|---|
| Exact, 80 rounds | 1.00 | 100% |
| With noise, 1,000 rounds | .74 | 41% |

The model's own scores reach .80 on that task. The observer did not use the other four sums or a prior, so this is a
lower bound on exposure. At large sites the offsets matter less, and only the flips remain: a test recovers the
randomized labels of 200 subjects. Membership inference from the reports, and the onset time within an hourly subject,
were not measured.

The cost is about one subject's worth of noise per site. Between versions, the noisy score moves against the exact one
with a standard deviation of .004 to .015, and .049 for the task with 12 positives. On versions 16 to 25 of the 0.1.0
algorithm at 120 sites, exact reports raise the calibration alert for `sepsis_hourly` (0.18 times the observed risk), and
noisy reports do not. Without secure aggregation, that is the price of protecting a site's only positive.
`minimum_subject_count = 0` already gives up that protection in the deltas, so it also turns the noise off.

## What failed

- Clipping AUROC to 1. On a running cluster with 24 sites, two scarce tasks showed 1.000 in almost every version. The
  estimate is now the mean of the noise's normal distribution truncated to the valid range, and its denominator has the
  noise's standard error as a floor. Before the floor, the rarest task had no AUROC for 13 of 50 seeds.
- Treating a site as an outlier whenever it deviated twice as much as any other. At 6 sites this took the weight of a
  correct site, and moved predicted over observed from .82 to .75. An outlier must now also exceed half of the median
  plus four standard errors. A faulty site that stays inside those limits keeps its capped weight.

## Absent sites

Marking versions by coverage leaves the peak in the curve, and on most days some site is absent. Repeating a site's last
report lags while the model improves. The last report is therefore moved by the mean change of the sites that are present.
The reports are kept in the server's state and not in the manifest, which every site can read.

## Accuracy in release 0.2.0

Measured with `python benchmarks/validation.py EXPORT SITES` on 2,011 validation stays of PhysioNet 2019, for one "small"
model that underestimates the rare outcomes. A range is the 16th to 84th percentile over 50 sets of site seeds.

| Task (validation positives) | Metric | Pooled rows | 120 sites, no noise | 120 sites | 6 sites |
|---|---|---|---|---|---|
| `record_over_48h` (507) | AUROC | .608 | .603 | .575 to .622 | .594 to .624 |
| | Predicted over observed | .92 | .92 | .87 to .95 | .88 to .96 |
| `aki_after_24h` (164) | AUROC | .796 | .782 | .708 to .841 | .768 to .815 |
| | Predicted over observed | .82 | .82 | .71 to .93 | .77 to .88 |
| `sepsis_after_24h` (84) | AUROC | .747 | .744 | .675 to .797 | .717 to .783 |
| | Predicted over observed | .63 | .63 | .51 to .76 | .58 to .69 |
| `sepsis_hourly` (1,551 rows) | AUROC | .688 | .669 | .553 to .767 | .650 to .730 |
| | Predicted over observed | .21 | .18 | .09 to .41 | .16 to .22 |
| `sepsis_next_12h` (12) | AUROC | .651 | .647 | .428 to .689 | .552 to .757 |
| | Predicted over observed | .18 | .19 | .02 to .44; null for 12 seeds | .12 to .29 |
| `peak_creatinine` | R² | .876 | .891 | .874 to .902 | .883 to .901 |

## Repeated reports

After a cycle's end, every round repeated the same reports. Two sums then differed by exactly the report of a site that had missed one. The sum of the
baselines did the same for the loss in training rounds, because it repeated the previous round's losses over another set of sites.

| Option | Verdict |
|---|---|
| Fresh noise in every round, or noise seeded by the set of sites | Not built. Any noise that is independent of one site's presence averages out: 52,560 rounds leave under 1% of it (calculated) |
| More constant noise at each site | Not built. It grows with the root of the site count, and the metrics of small sites are noisy already |
| Key holders refuse similar sets | Not built. They keep nothing between rounds, and most rounds have some absence |
| Only the change against the baseline, in every round | It isolates one appended subject's loss, with no absence at all |
| **Few sums, each with fresh noise** | Chosen |

Each masked sum has noise of twice a site's constant offset, which the sites add in shares. A cycle's last model gets one report, whose summary all later
versions repeat. After that a site sends one flag. Once a flag is set, checks of the summed change of the loss follow at intervals that double up to 144 rounds, and at once while
they find a shift. A simulated month with daily changes has 30 to 40 checks, and starts no cycle.

The costs: the metrics of a converged model no longer follow the data; a shift after earlier harmless changes is found up to a day late; and the threshold of a task with
a summed loss of 30 rises from 43% to 78%, and with 1,000 from 8.4% to 8.6% (calculated, for 7 sites).

**What remains** (calculated). A site that misses half of a cycle's 30 rounds reveals its mean report under 0.7 offsets of shared noise besides its own, if the model's drift hides
nothing. A year of checks leaves 0.2 offsets on a lasting change of its loss, besides that change's own 0.3 and the randomized labels.
