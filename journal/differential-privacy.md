# Differential privacy as a site policy

## Problem

The default policy does not hide membership (subject-exposure.md). An ordinary round cannot be made private by adding
noise at its end: its preconditioner, Hessian, restart choice and admission all read the data.

## Decision

A private round is one Gaussian release of per-subject clipped gradient sums over all subjects. It holds the same head
terms as an ordinary round, the squared errors, and the encoder's gradient. The site registers `n² / (n + 100σ²)` subjects
and scales its terms down, so the coordinator needs no notion of a noisy site. Metrics are not sent.

## In the summed round

The terms' weight is `n / (n + σ² / 0.01)`, at which they are as precise as that share of exact subjects. It is raised until
their noise equals the site's share of the sum's noise, which the site has to add anyway. During a head's warmup only its
bias moves. Mean AUROC on `hospital` with 24 sites, all at ε = 3, round 10. Each cell is one run, and runs vary by about .02.

| Change from a joint bound of 0.6 √tasks, 40% of the cost for the heads, and an encoder factor of 12 | Mean AUROC |
|---|---|
| None | .668 |
| A subject variance of 0.05; 0.2 in place of 0.01 | .672, with a risk ratio of 38; .595 |
| Joint bound 0.3 √tasks (chosen) | .692 |
| 70% for the heads (60% was chosen) | .679 |
| Encoder factor 0, with the whole cost for the heads; 4; 25 | .682; .660; .699 |

With a budget at every second site, a factor of 25 and the former count `n² / (n + 10σ²)` lowered `length_of_stay` from .55
without those sites to .52. The factor 12 and the count above gave .55, and no task scored lower, to two decimals.

Such a site adds no share of the training heads' noise, whose scale depends on its embeddings. That noise is complete while two thirds
of a task's sites deliver without a budget.

## Rates before the summed round

The site then took the head's step itself, with whitening and curvature from synthetic rows.

Mean AUROC of 12 tasks, 24 sites, all at ε = 3, round 10. One seed; the tasks with three sites vary by about .05.

| Head rate | Encoder factor 1.5 | 4 | 12 | 25 |
|---|---|---|---|---|
| 1 | .713 | .716 | .722 | |
| 3 | .706 | .723 | **.731** | .724 |
| 6 | | .722 | | |

At ε = 50 the mean is .791, against about .84 for ordinary training, so much of the cost is that of one gradient step per
round. Several subsampled steps per round were not tried.

## Accounting library

| Library | Result |
|---|---|
| dp-accounting 0.7 | Its installation would downgrade `attrs` and `typing_extensions`. |
| Opacus 1.6 | It installs a top-level package `benchmarks`, which shadowed ours. |
| **OpenDP** | 152 MB and two small dependencies. It accounts in zero-concentrated privacy, which is not tight for a Gaussian. |

## A budget must not start again

A new state directory was recognized by the label counts that the coordinator still had, and `exclude-absent` clears
those: a site sent 18 updates on a budget of 10. An old copy of the directory, or one without `privacy/`, also renewed the
budget. The coordinator now keeps whether a site has ever registered, and the total of its ledger.

| Option for the total | Outcome |
|---|---|
| Count the site's updates in the manifests | Not built. It scans the whole history at each start, and misses refused rounds and released counts |
| Record each site's last round in the commit | Not built. It adds a metadata write per site and round, also for sites without a budget |
| **The site registers its spent cost after each round, and adopts a higher one at its start** | Chosen. A false value can only stop the site early. It lags by one update if the site dies before its next poll |

## The noise's tails

Noise came from 52 uniform bits, so it ended at 8.2 standard deviations, and a larger output proved a subject's presence.
The calculated probability of that was 3e-9 at ε = 20 and δ = 1e-12, and 0.02 at ε = 50 and δ = 1e-6. With 128 bits and
a separate sign it ends at 13.1, and the probability is below δ / 1,000 for every permitted budget.

## The manual's runs

| ε | Mean AUROC with a budget at all 24 sites (.836 with none) | Empirical lower bound of ε | Separation, measured / allowed |
|---|---|---|---|
| 1 | .583 | 0 | 0.17 / 0.22 |
| 3 | .677 | 0.77 | 0.56 / 0.59 |
| 8 | .708 | 2.52 | 1.44 / 1.41 |

The AUROC is from `benchmarks.exposure.cost` on a synthetic `hospital` cohort, at round 10 of one seed. Tasks with few sites can stay at
chance, and a predicted risk can be off by a factor of 2, or 3.5 at ε = 1. With ε = 3 at half of the sites (`--mixed`), no task scored
below training without those sites.

The last two columns are from `python -m benchmarks.exposure.audit COHORT --trial-count 4000`. It spends the budget on one release,
with and without a worst-case subject, and applies the optimal test. The separation is in standard deviations,
with a standard error of 0.022. The audit covers neither the counts nor the composition of rounds.
