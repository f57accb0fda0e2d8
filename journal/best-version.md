# Naming a best version from noisy scores

**Partly replaced** by [fall-hidden-by-absences](fall-hidden-by-absences.md), for sites that replace each other.

## Problem

Release 0.2.0 named the version with the highest validation score. At 240 small sites that score has a standard error of
several hundredths, so the maximum over a history was mostly the luckiest version, even the untrained version 0. In four
of four "falling" alerts, the version that the alert named scored lower on a test set than the latest.

## Options

The latest scored version is now the best unless another is shown to be better. The question is which scores to compare.

| Option | Verdict |
|---|---|
| `subject_count` within 5% and `coverage` at least 0.5, as in 0.2.0 | Removed. Two thresholds, and 5% of the subjects can move a score by more than the 0.02 of an alert |
| Only versions with exactly the same sites | Not built. With some of 240 sites absent in most rounds, no two versions would be comparable, and a collapse would raise no alert |
| **Add the fraction of unshared subjects to the required lead** | Chosen. It is 0 for equal counts, and grows until a score on other subjects cannot win |

The fraction bounds the effect on an AUROC only if the unshared subjects have their share of the positives, and R² has no
lower bound. Two sets of sites with equal counts are taken to be the same.

The sampling term is two standard errors of a difference of independent scores. Nearby versions share most of their error,
so this is conservative for them. An early version shares little with the latest, and those caused the wrong answers.

## Measurement

PhysioNet 2019 in 240 ICU sites, with the "small" model and the learning of release 0.2.0. Each rule read the same
manifests. A case is one task at one version from 10 on, and "worse" means that the named version scores lower on the
test set than the latest scored one.

| `minimum_subject_count`, absent sites, versions | Cases | Highest score: named another, worse, mean change | Alerts | This rule: named another, alerts |
|---|---|---|---|---|
| 11, none, 30 | 100 | 94, 81, -.008 | 0 | 0, 0 |
| 11, 3% at random, 30 | 100 | 97, 63, -.004 | 0 | 0, 0 |
| 2, none, 30 | 120 | 114, 99, -.013 | 0 | 0, 0 |
| 0, none, 19 | 54 | 50, 32, -.008 | 2, both naming a worse version | 0, 0 |

Each row has its own seed. With one standard error in place of two, the last row names another version in 4 cases, all
worse, and keeps both false alerts. These runs measure only false positives. The tests check on simulated scores that a
real fall is reported. The cost is sensitivity: a fall below about 2.8 standard errors of one score is not reported.
