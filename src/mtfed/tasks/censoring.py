"""How a row that is censored within an interval counts there. See journal/censored-intervals.md.

Every event of an interval counts. A row that is censored within it counts as a survivor with its *survivor
weight*: the odds of an event until that time, over the odds until the interval's end. The rows' prevalence is
then the Kaplan-Meier risk of the interval, however the censoring times are distributed.

Rows with different risks have different weights, so each *stratum* of the model's output has its own.
A *position* is a time as a fraction of its interval. The weights follow from each stratum's events and time
at risk in a few bins of the positions.
"""

import math

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.learning import EVENT_TIME_BIN_COUNT as BIN_COUNT
from mtfed.protocol.learning import RISK_STRATUM_COUNT as STRATUM_COUNT
from mtfed.protocol.learning import SurvivorWeights
from mtfed.tasks.statistics import Doubles

BIN_EDGES = np.square(np.linspace(0, 1, BIN_COUNT + 1))
"""A hazard changes fastest at the start."""
CONSTANT_HAZARD_WEIGHTS = tuple(BIN_EDGES.tolist())
"""The survivor weights at `BIN_EDGES` of a rare event with a constant hazard."""
TERM_COUNT = 2 * BIN_COUNT * STRATUM_COUNT
TERM_BOUND = math.sqrt(2)

_STRATUM_LOGITS = np.linspace(-5.5, 2.2, STRATUM_COUNT)
"""The centers. The outer strata are open."""
_EXPOSURE_FACTOR = 1 / math.sqrt(BIN_COUNT)
_SHAPE_PRIORS = {(0.0, 0.0): 0.5, (0.3, 0.0): 0.125, (0.3, 0.1): 0.125, (1.0, 0.0): 0.125, (1.0, 0.4): 0.125}
"""The prior probabilities of two deviations: that of the log hazard's slope in the log time, and that of this
slope's change per logit."""
_STRATUM_VARIANCE = 0.25
"""Of a stratum's deviation from a trend that is linear in the logit, per unit of that trend's variance."""
_CURVATURE_VARIANCE = 0.1
"""Of the log hazard's random walk around that slope, per unit of the log time and of the slope's variance."""
_LEVEL_VARIANCE = 25.0
_ITERATION_COUNT = 30
_TOLERANCE = 1e-6
_MAXIMUM_CUMULATIVE_HAZARD = 10.0


def compute_bin_terms(positions: Doubles, is_event: NDArray[np.bool_]) -> Doubles:
    """Return each row's event and its time at risk in each bin, with a norm of at most `TERM_BOUND`."""
    events = np.eye(BIN_COUNT)[BIN_EDGES[1:-1].searchsorted(positions)] * is_event[:, None]
    exposures = ((positions[:, None] - BIN_EDGES[:-1]) / np.diff(BIN_EDGES)).clip(0, 1)
    return np.hstack([events, _EXPOSURE_FACTOR * exposures])


def _find_strata(logits: NDArray[np.floating]) -> NDArray[np.intp]:
    return ((_STRATUM_LOGITS[1:] + _STRATUM_LOGITS[:-1]) / 2).searchsorted(logits)


def sum_strata(terms: Doubles, logits: NDArray[np.floating]) -> Doubles:
    """Return the `TERM_COUNT` sums of `compute_bin_terms` by stratum."""
    sums: Doubles = np.eye(STRATUM_COUNT)[_find_strata(logits)].T @ terms
    return sums.ravel()


def interpolate_weights(
    weights: SurvivorWeights, positions: Doubles, logits: NDArray[np.floating]
) -> Doubles:
    """Return each row's survivor weight. A row whose logit is NaN gets that of all strata together."""
    curves = np.reshape(weights, (-1, BIN_COUNT + 1))
    indexes = np.where(np.isnan(logits), 0, 1 + _find_strata(logits)) * (len(curves) > 1)
    return np.choose(indexes, [np.interp(positions, BIN_EDGES, curve) for curve in curves])


def estimate_survivor_weights(
    sums: Doubles, *, start_days: float, end_days: float, noise_scale: float = 0.0
) -> SurvivorWeights:
    """Return the weights at `BIN_EDGES`, from a result of `sum_strata` with noise of `noise_scale`.

    Those of all rows come first, and then those of each stratum, unless `sums` has only one.
    """
    days = start_days + (end_days - start_days) * (BIN_EDGES[:-1] + BIN_EDGES[1:]) / 2
    strata = sums.reshape(-1, 2 * BIN_COUNT)
    hazards = _estimate_hazards(strata.sum(0, keepdims=True), days, noise_scale * math.sqrt(len(strata)))
    if len(strata) > 1:
        hazards = np.vstack([hazards, _estimate_hazards(strata, days, noise_scale)])
    odds = np.expm1(np.cumsum(hazards * np.diff(BIN_EDGES), 1).clip(1e-12, _MAXIMUM_CUMULATIVE_HAZARD))
    return tuple(np.pad(odds / odds[:, -1:], ((0, 0), (1, 0))).ravel().tolist())


def _estimate_hazards(sums: Doubles, days: Doubles, noise_scale: float) -> Doubles:
    """Return each stratum's hazard in each bin: the posterior mean under a prior that is smooth in `days`.

    So it is that of Kaplan-Meier where there are many events. With few, the strata have proportional hazards,
    and with still fewer, constant ones.
    """
    events, at_risk_counts = sums[:, :BIN_COUNT], sums[:, BIN_COUNT:] / _EXPOSURE_FACTOR
    upper_counts = np.maximum.accumulate(at_risk_counts[:, ::-1], 1)[:, ::-1]
    at_risk_counts = (
        np.minimum.accumulate(at_risk_counts, 1) + upper_counts
    ) / 2  # The exact ones only fall.
    exposures = at_risk_counts.clip(min=1e-3) * np.diff(BIN_EDGES)
    mean_hazard = max(events.sum(), 1) / exposures.sum()
    stratum_hazards = (events.sum(1).clip(min=0) + 1) / (exposures.sum(1) + 1 / mean_hazard)
    exposure_noise = np.outer(stratum_hazards, np.diff(BIN_EDGES)) / _EXPOSURE_FACTOR
    noise_variances = noise_scale**2 * (1 + np.square(exposure_noise))
    times = np.log(days / days[0])
    walk = _CURVATURE_VARIANCE * np.minimum.outer(times, times)
    shape = np.kron(np.ones((len(sums), len(sums))), np.outer(times, times) + walk)
    trend = np.zeros((1, 1))
    if len(sums) > 1:
        logits = _STRATUM_LOGITS - np.average(_STRATUM_LOGITS, weights=exposures.sum(1) * stratum_hazards)
        trend = np.outer(logits, logits) + _STRATUM_VARIANCE * np.eye(STRATUM_COUNT)
    levels = _LEVEL_VARIANCE + np.kron(trend, np.ones((BIN_COUNT, BIN_COUNT)))
    times -= np.average(times, weights=exposures.sum(0))
    interaction = np.kron(trend, np.outer(times, times) + walk)
    fits = [
        _fit_log_hazards(
            events.ravel(),
            mean_hazard * exposures.ravel(),
            noise_variances.ravel(),
            levels + shape_scale**2 * shape + interaction_scale**2 * interaction,
        )
        for shape_scale, interaction_scale in _SHAPE_PRIORS
    ]
    log_hazards, log_evidences = map(np.array, zip(*fits, strict=True))
    posteriors = np.exp(log_evidences - log_evidences.max()) * list(_SHAPE_PRIORS.values())
    hazards: Doubles = mean_hazard * np.exp(posteriors @ log_hazards / posteriors.sum())
    return hazards.reshape(events.shape)


def _fit_log_hazards(
    events: Doubles, expected_counts: Doubles, noise_variances: Doubles, covariance: Doubles
) -> tuple[Doubles, float]:
    """Return the mode of the logarithms of the factors on `expected_counts`, and the prior's log evidence.

    A count plus its noise's variance is taken for a Poisson variable, which has the right variance.
    """
    counts, duals = np.maximum(events + noise_variances, 0), np.zeros(len(events))
    for _ in range(_ITERATION_COUNT):
        means = expected_counts * np.exp(covariance @ duals)
        ratios = means / (means + noise_variances)
        hessian = np.eye(len(events)) + (ratios * means)[:, None] * covariance
        step = np.linalg.solve(hessian, ratios * counts - means - duals)
        duals += step / max(step_size := np.abs(covariance @ step).max(), 1)
        if step_size < _TOLERANCE:
            break
    values = covariance @ duals
    means = expected_counts * np.exp(values)
    log_likelihood = counts @ np.log(means + noise_variances) - means.sum()
    return values, float(log_likelihood - values @ duals / 2 - np.linalg.slogdet(hessian)[1] / 2)
