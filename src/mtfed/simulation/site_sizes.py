"""Heavy-tailed site sizes."""

import statistics
from typing import Literal

import numpy as np
from numpy.typing import NDArray

_LOGNORMAL_SIGMA = 1.2
_PARETO_SHAPE = 1.3


def draw_site_sizes(
    generator: np.random.Generator,
    *,
    site_count: int,
    subject_count: int,
    minimum_size: int,
    distribution: Literal["lognormal", "pareto"] = "lognormal",
    sigma: float = _LOGNORMAL_SIGMA,
) -> NDArray[np.int64]:
    """Divide `subject_count` among the sites. Evenly spaced quantiles give every seed the same tail."""
    quantiles = (generator.permutation(site_count) + 0.5) / site_count
    if distribution == "pareto":
        weights = quantiles ** (-1 / _PARETO_SHAPE) - 0.9
    else:
        weights = np.exp([statistics.NormalDist(0, sigma).inv_cdf(value) for value in quantiles])
    return minimum_size + generator.multinomial(
        subject_count - minimum_size * site_count, weights / weights.sum()
    )
