"""The heads' part of a release under a privacy budget, and the statistics that follow from it."""

import math

import numpy as np
import torch
from torch import Tensor

from mtfed.learning import budget_weights
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.clipped_gradients import PublicHeads, sanitize_values
from mtfed.model.training.field_limits import (
    count_training_subjects,
    limit_head_sums,
    limit_weight_terms,
    set_field_limit,
)
from mtfed.model.training.head_terms import HeadRows, compute_subject_terms
from mtfed.model.training.joint_bound import sum_clipped_terms
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.subject_rows import SubjectRows
from mtfed.protocol.learning import TaskState
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    NOISE_SCALE,
    NORM_FACTOR,
    SUBJECT_BOUND,
    Doubles,
    compute_squared_error_bound,
    create_statistics,
    flatten_statistics,
)

_SQUARED_ERROR_FACTOR = 0.5
"""The weight of a subject's squared error in its terms."""
_ROW_COUNT_FACTOR = 0.1
"""The weight of a subject's rows beyond its first in its terms, relative to the task's rows per subject."""
_MAXIMUM_RELATIVE_ROW_COUNT = 5.0
_SIGNIFICANT_NOISE_RATIO = 3.5
_SCALAR_COUNT = 3
"""A task's head terms are followed by its clipped sum, its rows and its squared error."""
_TERM_VARIANCE = 0.01
"""About the variance that one subject adds to one of the larger directions of a head's gradient."""
_MAXIMUM_NOISE_SCALE = 4 * NOISE_SCALE
"""Of a site's terms of one of the `budget_only_tasks`. Ten rounds at an epsilon of 2 have about this much."""
_MAXIMUM_BIAS_STEP = 3.0
_NOISE_MARGIN = 4
"""In standard deviations."""


def sum_head_terms(
    context: RoundContext, public: PublicHeads, sample: SubjectRows, embeddings: Tensor
) -> Tensor:
    """Return `sum_clipped_terms` of each task's head terms and scalars."""
    targets, row_counts, subject_indexes = sample.targets, sample.row_counts, sample.subject_indexes
    squared_errors = _SQUARED_ERROR_FACTOR * public.compute_errors(embeddings, targets).square()
    size = len(flatten_statistics(create_statistics(public.heads.shape[1])["head"]))
    terms = torch.zeros(
        subject_indexes.max(initial=-1) + 1, len(public.heads), size + _SCALAR_COUNT, dtype=torch.float64
    )
    for index, name in enumerate(context.directive.loss_weights):
        if len(rows := np.flatnonzero(~targets[:, index].isnan().numpy())):
            weights, row_ratio = row_counts[rows, index], context.directive.get_task_state(name).row_ratio
            subjects, indexes = np.unique(subject_indexes[rows], return_inverse=True)
            counts = torch.bincount(torch.from_numpy(indexes), weights)
            relative_counts = ((counts - 1) / (row_ratio or 1)).clamp(max=_MAXIMUM_RELATIVE_ROW_COUNT)
            error_sums = torch.bincount(torch.from_numpy(indexes), weights * squared_errors[rows, index])
            head_rows = HeadRows(
                embeddings=embeddings[rows],
                targets=targets[rows, index],
                weights=weights / (row_ratio or counts[indexes]),
                subject_indexes=indexes,
            )
            parts = map(
                sanitize_values,
                compute_subject_terms(name, context.inputs.base, context.directive, head_rows),
            )
            terms[subjects, index] = torch.column_stack(
                [*parts, _ROW_COUNT_FACTOR * relative_counts, error_sums / counts]
            )
    return sum_clipped_terms(terms, public.heads.shape[1])


def add_noisy_statistics(
    context: RoundContext,
    name: str,
    sums: Doubles,
    *,
    noise_scale: float,
    gain: float,
    error_limit: float,
    current_count: float,
    registered_count: float,
) -> None:
    """Weigh a task's released `sums`, so that they count like as many exact subjects as are as precise.

    The task's sum needs this site's share of noise anyway, so the weight is at least that of this share.
    Without exact sites it is higher, because one that falls with the count would ignore the small sites.
    The noise of `sums` is from `noise_scale` to about `gain` times that, and only the former counts.
    """
    directive, key = context.directive, context.key
    # The round's limits follow from the registered count, so the sums of more subjects are scaled to it.
    count = min(current_count, registered_count)
    sums, noise_scale = count / current_count * sums, count / current_count * noise_scale
    share = NOISE_SCALE / math.sqrt(directive.noise_site_counts[name])
    noise_limit = _MAXIMUM_NOISE_SCALE if name in directive.budget_only_tasks else share
    weight = min(max(count / (count + noise_scale**2 / _TERM_VARIANCE), noise_limit / noise_scale), 1)
    if budget_weights.FIELD_NAME in directive.extra_fields.get(name, {}):
        context.statistics[name][budget_weights.FIELD_NAME] = budget_weights.create_weight_terms(
            weight=weight, subject_count=count, noise_scale=noise_scale
        )
        if budget_gain := directive.get_task_state(name).budget_gain:
            weight += budget_gain * (1 - weight)
            noise_limit = max(noise_limit, weight * noise_scale)
    factor = weight / _estimate_growth(context, sums, count, gain * noise_scale)
    missing_scale = math.sqrt(max(share**2 - (factor * noise_scale) ** 2, 0))
    sums = factor * sums + missing_scale * draw_normal_vector(derive_key(key, name), len(sums))

    terms, state = context.statistics[name], directive.get_task_state(name)
    terms["subject_count"] = weight * count
    clipped_sum, row_sum, squared_error_sum = sums[-_SCALAR_COUNT:]
    # A sum that could be only noise leaves the row ratio to the other sites.
    threshold, row_ratio = (
        _SIGNIFICANT_NOISE_RATIO * max(weight * gain * noise_scale, share),
        state.row_ratio or 1,
    )
    terms["row_count"] = weight * count * row_ratio
    if row_sum > threshold:
        terms["row_count"] = weight * count + row_ratio * row_sum / _ROW_COUNT_FACTOR
    # Many small sites' clipped sums are significant together, with the noise that they state.
    stated_scale = min(max(factor * noise_scale, share), noise_limit)
    terms["excess_noise_variance"] = (stated_scale**2 - share**2) / NOISE_SCALE**2
    noise_ratio = max(factor * noise_scale / stated_scale, 1)
    terms["clipped_sum"] = clipped_sum / (1 if abs(clipped_sum) > threshold else noise_ratio)
    # The other sites' errors have a limit that grows with the task's, and so does the share of noise.
    other_limit = create_task_type(directive.tasks[name]).get_units(
        directive.squared_errors.get(name), TaskState()
    )[0]
    unit = error_limit**2 / _SQUARED_ERROR_FACTOR
    ratio = compute_squared_error_bound(other_limit) / SUBJECT_BOUND / unit
    (draw,) = draw_normal_vector(derive_key(key, "squared error", name), 1)
    terms["squared_error_sum"] = unit * (squared_error_sum + share * math.sqrt(max(ratio**2 - 1, 0)) * draw)
    flatten_statistics(terms["head"])[:] = sums[:-_SCALAR_COUNT]
    if name not in context.inputs.base.heads or state.warmup_round_count:
        # The head follows the training head, whose bias needs a Newton step to reach the mean label.
        error_unit, curvature_unit = create_task_type(directive.tasks[name]).get_units(
            directive.squared_errors.get(name), state
        )
        curvature = curvature_unit * max(terms["head"]["bias_curvatures"][-1], weight * noise_scale)
        step = -error_unit * terms["head"]["gradient"][-1] / curvature
        terms["training_delta"][-1] = weight * count * step.clip(-_MAXIMUM_BIAS_STEP, _MAXIMUM_BIAS_STEP)

    # The limits stay at the site, so they can use the exact count. `sums` has these multiples of both parts.
    term_count = factor * gain * count / current_count * count_training_subjects(context, name)
    term_noise = math.hypot(factor * gain * noise_scale, missing_scale)
    limit_head_sums(context, name, subject_count=term_count, noise_scale=term_noise)
    # The omitted errors add to the gradient's noise, and `_estimate_growth` has limited it.
    gradient_noise = weight * gain * noise_scale + missing_scale
    set_field_limit(context, name, "head.gradient", weight * SUBJECT_BOUND * count, gradient_noise)
    limit_weight_terms(context, name, subject_count=count, noise_scale=noise_scale)
    set_field_limit(context, name, "subject_count", weight * count)
    set_field_limit(context, name, "excess_noise_variance", (noise_limit / NOISE_SCALE) ** 2)
    row_limit = weight * count * max(row_ratio, 1) + row_ratio * _MAXIMUM_RELATIVE_ROW_COUNT * term_count
    set_field_limit(context, name, "row_count", row_limit, row_ratio * term_noise / _ROW_COUNT_FACTOR)
    error_noise = unit * math.hypot(term_noise, share * ratio)
    set_field_limit(context, name, "squared_error_sum", error_limit**2 * term_count, error_noise)


def _estimate_growth(context: RoundContext, sums: Doubles, count: float, noise_scale: float) -> float:
    """Return how far the released `sums` exceed those of `count` subjects. Noise can hide a growth."""
    head = create_statistics(context.encoder.layout.head_size)["head"]
    flatten_statistics(head)[:] = sums[:-_SCALAR_COUNT]
    norm_sum = float(head["norm_sum"]) - _NOISE_MARGIN * noise_scale
    noise_norm = (math.sqrt(len(head["gradient"])) + _NOISE_MARGIN) * noise_scale
    gradient_norm = float(np.linalg.norm(head["gradient"])) - noise_norm
    return max(norm_sum / (2 * NORM_FACTOR * count), gradient_norm / (SUBJECT_BOUND * count), 1)
