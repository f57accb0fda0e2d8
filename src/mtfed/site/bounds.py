"""A site's check of its own result, which nobody else can see under masks. See journal/faulty-sites.md.

A part that is far above its usual size is scaled down. Leaving the update out would lose the site's
data, which may be most of a task's.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from mtfed.aggregation.terms import NORM_FACTOR, Doubles, flatten_terms
from mtfed.aggregation.updates import TrainingResult
from mtfed.codec.subspace import reduce_layout
from mtfed.model.sampling import MAXIMUM_HEAD_SUBJECT_COUNT
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.rounds import Assignment

_NOISE_COUNT = 100
"""It is added to a site's subjects, to cover its noise."""


class _Scaler:
    def __init__(self, clip_factor: float) -> None:
        self.has_scaled = False
        self._clip_factor = clip_factor
        self._fault_factor: float | None = None

    def restore_count(self, values: Doubles, count: float, expected_count: float) -> None:
        """Scale down `values`, which have a `count` of subjects. That measures the fault's factor."""
        if count > self._clip_factor * 4 * (expected_count + _NOISE_COUNT):
            self._fault_factor, self.has_scaled = count / expected_count, True
            values /= self._fault_factor

    def limit_size(self, values: Doubles, size: float, *, low: float, highest: float) -> None:
        """Scale down by the measured factor or else to `low`, which does less harm than too large a size."""
        if size > self._clip_factor * highest:
            values /= max(self._fault_factor or size / low, size / highest)
            self.has_scaled = True


def bound_result(
    layout: Layout, assignment: Assignment, result: TrainingResult, subject_counts: Mapping[str, float]
) -> TrainingResult:
    """Return `result` or a copy that `is_scaled_down`. Raise `FormatError` if scaling cannot repair it."""
    if (code := assignment.code) is None:
        return result
    scaler = _Scaler(assignment.clip_factor)
    tasks = {task: terms.copy() for task, terms in result.tasks.items()}
    for task, terms in tasks.items():
        head, count = terms["head"], min(subject_counts[task], MAXIMUM_HEAD_SUBJECT_COUNT)
        scaler.restore_count(flatten_terms(terms), float(terms["subject_count"]), count)
        scaler.restore_count(flatten_terms(head), float(head["norm_sum"]) / NORM_FACTOR, count)
        for values, low, highest in ((head["gradient"], 0.004, 0.4), (terms["training_delta"], 0.05, 7)):
            size = float(np.linalg.norm(values)) / (count + _NOISE_COUNT)
            scaler.limit_size(values, size, low=low, highest=highest)
        if not 0 <= terms["validation"]["site_count"] <= 10 * assignment.clip_factor:
            raise FormatError(f"the terms of task {task} are corrupt")
    sizes = [tensor.size for tensor in reduce_layout(layout, code.subspace).tensors]
    coefficients, training = result.coefficients.astype(np.float64), assignment.directive.training
    scaler.limit_size(
        coefficients,
        math.sqrt(np.mean(np.square(coefficients / np.repeat(result.step_scales, sizes)))),
        low=math.sqrt(np.average(np.square(code.expected_rms), weights=sizes)),
        highest=40 * training.learning_rate * training.step_count,
    )
    if not scaler.has_scaled:
        return result
    return replace(result, tasks=tasks, coefficients=coefficients.astype(np.float32), is_scaled_down=True)
