"""A site's check of its own result, which nobody else can see under masks. See journal/faulty-sites.md.

A part that is far above its usual size is scaled to a low one. Leaving the update out would lose the site's
data, which may be most of a task's.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from mtfed.aggregation.terms import NORM_FACTOR, Doubles, Terms, flatten_terms
from mtfed.aggregation.updates import TrainingResult
from mtfed.codec.subspace import reduce_layout
from mtfed.model.sampling import MAXIMUM_HEAD_SUBJECT_COUNT
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.rounds import Assignment

_NOISE_COUNT = 100
"""It is added to a site's subjects, to cover its noise."""


def bound_result(
    layout: Layout, assignment: Assignment, result: TrainingResult, subject_counts: Mapping[str, float]
) -> TrainingResult:
    """Return `result` or a copy that `is_scaled_down`. Raise `FormatError` if scaling cannot repair it."""
    divisors = []

    def scale_down(values: Doubles, size: float, *, usual: float, highest: float) -> None:
        """`highest` is the largest `size` of a correct site."""
        if size > assignment.clip_factor * highest:
            divisors.append(size / usual)
            values /= divisors[-1]

    def bound_terms(terms: Terms, count: float) -> None:
        head, padded_count = terms["head"], count + _NOISE_COUNT
        scale_down(flatten_terms(terms), float(terms["subject_count"]), usual=count, highest=4 * padded_count)
        norm_sum = float(head["norm_sum"]) / NORM_FACTOR
        scale_down(flatten_terms(head), norm_sum, usual=count, highest=4 * padded_count)
        for values, usual, highest in ((head["gradient"], 0.01, 0.4), (terms["training_delta"], 0.05, 7)):
            scale_down(values, float(np.linalg.norm(values)) / padded_count, usual=usual, highest=highest)

    tasks = {task: terms.copy() for task, terms in result.tasks.items()}
    coefficients = result.coefficients
    if assignment.code is not None:
        for task, terms in tasks.items():
            bound_terms(terms, min(subject_counts[task], MAXIMUM_HEAD_SUBJECT_COUNT))
        sizes = [tensor.size for tensor in reduce_layout(layout, assignment.code.subspace).tensors]
        values, training = coefficients.astype(np.float64), assignment.directive.training
        scale_down(
            values,
            math.sqrt(np.mean(np.square(values / np.repeat(result.step_scales, sizes)))),
            usual=math.sqrt(np.average(np.square(assignment.code.expected_rms), weights=sizes)),
            highest=40 * training.learning_rate * training.step_count,
        )
        coefficients = values.astype(np.float32)
    for task, terms in tasks.items():
        if not 0 <= terms["validation"]["site_count"] <= assignment.clip_factor * 10:
            raise FormatError(f"the terms of task {task} are corrupt")
    if not divisors:
        return result
    return replace(result, tasks=tasks, coefficients=coefficients, is_scaled_down=True)
