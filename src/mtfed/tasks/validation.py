"""Estimates from noisy sums of validation reports. See journal/validation-reports.md."""

from statistics import NormalDist

MINIMUM_DENOMINATOR = 1e-6
MAXIMUM_METRIC = 1e30


def estimate_bounded_value(measurement: float, noise_scale: float, *, limit: float = 1.0) -> float:
    """Return the posterior mean of a value from 0 to `limit`, given a `measurement` with normal noise.

    Clipping would instead show a noisy task as perfect in every version.
    """
    if noise_scale > 0:
        normal = NormalDist(min(max(measurement, -5 * noise_scale), limit + 5 * noise_scale), noise_scale)
        mass = normal.cdf(limit) - normal.cdf(0)
        measurement = normal.mean + normal.variance * (normal.pdf(0) - normal.pdf(limit)) / mass
    return min(max(measurement, 0.0), limit)


def compute_ratio(predicted: float, observed: float) -> float | None:
    return min(max(predicted / observed, 0.0), MAXIMUM_METRIC) if observed >= MINIMUM_DENOMINATOR else None
