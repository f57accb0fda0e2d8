"""How a row that is censored within an interval counts there. See journal/censored-intervals.md.

Every event of an interval counts. A row that is censored within it counts as a survivor with its *survivor
weight*: the odds of an event until that time, over the odds until the interval's end. The rows' prevalence is
then the Kaplan-Meier risk of the interval, however the censoring times are distributed.

A *position* is a time as a fraction of its interval. The weights follow from the events and the time at risk
in a few bins of the positions.
"""

import math

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.learning import EVENT_TIME_BIN_COUNT as BIN_COUNT
from mtfed.protocol.learning import SurvivorWeights
from mtfed.tasks.statistics import Doubles

BIN_EDGES = np.square(np.linspace(0, 1, BIN_COUNT + 1))
"""A hazard changes fastest at the start."""
CONSTANT_HAZARD_WEIGHTS = tuple(BIN_EDGES.tolist())
"""The survivor weights at `BIN_EDGES` of a rare event with a constant hazard."""
TERM_COUNT = 2 * BIN_COUNT
TERM_BOUND = math.sqrt(2)

_EXPOSURE_FACTOR = 1 / math.sqrt(BIN_COUNT)
_SHAPE_PRIORS = {0.0: 0.5, 0.3: 0.25, 1.0: 0.25}
"""The prior probabilities of the deviation of the log hazard's slope in the log time."""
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


def estimate_survivor_weights(
    sums: Doubles, *, start_days: float, end_days: float, noise_scale: float = 0.0
) -> SurvivorWeights:
    """Return the weights at `BIN_EDGES`, from sums of `compute_bin_terms` with noise of `noise_scale`.

    The hazard is the posterior mean under a prior that is smooth in the log time. So it is that of
    Kaplan-Meier where there are many events, and nearly constant where there are few.
    """
    events, at_risk_counts = sums[:BIN_COUNT], sums[BIN_COUNT:] / _EXPOSURE_FACTOR
    at_risk_counts = np.minimum.accumulate(at_risk_counts).clip(min=1e-3)
    exposures = at_risk_counts * np.diff(BIN_EDGES)
    mean_hazard = max(events.sum(), 1) / exposures.sum()
    exposure_noise = mean_hazard * np.diff(BIN_EDGES) / _EXPOSURE_FACTOR
    noise_variances = noise_scale**2 * (1 + np.square(exposure_noise))
    times = np.log(start_days + (end_days - start_days) * (BIN_EDGES[:-1] + BIN_EDGES[1:]) / 2)
    times -= times[0]
    shape = np.outer(times, times) + _CURVATURE_VARIANCE * np.minimum.outer(times, times)
    fits = [
        _fit_log_hazards(events, mean_hazard * exposures, noise_variances, _LEVEL_VARIANCE + scale**2 * shape)
        for scale in _SHAPE_PRIORS
    ]
    log_hazards, log_evidences = map(np.array, zip(*fits, strict=True))
    posteriors = np.exp(log_evidences - log_evidences.max()) * list(_SHAPE_PRIORS.values())
    hazards = mean_hazard * np.exp(posteriors @ log_hazards / posteriors.sum())
    odds = np.expm1(np.cumsum(hazards * np.diff(BIN_EDGES)).clip(1e-12, _MAXIMUM_CUMULATIVE_HAZARD))
    return (0.0, *(odds / odds[-1]).tolist())


def _fit_log_hazards(
    events: Doubles, expected_counts: Doubles, noise_variances: Doubles, covariance: Doubles
) -> tuple[Doubles, float]:
    """Return the mode of the logarithms of the factors on `expected_counts`, and the prior's log evidence.

    A count plus its noise's variance is taken for a Poisson variable, which has the right variance.
    """
    counts, duals = np.maximum(events + noise_variances, 0), np.zeros(BIN_COUNT)
    for _ in range(_ITERATION_COUNT):
        means = expected_counts * np.exp(covariance @ duals)
        ratios = means / (means + noise_variances)
        hessian = np.eye(BIN_COUNT) + (ratios * means)[:, None] * covariance
        step = np.linalg.solve(hessian, ratios * counts - means - duals)
        duals += step / max(step_size := np.abs(covariance @ step).max(), 1)
        if step_size < _TOLERANCE:
            break
    values = covariance @ duals
    means = expected_counts * np.exp(values)
    log_likelihood = counts @ np.log(means + noise_variances) - means.sum()
    return values, float(log_likelihood - values @ duals / 2 - np.linalg.slogdet(hessian)[1] / 2)
