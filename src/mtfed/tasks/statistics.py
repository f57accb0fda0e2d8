"""What a site contributes to each task's sum. Every field adds across sites.

`TaskStatistics` are a NumPy record of float64 fields, or an array of one record for each output of a head
that has several. `flatten_statistics` gives them as the vector that is encoded, masked and summed.
"""

import functools
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from mtfed.protocol.validation import SUM_NAMES

TaskStatistics = NDArray[np.void]
Doubles = NDArray[np.float64]

PROBE_COUNT = 4
"""The number of directions along which a head's curvature is measured."""
BIAS_INPUT = 0.3
"""The constant input of a head's bias, where the embeddings have a mean norm of 1."""
OMITTED_INPUT = 0.4
"""The weight of the part of a row's error that the gradient omits, because its embedding is long."""
NORM_FACTOR = 0.05
"""The weight of an embedding's norm in a row's term."""
SUBJECT_BOUND = 1.1
"""The largest norm of one subject's part of the `head` field."""
NOISE_RATIO = 2
"""The standard deviation of a sum's noise, over the largest effect of one subject."""
CONSTANT_NOISE_VARIANCE = 0.6
"""A sum that rounds repeat also has noise that never changes, with up to this multiple of a round's variance.
See journal/repeated-sums.md."""
NOISE_SCALE = NOISE_RATIO * SUBJECT_BOUND
"""The standard deviation of the noise in each value of a task's summed `head` field."""
CLIPPED_FACTOR = 0.5
"""A subject adds this multiple of its gradient's relative excess over the bound to `clipped_sum`, for an
excess of up to 1. A regression's excess is the signed error that the gradient omits, over `get_excess_limit`.
The bias is corrected by it, because the largest errors of a long tail all have one sign."""
ERROR_LIMIT = 2.5
"""A regression error of this many times the task's RMS error counts like a binary error of 1."""
COUNT_NAMES = (
    "site_count",
    "subject_count",
    "perturbed_site_count",
    "perturbed_subject_count",
    "training_subject_count",
)
"""The counts in the `validation` field."""
_REVISION_NAME = "revised_subject_count"
"""A site's count of training subjects if its data was revised since the cycle started, and otherwise 0."""


def get_statistics_dtype(head_size: int | None, extra_fields: Mapping[str, int] = {}) -> np.dtype[np.void]:
    """Return the record type of a training round or, without `head_size`, of any other round.

    `extra_fields` has the lengths of the vectors that the learner adds in this round.
    """
    return _create_dtype(head_size, tuple(extra_fields.items()))


@functools.lru_cache(maxsize=256)
def _create_dtype(head_size: int | None, extra_fields: tuple[tuple[str, int], ...]) -> np.dtype[np.void]:
    fields: list[Any] = [
        ("validation", [(name, "<f8") for name in (*COUNT_NAMES, *SUM_NAMES, _REVISION_NAME)])
    ]
    if head_size is not None:
        head = [
            ("gradient", "<f8", (head_size,)),
            ("bias_curvatures", "<f8", (head_size,)),  # The gradient's change along the bias.
            ("omitted_error", "<f8"),  # See `OMITTED_INPUT`.
            ("probe_curvatures", "<f8", (PROBE_COUNT, PROBE_COUNT)),
            ("norm_sum", "<f8"),
        ]
        fields += [
            ("subject_count", "<f8"),
            ("row_count", "<f8"),
            ("squared_error_sum", "<f8"),  # Of the subjects' mean squared errors.
            ("clipped_sum", "<f8"),  # See `CLIPPED_FACTOR`.
            ("excess_noise_variance", "<f8"),  # From sites that send a sample, in units of `NOISE_SCALE`².
            ("head", head),
            ("training_delta", "<f8", (head_size,)),  # Times `subject_count`.
        ]
    return np.dtype(fields + [(name, "<f8", (length,)) for name, length in extra_fields])


def create_statistics(head_size: int | None, extra_fields: Mapping[str, int] = {}) -> TaskStatistics:
    return np.zeros((), get_statistics_dtype(head_size, extra_fields))


def list_outputs(statistics: TaskStatistics) -> list[TaskStatistics]:
    """Return a writable view of each output's record."""
    return [statistics.reshape(-1)[index, ...] for index in range(statistics.size)]


def average_outputs(statistics: TaskStatistics) -> TaskStatistics:
    """Return one record with the mean of the outputs' records. The result is the same on any CPU."""
    first, *others = list_outputs(statistics)
    values = sum(map(flatten_statistics, others), flatten_statistics(first)) / statistics.size
    return values.view(statistics.dtype).reshape(())


def compute_noise_scale(terms: TaskStatistics) -> float:
    """Return the standard deviation of the noise in each value of the `head` field of a task's sum."""
    return NOISE_SCALE * math.sqrt(1 + max(float(terms["excess_noise_variance"]), 0))


def compute_squared_error_bound(error_limit: float) -> float:
    """Return the most that a subject adds to `squared_error_sum`, which is not divided by the error unit."""
    return max(error_limit * error_limit, SUBJECT_BOUND)


def flatten_statistics(terms: TaskStatistics) -> Doubles:
    """Return a writable view of all values of `terms`, or of one of its fields."""
    return terms.reshape(-1).view(np.float64)


def describe_scalars(terms: TaskStatistics) -> dict[str, object]:
    """Return the scalar fields of `terms` by name, with a dictionary for each nested record."""
    terms = average_outputs(terms)
    fields = {name: terms[name] for name in terms.dtype.names or ()}
    return {
        name: describe_scalars(value) if value.dtype.names else value.item()
        for name, value in fields.items()
        if not value.ndim
    }
