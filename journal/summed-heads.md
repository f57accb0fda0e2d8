# Heads from summed gradients

This entry replaces the heads of [training-round](training-round.md), and the estimator of [affinity](affinity.md).

**Problem.** A head was the mean of the sites' Newton steps. Its fixed point is `Σ H_i⁻¹ g_i = 0`, not `Σ g_i = 0`: each site's Hessian explains
the site's mean error by its own bias, so differences between hospitals were not learned. On natural sites that cost .015 in the mean, and
a length of stay had R² -.38.

**Design.** A prototype supplied it: a site sends the gradient, the Hessian's bias row, and the Hessian projected on a few probes, with each
subject's term clipped and noise of twice that bound in the sum. There, a diagonal step diverged at twice its best rate, control variates
diverged on natural sites, and block BFGS on noisy products diverged at low damping.

The product differs in three ways. The linear algebra has a fixed order, with a Newton-Schulz sign iteration in place of `eigh`. The last
steps are int8 directions in the manifest, so the snapshot format is unchanged, and a stale head's probes stay with it. And the constants
below changed.

**Method.** The heads do not affect the encoder. So one run recorded each round's embeddings, and each variant replayed the heads on them in
seconds, with three draws of the noise. Scores are gaps to the pooled model, ×1,000, on seed 0. -20 is the target.

## Tasks with few events

`septic_shock` has 300 labels, and was the last task at 240 sites. A central refit on the same encoder was within 12, so the head was at fault.

| Change, each on top of the last kept one | Rounds 6, 8, 10 |
|---|---|
| The prototype's constants | -55, -54, -32 |
| No noise (not kept) | -51, -50, -28 |
| A prior variance of 1, not .3 (not kept) | -62, -65, -48 |
| A noise damping of 3, not 6, and a step norm of at most 2 | -58, -55, -28 |
| The first head is the training head times `E / (E + 100)` | -35, -28, -16 |
| A prior variance of .12, faster affinity, and a damping of 1.5 (2 was kept) | -22, -11, 0 |

The noise was the wrong guess. The head started at a training head that had memorized 60 events, and the damped steps removed that slowly.

## A task's own features

The narrow prior was tuned at 240 sites, and was wrong at 24: the mean was -12, where a central refit gave -2, with or without noise. The
encoder puts a rare task's own feature along its training head, in a direction of low variance, and the prior suppressed it.

| Prior | `default`, 24 sites, last round | `septic_shock` at 240, round 10 | `sepsis_next_12h`, 120 natural sites |
|---|---|---|---|
| Variance .12 | -12/-50 | -1 | -27 |
| Variance .5 | -3/-18 | | |
| .12, plus the training head times .5 | 0/-12 | -33 | -59 |
| The same, times .1 | 0/-12 | -27 | -32 |
| **The same, times `.16 (E / (E + 35))²`** | -1/-12 | -7 | -33 |

The training head replaced the third step among the probes, which alone changed nothing.

## Hourly tasks

With weights that add up to 1 per subject, an hourly task had terms of a quarter of the bound, and too little weight in the encoder. Counting a
subject as the cube root of its rows took `sepsis_hourly` from -27 to -16. The full row count gave -14, but `sepsis_next_12h` fell to -40.

An hourly regression is the opposite: a long stay's rows all err in one direction, and clipping biases the head toward short stays. Its unit
grows with the rows per subject to the power .75. At 180 sites of 10 subjects, predicted over observed is .81, .83 and .83 for the powers .5, .75
and 1.1, and .87 for 1.1 without noise. A larger unit also enlarges the noise, so R² was best at .75, and still below 0.

There the head diverged (R² below -100) whenever noise or clipping took the measured curvature near zero. A limit on the step's norm removed
that. A limit of 1 for binary tasks slowed `septic_shock` (-57 against -28). Leaving the mean unshrunk along the probes, and a higher rate for the
bias, changed nothing.

## A trained model without a measured norm

A federation of 0.2.0 has heads but no embedding norm. The estimate starts at 1 and grows at most fourfold in a round, and the first rule let a head
step as soon as any estimate existed. On `default` with 24 sites the true norm was 14, so the second round stepped at an assumed 4, and
`length_of_stay` lost .56 of R² for one version and needed four more to return. The stored `learning_rate = 1.4` was the first suspect, and was
innocent: 1.0 lost .57. `hospital`, whose embeddings are shorter, lost nothing.

| Rule | Worst task in the second version: upgraded after round 30 | After round 6 |
|---|---|---|
| Step once an estimate exists | -.569 | -.323 |
| **Step once the round's measurement is below twice the assumed norm** | .000 | -.005 |
| The same, starting from 4 | | -.007 |

The stored settings did cost something else. `hospital`, upgraded after round 6, ended .002 below its mean score at the upgrade with 1.4 and a task
weight exponent of .85, and .005 above it with today's defaults. A replica therefore replaces the former defaults when it reads them.

The first version still releases the last encoder step of 0.2.0 under unchanged heads. That cost the worst task nothing after round 30, .014
after round 6 and .10 after round 3, for that one version.

## Affinity

Sites no longer report correlations, which could not be masked. Affinity is the cosine of two heads. Cosines are lower than output
correlations, so a lender needs .1 and not .3, and the matrix moves by .3 per round and not .2. With the old values no task lent before round 10.
With 100 labels, two seeds gained .014 and .017 over shuffled affinity, and .026 and .025 with declared relations.

## Clipping the gradient first

An hourly risk was overpredicted by a fifth at 120 natural sites. On the training rows, predicted over observed was 1.21 without weights, 1.18 with the weights for long embeddings,
and 0.98 with the clipping too. So 1.7% of the subjects explained it: long stays without an event, whose curvature is twice their gradient and took most of the bound.
The gradient now has priority, and the curvature gets the rest. Replayed on one run's embeddings, the ratio to the pooled model's went from 1.19 to 1.09 at 120 sites,
and from 1.19 to 1.12 at 12, for at most .001 of AUROC.

A regression's prior is now divided by its squared error, as its likelihood implies. `peak_creatinine` at 180 sites gained .02 of R², and no other task changed.

The hours until a stay ends, at 180 sites, stay limited by the noise. Cells are its gap ×1,000, where -20 is the target and a central refit has -14.

| Unit of the error, as a power of the rows per subject | With noise | Without |
|---|---|---|
| .55 | -87 | |
| **.75** | -68 | -58 |
| 1 | -70 | -44 |
| 1.25, with no weight for long embeddings and no damping | | -24 |

### Lending with 100 labels

One noise draw moves such a head by more than lending does, so each cell averages 4 to 6 draws on each of 3 or 4 cohorts, at round 20.

| Prior of an undeclared pair, in labels | Related task: gain over shuffled affinity | Unrelated task: change from no lending |
|---|---|---|
| **200** | +18 | 0 |
| 30 | +24 | -18 |

A lower rate for heads with few events diverged from their encoder (-155 on one cohort).

## A regression head's rate

Its rate was `.05 + 4 √rate`, so it never fell below .7, and the head never averaged its noise. `peak_lactate` then swung by up to .04 of R² late in a cycle, and
left its target. Cells are the standard deviation of its change per round and its mean R², ×1,000, from round 11 after each event, on `default` with 24 sites.

| Factor on `√rate` | Retraining | A task's sites return | Shifted codes |
|---|---|---|---|
| 4 | 6.4; 513 | 5.6; 494 | 15.2; 442 |
| 4, with the encoder's noise limited to 4 times, not 10 | 7.9; 518 | 9.8; 495 | 3.9; 473 |
| **1.5** | 2.6; 521 | 3.4; 504 | 2.8; 476 |
| 1 | 0.8; 527 | 2.4; 499 | 3.8; 473 |

A factor of 1 would also slow the head in the rounds that decide the time to target, and cost the hours until a stay ends .03 at 180 sites. With 1.5, the head keeps its full step until the rate is .4.
