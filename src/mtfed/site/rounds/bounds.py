"""A site's check of its own result, which nobody else can see under masks. See journal/faulty-sites.md.

The parts that are far above their usual size are divided by an estimate of the fault's factor. Leaving the
update out would lose the site's data, which may be most of a task's.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from statistics import geometric_mean

import numpy as np

from mtfed.aggregation.terms import NORM_FACTOR, Doubles, Terms, flatten_terms
from mtfed.aggregation.updates import TrainingResult, estimate_largest_delta
from mtfed.codec.subspace import reduce_layout
from mtfed.model.training.sampling import MAXIMUM_HEAD_SUBJECT_COUNT
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.rounds import Assignment

_NOISE_COUNT = 100
"""It is added to a site's subjects, to cover its noise."""
_FIRST_ROUND_FACTOR = 8
"""The gradients of a task without a head are this many times the later ones."""


@dataclass(frozen=True)
class _Part:
    values: Doubles
    size: float
    usual_size: float
    highest_size: float
    """That of a correct site."""
    indicates_fault: bool = True
    """False if a correct site can be far above `highest_size`. The part is then scaled without a flag."""

    @property
    def ratio(self) -> float:
        return self.size / self.usual_size


def bound_result(
    layout: Layout, assignment: Assignment, result: TrainingResult, subject_counts: Mapping[str, float]
) -> TrainingResult:
    """Return `result` or a copy that is scaled down. Raise `FormatError` if scaling cannot repair it."""
    if (code := assignment.code) is None:
        return result
    tasks = {task: terms.copy() for task, terms in result.tasks.items()}
    coefficients, directive = result.coefficients.astype(np.float64), assignment.directive
    sampled_fraction = min(MAXIMUM_HEAD_SUBJECT_COUNT / max(subject_counts.values()), 1)
    counts = {task: sampled_fraction * subject_counts[task] for task in tasks}

    def iterate_counted_parts(terms: Terms, count: float) -> Iterator[_Part]:
        highest_count = 4 * (count + _NOISE_COUNT)
        yield _Part(flatten_terms(terms), float(terms["subject_count"]), count, highest_count)
        head = terms["head"]
        yield _Part(flatten_terms(head), float(head["norm_sum"]) / NORM_FACTOR, count, highest_count)

    def iterate_deltas() -> Iterator[_Part]:
        for task, terms in tasks.items():
            has_head = task in directive.squared_errors
            count = counts[task] * (1 if has_head else _FIRST_ROUND_FACTOR)
            for values, usual, highest, indicates_fault in (
                (terms["head"]["gradient"], 0.02, 0.4, True),
                (terms["training_delta"], 0.2, 7, has_head),
            ):
                yield _Part(
                    values,
                    float(np.linalg.norm(values)),
                    usual * count,
                    highest * (counts[task] + _NOISE_COUNT),
                    indicates_fault,
                )
        sizes = [tensor.size for tensor in reduce_layout(layout, code.subspace).tensors]
        yield _Part(
            coefficients,
            size=math.sqrt(np.mean(np.square(coefficients / np.repeat(result.step_scales, sizes)))),
            usual_size=math.sqrt(np.average(np.square(code.expected_rms), weights=sizes)),
            highest_size=estimate_largest_delta(directive, counts),
        )

    factors = []
    for task, terms in tasks.items():
        for part in iterate_counted_parts(terms, counts[task]):
            if part.size > assignment.clip_factor * part.highest_size:
                factors.append(part.ratio)
                part.values[:] /= factors[-1]
        if not 0 <= terms["validation"]["site_count"] <= 10 * assignment.clip_factor:
            raise FormatError(f"the terms of task {task} are corrupt")
    deltas = list(iterate_deltas())
    outliers = [part for part in deltas if part.size > assignment.clip_factor * part.highest_size]
    is_faulty = bool(factors) or any(part.indicates_fault for part in outliers)
    factors = factors or [part.ratio for part in outliers]
    if not factors:
        return result
    factor = geometric_mean(factors)
    for part in deltas:
        # A small part can have the fault and stay in range. It is then nearer to the factor than to 1.
        if part.ratio > math.sqrt(factor) or part.size > assignment.clip_factor * part.highest_size:
            part.values[:] /= max(factor, part.size / part.highest_size)
    return replace(
        result, tasks=tasks, coefficients=coefficients.astype(np.float32), is_scaled_down=is_faulty
    )
