"""The largest norm that correct training gives each field of a task's statistics.

The code that computes a field states its limit, from the site's exact counts and the scale of its noise. So
no data, policy or setting exceeds one, and the comparison reveals nothing about a correct site. The limits
stay at the site. See journal/oversized-statistics.md.
"""

import math
from collections.abc import Mapping

import numpy as np

from mtfed.protocol.outputs import get_output_index, get_task_name
from mtfed.tasks.statistics import TaskStatistics, list_outputs

FieldLimits = dict[tuple[str, str], float]
"""By output and field. A nested field has a path such as "head.norm_sum"."""

_NOISE_MARGIN = 10
"""In standard deviations. A correct field exceeds its limit with a probability below 2e-22."""
_ROUNDING_MARGIN = 1.01


def compute_field_limit(largest_sum: float, noise_scale: float, length: int = 1) -> float:
    """Return the limit of `length` values with a norm of at most `largest_sum`, plus normal noise."""
    return _ROUNDING_MARGIN * largest_sum + noise_scale * (math.sqrt(length) + _NOISE_MARGIN)


def get_field(terms: TaskStatistics, path: str) -> TaskStatistics:
    for name in path.split("."):
        terms = terms[name]
    return terms


def list_oversized_fields(tasks: Mapping[str, TaskStatistics], limits: FieldLimits) -> list[tuple[str, str]]:
    """Return the keys of the `limits` that `tasks` exceed."""
    outputs = {task: list_outputs(statistics) for task, statistics in tasks.items()}
    return [
        (output, path)
        for (output, path), limit in limits.items()
        if (records := outputs.get(get_task_name(output)))
        and np.linalg.norm(get_field(records[get_output_index(output)], path)) > limit
    ]
