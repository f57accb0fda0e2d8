# Keeping one subject out of an update

## Problem

The subject minimum counted subjects, but one positive, one outlier or one rare code was most of a delta. With no
protection, `benchmarks.exposure` puts a site's only positive in the top 1% of 10,000 candidates in 20 of 20 trials.

## Decision

A minimum for each class, clipped errors, frozen rare codes, and a limited correction for selection. All error changes are
made to the targets, so the encoder, both heads and `squared_error` need no code of their own. docs/privacy.md has the
final figures. Every figure here is from one seed.

**Two targets are missed.** A positive still ranks in the top 1% more often than when it is left out, also at a site with
1,000 subjects and 60 positives. A sum of k records in a space of d dimensions correlates with each by about √(d/k)
standard deviations, and the input layer has 1,392 inputs, so we expect no bound on shares to fix that. Noise did. And on
`hospital` the exclusions cost .006 on the mean and up to .031, because half of the sepsis positives are at excluded sites.

## Clipping

Top-1% rate of a regression outlier at 72 subjects, by the encoder's delta:

| Design | Rate |
|---|---|
| None | 100% |
| Share of the squared errors at most 2/11 (12 trials) | 100% |
| Share at most 1/11, and the 11 largest errors made equal (20 trials, another cohort seed) | 20% |

We had guessed that a bounded share would do. Clipping a binary task lowered its predicted risk by up to 2 points on
`hospital`, so the clipped amount is now spread over all rows.

## Rare codes

`hospital` with 24 sites, round 14. Hiding was measured before the heads moved to the training encoder, so each design is
a difference to its own run without it.

| Design | `length_of_stay` R² | `peak_lactate` R² | `kidney_injury` AUROC |
|---|---|---|---|
| Hide codes of under 3 subjects (9da0aa6) | -.014 | -.006 | -.004 |
| Hide under 11 | -.050 | -.038 | -.025 |
| **Read them, but freeze their weights, under 3** | +.002 | -.006 | +.002 |
| Freeze under 11 | +.001 | -.028 | -.014 |

## Selection bias

A site that passes the minimum has more positives than its patients' risks imply. The correction is the gradient of a
truncated binomial likelihood, with a limit on the ratio. Predicted over observed risk:

| Limit | `hospital`, 240 sites: `sepsis` | `mortality` | `septic_shock` | PhysioNet 2019, 24 sites, minimum 5: `sepsis_next_12h` |
|---|---|---|---|---|
| No minimum | 0.96 | 0.98 | 0.95 | 0.98 |
| 1 (no correction) | 1.05 | 1.01 | 1.04 | 1.16 |
| **1.2** | 0.97 | 0.98 | 0.95 | 0.96 |
| 2 | 0.88 | 0.94 | 0.92 | 0.71 |

The limit was chosen on these runs. A task whose only sites passed by a rare chance stays overpredicted.

## Keeping small sites in

No site of PhysioNet 2019 in 24 sites has 11 positives of `sepsis_next_12h` (median 5).

| Design | AUROC | Predicted over observed |
|---|---|---|
| No minimum | .715 | 0.98 |
| **Minimum 11** | Not trained | |
| Minimum 5 | .721 | See above |
| Decoys: a site makes random negatives positive until it has 11, and removes the bias from the targets | .746 | 1.01 |

Decoys were tried as a transform of the labels, in a script that is not committed. They train best, but the minimum would
then count false positives, and each decoy is a real subject who stands out as a positive does. Their exposure was not
measured. They are the first design to revisit. A site with a privacy budget also stays in, since it has no class minimum.

## Sampling

Doubling the batches until each class has 11 subjects conditions the sample on its labels. Adding 11 random subjects of a
class, and dividing each draw by its expected count, is unbiased and needs no loop.
