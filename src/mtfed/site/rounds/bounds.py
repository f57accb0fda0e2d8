"""A site's bounds on its own result, which nobody else can see under masks. See journal/faulty-sites.md.

Training ends with `clip_deltas`, so a correct result is within every limit. Parts that exceed one after that
show a fault, and are divided by an estimate of its factor. Leaving the update out would lose the site's data,
which may be most of a task's. A statistic that still exceeds its `FieldLimits` has no such estimate, and a
value at its limit would still ruin the head, so the site refuses that result.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from statistics import geometric_mean

import numpy as np

from mtfed.codec.subspace import TAIL_TENSOR, reduce_layout
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.protocol.definition import Layout
from mtfed.protocol.errors import FormatError
from mtfed.protocol.masking import ENCODER_SEGMENT, INPUT_TENSOR
from mtfed.protocol.outputs import get_task_name, list_output_names
from mtfed.protocol.rounds import Assignment
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    NORM_FACTOR,
    SUBJECT_BOUND,
    Doubles,
    TaskStatistics,
    flatten_statistics,
    list_outputs,
)
from mtfed.updates.encoding import TrainingResult, measure_residues
from mtfed.updates.field_limits import list_oversized_fields
from mtfed.updates.limits import NOISE_SUBJECT_COUNT, compute_delta_limit, compute_residue_limit

_FIRST_ROUND_FACTOR = 8
"""The gradients of a task without a head are this many times the later ones."""
_ROUNDING_MARGIN = 1.001
_SAMPLING_MARGIN = 2
"""A head sample, which has hundreds of subjects, stands for less than this multiple of the site's."""
_TRAINING_DELTA_LIMIT = 1.4
"""For each subject and local step, at a `head_learning_rate` of 1."""
_TRAINING_NOISE_LIMIT = 32
"""About twice the largest noise of one step's weights, at a rate, a curvature and a norm of 1."""


class OversizedStatisticError(FormatError):
    """A result exceeds one of its `field_limits`."""


@dataclass(frozen=True)
class _Part:
    values: Doubles
    size: float
    usual_size: float
    limit: float

    @property
    def ratio(self) -> float:
        return self.size / self.usual_size

    @property
    def is_outlier(self) -> bool:
        return self.size > _ROUNDING_MARGIN * self.limit


def clip_deltas(
    layout: Layout,
    assignment: Assignment,
    result: TrainingResult,
    subject_counts: Mapping[str, float],
    *,
    largest_rms: float,
) -> TrainingResult:
    """Clip the results of the local steps to their limits. Valid data can exceed those, so this is no fault.

    No data gives the encoder's delta an RMS above `largest_rms`. Such a result is left to `bound_result`.
    """
    if assignment.code is None:
        return result
    tasks, coefficients = _copy_values(result)
    # Under a privacy budget the tail has its own noise. Otherwise only other sites' tails would cover it.
    names = (INPUT_TENSOR, TAIL_TENSOR) if result.release_cost else (INPUT_TENSOR,)
    for tensor, indexes in reduce_layout(layout, assignment.code.subspace).iterate_slices():
        if assignment.trains_only_inputs and tensor.name not in names:
            coefficients[indexes] = 0
    parts = list(
        _iterate_deltas(layout, assignment, replace(result, tasks=tasks), coefficients, subject_counts)
    )
    for part in parts if parts[-1].size <= _ROUNDING_MARGIN * largest_rms else ():
        if part.limit < part.size < math.inf:
            part.values[:] *= part.limit / part.size
    return replace(result, tasks=tasks, coefficients=coefficients.astype(np.float32))


def bound_result(
    layout: Layout, assignment: Assignment, result: TrainingResult, subject_counts: Mapping[str, float]
) -> TrainingResult:
    """Return a copy of `result` that the coordinator accepts, or raise `FormatError` if it is corrupt."""
    if assignment.code is not None:
        result = _repair_result(layout, assignment, result, subject_counts)
    if oversized_fields := list_oversized_fields(result.tasks, result.field_limits):
        output, path = oversized_fields[0]
        raise OversizedStatisticError(f"the statistic {path} of {output} exceeds the limit of any valid data")
    tasks, coefficients = _copy_values(result)
    for name, size in measure_residues(layout, assignment, result).items():
        if size > (limit := compute_residue_limit(assignment, name)):
            values = coefficients if name == ENCODER_SEGMENT else flatten_statistics(tasks[name])
            values *= limit / size
    return replace(result, tasks=tasks, coefficients=coefficients.astype(np.float32))


def _repair_result(
    layout: Layout, assignment: Assignment, result: TrainingResult, subject_counts: Mapping[str, float]
) -> TrainingResult:
    """Scale down and flag a result that no correct training gives."""
    (tasks, coefficients), factors, gradients = _copy_values(result), [], []
    for output, terms in _iterate_outputs(tasks):
        task = get_task_name(output)
        count = subject_counts[task]
        # The noise of a privacy budget can exceed any limit that follows from the count.
        norm_limit, gradient_limit = (
            result.field_limits.get((output, path), 0.0) for path in ("head.norm_sum", "head.gradient")
        )
        for part in _iterate_counts(terms, count, assignment.clip_factor, norm_limit):
            if part.is_outlier:
                factors.append(part.ratio)
                part.values[:] /= factors[-1]
        if not 0 <= terms["validation"]["site_count"] <= 10 * assignment.clip_factor:
            raise FormatError(f"the terms of task {task} are corrupt")
        # Each subject's part has a bounded norm, and the noise grows with the root of the length.
        gradient = terms["head"]["gradient"]
        limit = SUBJECT_BOUND * (
            _SAMPLING_MARGIN * count + NOISE_SUBJECT_COUNT + 4 * math.sqrt(len(gradient))
        )
        usual_size = 0.02 * _get_effective_count(assignment, task, count)
        limit = max(assignment.clip_factor * limit, gradient_limit)
        gradients.append(_Part(gradient, float(np.linalg.norm(gradient)), usual_size, limit))
    deltas = _iterate_deltas(layout, assignment, replace(result, tasks=tasks), coefficients, subject_counts)
    parts = [*gradients, *deltas]
    factors = factors or [part.ratio for part in parts if part.is_outlier]
    if not factors:
        return result
    factor = geometric_mean(factors)
    for part in parts:
        # A small part can have the fault and stay in range. It is then nearer to the factor than to 1.
        if part.is_outlier:
            part.values[:] *= min(1 / factor, part.limit / assignment.clip_factor / part.size)
        elif part.ratio > math.sqrt(factor):
            part.values[:] /= factor
    return replace(result, tasks=tasks, coefficients=coefficients.astype(np.float32), is_scaled_down=True)


def _copy_values(result: TrainingResult) -> tuple[dict[str, TaskStatistics], Doubles]:
    return {task: terms.copy() for task, terms in result.tasks.items()}, result.coefficients.astype(
        np.float64
    )


def _iterate_outputs(tasks: Mapping[str, TaskStatistics]) -> Iterator[tuple[str, TaskStatistics]]:
    """Yield each output's name and record."""
    for task, statistics in tasks.items():
        yield from zip(list_output_names(task, statistics.size), list_outputs(statistics), strict=True)


def _get_effective_count(assignment: Assignment, task: str, subject_count: float) -> float:
    return subject_count * (1 if task in assignment.directive.squared_errors else _FIRST_ROUND_FACTOR)


def _iterate_counts(
    terms: TaskStatistics, count: float, clip_factor: float, norm_limit: float
) -> Iterator[_Part]:
    limit = clip_factor * _SAMPLING_MARGIN * (count + NOISE_SUBJECT_COUNT)
    yield _Part(flatten_statistics(terms), float(terms["subject_count"]), count, limit)
    limit = max(SUBJECT_BOUND * limit, norm_limit) / NORM_FACTOR
    yield _Part(
        flatten_statistics(terms["head"]), float(terms["head"]["norm_sum"]) / NORM_FACTOR, count, limit
    )


def _iterate_deltas(
    layout: Layout,
    assignment: Assignment,
    result: TrainingResult,
    coefficients: Doubles,
    subject_counts: Mapping[str, float],
) -> Iterator[_Part]:
    """Yield the training heads' deltas of `result`, and last the encoder's `coefficients`."""
    code = assignment.code
    assert code is not None
    for output, terms in _iterate_outputs(result.tasks):
        task = get_task_name(output)
        delta, count = terms["training_delta"], subject_counts[task]
        yield _Part(
            delta,
            size=float(np.linalg.norm(delta)),
            usual_size=0.2 * _get_effective_count(assignment, task, count),
            limit=_compute_training_delta_limit(assignment, task, count, len(delta)),
        )
    sizes = [tensor.size for tensor in reduce_layout(layout, code.subspace).tensors]
    # Sampling noise dominates a delta, so a site's is that of the sum over the root of its weight.
    weight = math.fsum(assignment.task_shares.values()) or 1.0
    yield _Part(
        coefficients,
        size=math.sqrt(np.mean(np.square(coefficients / np.repeat(result.step_scales, sizes)))),
        usual_size=math.sqrt(np.average(np.square(code.expected_rms), weights=sizes) / weight),
        limit=compute_delta_limit(assignment),
    )


def _compute_training_delta_limit(assignment: Assignment, task: str, count: float, length: int) -> float:
    """The steps and their noise grow with the rate and the step count, and as the embeddings shrink."""
    directive = assignment.directive
    squared_error = directive.squared_errors.get(task, DEFAULT_SQUARED_ERROR)
    curvature = 1.0 if create_task_type(directive.tasks[task]).is_continuous else squared_error
    noise = (
        _TRAINING_NOISE_LIMIT
        * math.sqrt(length / directive.noise_site_counts[task])
        / math.pow(curvature, 0.7)
    )
    steps = assignment.clip_factor * _TRAINING_DELTA_LIMIT * (count + NOISE_SUBJECT_COUNT)
    rate_sum = max(directive.training.head_learning_rate * directive.training.step_count, 5)
    return rate_sum * (steps + noise) / min(directive.embedding_norm, 1)
