# Adapting the heads to a site

## Problem

On PhysioNet 2019, split by hospital system and ICU type, the shared heads predicted 0.8 to 1.25 times the observed risk in
only 12 of 18 pairs of a site and a task. `recalibrate` corrects the mean, but it is a separate step, leaves the ranking as
it is, and follows the noise of 5 positives completely. Nobody was told when a site's risk was 2.8 times too high.

## Options

All change a head by its posterior mode under a Gaussian prior, with the variances of the bias and of the weights' output
below. They were replayed on the embeddings of seed 0 at round 12 of release 0.2.0's training round. A cell has the mean
AUROC over pairs, the pairs with 20 positive test subjects that are within 0.8 to 1.25, and the regression task's 1 - R²
over all test rows.

| Prior | 12 sites: 32 and 18 pairs | 120 sites: 465 and 17 pairs |
|---|---|---|
| None: the shared head | .7060, 12, .143 | .7126, 14, .179 |
| Only the bias, averaged over .01, .1 and 1 by evidence | .7060, 15, .142 | .7126, 14, .179 |
| Bias .1, weights .03, a subject counts as one row | .7125, 14, .142 | .7119, 15, .194 |
| The same with the estimated design effect | .7127, 16, .142 | Not run |
| Bias .1, weights .1 | .7156, 16, .142 | .7121, 14, .206 |
| Both averaged over .01, .1 and 1 | .7144, 17, .142 | .7093, 14, .193 |
| Weights averaged over .003, .03 and .3, relative to the error variance | .7147, 17, .142 | .7121, 14, .193 |
| That on whitened embeddings | .7153, 17, .142 | .7096, 15, .188 |
| That, weighted by approximate leave-one-subject-out loss in place of evidence | .7149, 17, .142 | .7119, 14, .186 |
| Weights averaged over .001, .01 and .1 | .7142, 18, .142 | .7120, 14, .187 |
| **And a tighter prior where the weights' gradient is overdispersed** | .7147, 18, .142 | .7118, 14, .181 |
| And a calibration slope | .7146, 18, .142 | .7117, 14, .195 |
| And most of the prior along the other tasks' heads | .7120, 17, .143 | .7119, 14, .182 |

No option raised the AUROC of sites with 133 subjects, so the choice is the one that harms them least. Two changes followed:

- With equal probabilities for the three bias variances, a correct head lost 1.02% of log loss at 50 simulated subjects.
  Variance 1 now has probability 0.1.
- Seeds 1 to 3 showed a squared error 2% above the shared head's at 120 sites. On seed 0, a tenth of the weights' variance
  takes that from .2203 to .2168 (shared .2158, standard error .001), and costs .0001 at 12 sites. Regression tasks use it,
  and the last section reports seeds 4 to 6 for them.

At 180 sites with 10 subjects each (seeds 4 to 6), AUROC changes by +.0001, log loss by +.0001 to +.0005, and squared error
by +0.4 to +0.9%. None of the 6 pairs with 20 test positives is within the limits, adapted, and at most one shared.

## The limit of the measurement

With 20 test positives, even the true rate is within 0.8 to 1.25 of the observed one only 73% of the time. True rates would
give 16.1 of the 18 pairs, and 14.2 of the 17. On seed 0, five of the 18 ratios are within .02 of a limit, while the adapted
heads' ratios on their own training subjects are 0.96 to 1.06. Seeds share one test split, so they do not average that out.

## The flag

The coordinator is to read only sums, so a site tests itself. Scoring every row took 173 s with "40m" at a site with 107,000
hourly rows, as an export does. The check takes the mean label from all rows and the mean prediction from 1,000: 4.9 s for
four tasks on one core, and 0.6 s with "small". All sites check at the same versions, so at `pace = "continuous"` at most
one round in ten waits for it. The flag travels in the registration, which the coordinator already stores and echoes.

A coordinator that varies a head's bias could find the label sum from a known limit, so the limit has a secret margin. That
is no privacy guarantee, and a site with a budget sends no flag.

## Results before the summed round

Measured with `python -m benchmarks.site_adaptation COHORT... --seeds 1 2 3 4 5 6` on PhysioNet 2019, split by hospital
system and ICU type, with "small" at round 12 and `minimum_subject_count = 0`. Scores are means over the pairs of a site and
a task, on that site's test subjects. R² is from seeds 4 to 6, because the others informed its prior.

| Sites | AUROC: adapted, shared, local linear | R² | Predicted over observed within 0.8 to 1.25: adapted, shared, true rates |
|---|---|---|---|
| 12 | .711, .703, .700 | .842, .837, .780 | 88% (72 to 94% by seed), 60%, 89% |
| 120 | .711, .711, .614 | .703, .703, .455 | 88% (82 to 94%), 82%, 84% |

The last column covers the 18 and 17 pairs with 20 positive test subjects. "True rates" is calculated: the test labels'
sampling error keeps even a perfect model under 100%. With 10 subjects per site, adaptation gains nothing: it changes the
log loss by +0.1% and the squared error by up to +0.9%. On one core, a site with 107,000 rows takes 7 s with "small" and
173 s with the "40m" of release 0.2.0.
