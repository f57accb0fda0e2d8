"""A site's terms of a head's sum: the gradient and its change along the bias and the probes.

`mtfed.aggregation.heads` turns the sum into a step. Each subject's part is bounded, so that the noise of the
sum covers any one of them.
"""

import math
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.aggregation.heads import create_probes, get_units
from mtfed.aggregation.terms import BIAS_INPUT, NORM_FACTOR, SUBJECT_BOUND, Doubles
from mtfed.aggregation.weights import DEFAULT_SQUARED_ERROR, compute_row_gain
from mtfed.codec import Model
from mtfed.model.task_types import create_task_type
from mtfed.model.training.sampling import Rows
from mtfed.protocol.learning import TrainingDirective

_SHARED_CURVATURE_FRACTION = 0.4
"""The share of the federation's mean curvature in each row's. The exact one vanishes where a head is
confidently wrong, and the step would diverge there."""
_MAXIMUM_NORM = 4
_GRADIENT_BOUND = math.hypot(1, BIAS_INPUT)
"""The norm of the gradient of one row with an error of 1."""


@dataclass(frozen=True, kw_only=True)
class HeadRows:
    """A sample of one task's rows at a site."""

    embeddings: Tensor
    targets: Tensor
    weights: Tensor
    """Over the federation, a subject's weights add up to 1 on average. Every row counts equally."""
    subject_indexes: Rows
    subject_fraction: float = 1.0
    """The fraction of the site's subjects for which the sample stands."""


def compute_head_terms(task: str, base: Model, directive: TrainingDirective, rows: HeadRows) -> Doubles:
    """Return the `head` field of the task's terms, flattened and without noise."""
    return compute_subject_terms(task, base, directive, rows).sum(0).numpy().astype(np.float64)


def compute_subject_terms(task: str, base: Model, directive: TrainingDirective, rows: HeadRows) -> Tensor:
    """Return each subject's part of `compute_head_terms`, with a norm of at most `SUBJECT_BOUND`."""
    zeros = np.zeros(rows.embeddings.shape[1] + 1, np.float32)
    head = base.heads.get(task, zeros)
    task_type, squared_error = create_task_type(directive.tasks[task]), directive.squared_errors.get(task)
    state = directive.get_task_state(task)
    error_unit, curvature_unit = get_units(directive.tasks[task], squared_error, state.row_ratio)
    outputs = rows.embeddings @ torch.tensor(head[:-1]) + float(head[-1])
    shared_curvature = task_type.estimate_curvature(squared_error or DEFAULT_SQUARED_ERROR)
    curvatures = task_type.compute_curvatures(outputs).lerp(
        torch.tensor(shared_curvature), _SHARED_CURVATURE_FRACTION
    )

    embeddings = rows.embeddings / directive.embedding_norm
    norms = embeddings.norm(dim=1, keepdim=True)
    inputs = torch.nn.functional.pad(embeddings, (0, 1), value=BIAS_INPUT)
    probed = (
        embeddings
        @ torch.from_numpy(create_probes(head, base.training_heads.get(task, head), state)).float().T
    )
    # A long embedding gets a lower weight. That ignores the label, so the fixed point stays calibrated.
    errors = task_type.compute_gradients(outputs, rows.targets)[:, None] / error_unit / norms.clamp(min=1)
    curvatures = curvatures[:, None] / curvature_unit / norms.clamp(min=1)
    row_terms = torch.cat(
        [
            errors * inputs,
            curvatures * inputs,
            ((curvatures * probed)[:, :, None] * probed[:, None]).flatten(1),
            NORM_FACTOR / compute_row_gain(state.row_ratio) * norms.clamp(max=_MAXIMUM_NORM),
        ],
        dim=1,
    )
    weights = rows.weights * compute_row_gain(state.row_ratio)
    subject_terms = torch.zeros(int(rows.subject_indexes.max()) + 1, row_terms.shape[1])
    subject_terms.index_add_(0, torch.from_numpy(rows.subject_indexes), weights[:, None] * row_terms)
    # A clipped gradient biases the head, and a clipped curvature does not. So the gradient has priority.
    gradients, others = subject_terms.tensor_split([inputs.shape[1]], dim=1)
    gradients = gradients.renorm(p=2, dim=0, maxnorm=_GRADIENT_BOUND)
    limits = (SUBJECT_BOUND**2 - gradients.square().sum(1, keepdim=True)).sqrt()
    return torch.cat([gradients, others * (limits / others.norm(dim=1, keepdim=True)).clamp(max=1)], dim=1)
