# Differential privacy as a site policy

## Problem

The default policy does not hide membership (subject-exposure.md). An ordinary round cannot be made private by adding
noise at its end: its preconditioner, Hessian, restart choice and admission all read the data.

## Decision

A private round is one Gaussian release of per-subject clipped gradient sums over all subjects. Whitening and curvature
come from synthetic rows. The site registers `n² / (n + 10σ²)` subjects, so the coordinator needs no notion of a noisy
site. The factor 10 is calculated for a head of curvature 0.1, and was not tuned. Metrics are not sent.

## Rates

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
