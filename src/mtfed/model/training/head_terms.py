"""A site's terms of a head's sum: the gradient and its change along the bias and the probes.

`mtfed.learning.heads` turns the sum into a step. Each subject's part is bounded, so that the noise of the
sum covers any one of them.
"""

import math
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, split_head
from mtfed.learning.heads import create_probes, get_excess_limit
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR, compute_row_gain
from mtfed.model.losses import create_task_loss
from mtfed.model.training.sampling import Rows
from mtfed.protocol.learning import TrainingDirective
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    BIAS_INPUT,
    CLIPPED_FACTOR,
    NORM_FACTOR,
    OMITTED_INPUT,
    SUBJECT_BOUND,
    TaskStatistics,
    flatten_statistics,
)

_SHARED_CURVATURE_FRACTION = 0.4
"""The share of the federation's mean curvature in each row's. The exact one vanishes where a head is
confidently wrong, and the step would diverge there."""
_MAXIMUM_NORM = 4
NORM_BOUND = NORM_FACTOR * _MAXIMUM_NORM
_GRADIENT_BOUND = math.hypot(1, BIAS_INPUT)
"""The norm of the gradient of one row with an error of 1."""


@dataclass(frozen=True, kw_only=True)
class HeadRows:
    """A sample of one task's rows at a site."""

    embeddings: Tensor
    targets: Tensor
    weights: Tensor
    """Over the federation, a subject's weights add up to 1 on average. See `learning.row_weights`."""
    subject_indexes: Rows
    expansion_factor: float = 1.0
    """The site's sums are this multiple of the sample's."""


def add_head_terms(
    terms: TaskStatistics, task: str, base: Model, directive: TrainingDirective, rows: HeadRows
) -> None:
    """Put the sample's `head` and `clipped_sum` into the task's `terms`, without noise."""
    subject_terms, clipped_terms = compute_subject_terms(task, base, directive, rows)
    flatten_statistics(terms["head"])[:] = subject_terms.sum(0).numpy()
    terms["clipped_sum"] = float(clipped_terms.sum())


def compute_subject_terms(
    task: str, base: Model, directive: TrainingDirective, rows: HeadRows
) -> tuple[Tensor, Tensor]:
    """Return each subject's part of `head`, flattened and within `SUBJECT_BOUND`, and of `clipped_sum`."""
    zeros = np.zeros(rows.embeddings.shape[1] + 1, np.float32)
    head = base.heads.get(task, zeros)
    task_loss, squared_error = create_task_loss(directive.tasks[task]), directive.squared_errors.get(task)
    state = directive.get_task_state(task)
    error_unit, curvature_unit = create_task_type(directive.tasks[task]).get_units(squared_error, state)
    outputs = rows.embeddings @ torch.tensor(split_head(head).weights[0]) + float(split_head(head).bias[0])
    shared_curvature = task_loss.task_type.estimate_curvature(squared_error or DEFAULT_SQUARED_ERROR)
    curvatures = task_loss.compute_curvatures(outputs).lerp(
        torch.tensor(shared_curvature), _SHARED_CURVATURE_FRACTION
    )

    embeddings = rows.embeddings / directive.embedding_norm
    norms = embeddings.norm(dim=1, keepdim=True)
    inputs = torch.nn.functional.pad(embeddings, (0, 1), value=BIAS_INPUT)
    probed = (
        embeddings
        @ torch.from_numpy(create_probes(head, base.training_heads.get(task, head), state)).float().T
    )
    # A long embedding gets a lower weight. The bias also gets the rest, because such rows have high risks.
    errors = task_loss.compute_gradients(outputs, rows.targets)[:, None] / error_unit
    curvatures = curvatures[:, None] / curvature_unit / norms.clamp(min=1)
    row_terms = torch.cat(
        [
            errors,
            OMITTED_INPUT * (errors - errors / norms.clamp(min=1)),
            errors / norms.clamp(min=1) * inputs,
            curvatures * inputs,
            ((curvatures * probed)[:, :, None] * probed[:, None]).flatten(1),
            NORM_FACTOR / compute_row_gain(state.row_ratio) * norms.clamp(max=_MAXIMUM_NORM),
        ],
        dim=1,
    )
    weights = rows.weights * compute_row_gain(state.row_ratio)
    subject_terms = torch.zeros(int(rows.subject_indexes.max()) + 1, row_terms.shape[1])
    subject_terms.index_add_(0, torch.from_numpy(rows.subject_indexes), weights[:, None] * row_terms)
    # Only the deviation from the assumed norm has the subject's weight, so no clipping moves the fixed point.
    subject_terms[:, -1] += NORM_FACTOR * (1 - torch.from_numpy(rows.subject_indexes).bincount(rows.weights))
    errors, *parts = subject_terms.tensor_split([1, 2 + inputs.shape[1], -1], dim=1)
    (gradients, curvatures, norms), excesses = _bound_subject_terms(*parts)
    omitted_errors, gradients = gradients.tensor_split([1], dim=1)
    bias_curvatures, probe_curvatures = curvatures.tensor_split([inputs.shape[1]], dim=1)
    if task_loss.task_type.is_continuous:
        kept_errors = gradients[:, -1:] / BIAS_INPUT + omitted_errors / OMITTED_INPUT
        excesses = (errors - kept_errors) / get_excess_limit(squared_error)
    bounded_terms = torch.cat([gradients, bias_curvatures, omitted_errors, probe_curvatures, norms], dim=1)
    return bounded_terms, CLIPPED_FACTOR * excesses.clamp(-1, 1)


def _bound_subject_terms(gradients: Tensor, curvatures: Tensor, norms: Tensor) -> tuple[list[Tensor], Tensor]:
    """Return the bounded terms, and each gradient's relative excess over its bound.

    The curvatures get what the others leave of the bound: a clipped gradient biases the head, and a clipped
    norm the next round's units. They also get the gradient's factor, as in iteratively reweighted least
    squares. The step then removes an error of any size, and not just the part that is within the bound.
    """
    ratios = (gradients.norm(dim=1, keepdim=True) / _GRADIENT_BOUND).clamp(min=1)
    gradients, norms = gradients / ratios, norms.clamp(2 * NORM_FACTOR - NORM_BOUND, NORM_BOUND)
    limits = (SUBJECT_BOUND**2 - gradients.square().sum(1, keepdim=True) - norms.square()).sqrt()
    divisors = ratios.maximum(curvatures.norm(dim=1, keepdim=True) / limits)
    return [gradients, curvatures / divisors, norms], ratios - 1
