"""Expanding one binary label per stay into one label per hour."""

import numpy as np
import polars as pl

from mtfed.simulation.synthetic.catalog import Variant

_MAXIMUM_ROW_COUNT = 40


def expand_hourly_labels(
    generator: np.random.Generator, stays: pl.DataFrame, variant: Variant
) -> pl.DataFrame:
    """Return a heavy-tailed number of hourly rows per stay, the last at the stay's `prediction_time`.

    The onset of a positive stay follows its last row. A row is positive if the onset is within
    `variant.horizon_hours` of it.
    """
    if variant.size_distribution == "pareto":
        durations = 2 + 9 * generator.pareto(2.3, stays.height)
    else:
        durations = generator.lognormal(np.log(5), 0.9, stays.height)
    row_counts = np.minimum(np.ceil(durations), _MAXIMUM_ROW_COUNT).astype(np.int64)
    onset_hours = generator.uniform(0, variant.horizon_hours, stays.height)
    stay_indexes = np.repeat(np.arange(stays.height), row_counts)
    hours_to_last_row = row_counts.cumsum()[stay_indexes] - 1 - np.arange(len(stay_indexes))
    is_within_horizon = hours_to_last_row + onset_hours[stay_indexes] <= variant.horizon_hours
    return stays[stay_indexes].with_columns(
        pl.col("prediction_time") - pl.duration(hours=pl.lit(hours_to_last_row)),
        pl.col("label") * pl.Series(is_within_horizon),
    )
