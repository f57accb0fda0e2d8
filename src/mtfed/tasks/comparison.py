"""The sums of the paired comparison of a challenger with the incumbent, and the gain that they show.

A subject's *difference* is its squared error under the incumbent less that under the challenger, over a
bound, and within ±1. Its terms are that, its square and 1, times `TERM_WEIGHTS`.
"""

import math

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import PairedGain
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import CONSTANT_NOISE_VARIANCE, NOISE_RATIO, TaskStatistics

FIELD_NAME = "comparison"
TERM_WEIGHTS = (1.0, 0.5, 0.3)
TERM_BOUND = 1.16
"""The norm of `TERM_WEIGHTS`, rounded up."""
UNKNOWN_GAIN = PairedGain(value=0.0, standard_error=1.0)

_OUTCOME_BOUND = 0.5
"""A lower one would clip mostly the positives, and so favor the model with the lower risks."""
_CONTINUOUS_BOUND_FACTOR = 2
_MINIMUM_COUNT_RATIO = 5
"""A count of subjects below this multiple of its noise may be 0, so the gain is unknown."""


def compute_difference_bound(task: TaskSettings, squared_error: float) -> float:
    is_continuous = create_task_type(task).is_continuous
    return _CONTINUOUS_BOUND_FACTOR * squared_error if is_continuous else _OUTCOME_BOUND


def estimate_gain(
    task: TaskSettings, sums: TaskStatistics, *, squared_error: float, noise_ratio: float
) -> PairedGain:
    """Return the gain relative to `squared_error`. The sum has `noise_ratio` full sets of noise shares."""
    total, square_total, count = (
        value / weight for value, weight in zip(sums[FIELD_NAME].tolist(), TERM_WEIGHTS, strict=True)
    )
    noise_scale = NOISE_RATIO * TERM_BOUND * math.sqrt(noise_ratio * (1 + CONSTANT_NOISE_VARIANCE))
    if count < _MINIMUM_COUNT_RATIO * noise_scale / TERM_WEIGHTS[-1]:
        return UNKNOWN_GAIN
    unit = compute_difference_bound(task, squared_error) / (count * squared_error)
    error = math.sqrt(max(square_total, 0) + noise_scale * noise_scale)
    return PairedGain(value=unit * total, standard_error=unit * error)
