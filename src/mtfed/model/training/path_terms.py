"""Each subject's terms for a linear path. `mtfed.learning.linear_path` reads their sums."""

import torch
from torch import Tensor
from torch.nn import functional

from mtfed.codec.linear_paths import BIAS_INDEX, FILTER_COUNT, WEIGHT_INDEXES
from mtfed.learning.linear_path import (
    CENTER_BOUND,
    CENTER_ROUND,
    CENTER_ROW,
    DIRECTION_ROW,
    FOLD_COUNT,
    FOLD_ROWS,
    NORM_ROUND,
    get_gradient_bound,
    get_moment_unit,
)
from mtfed.model.losses import TaskLoss
from mtfed.protocol.finishing import PathState
from mtfed.tasks.statistics import BIAS_INPUT


def get_path_bounds(state: PathState) -> dict[str, float]:
    return {"path_moment": 1.0, "path_center": CENTER_BOUND, "path_gradient": get_gradient_bound(state)}


def compute_path_terms(
    state: PathState,
    path: Tensor,
    loss: TaskLoss,
    *,
    inputs: Tensor,
    targets: Tensor,
    weights: Tensor,
    folds: Tensor,
    row_gain: float,
) -> dict[str, Tensor]:
    """Return each row's terms of the round's fields. A subject's `weights` add up to 1 on average."""
    weights = weights[:, None]
    if state.round_count == NORM_ROUND:
        squares = (inputs / state.input_norm).square().sum(1, keepdim=True)
        return {"path_moment": weights * squares / (1 + squares)}
    if state.round_count == CENTER_ROUND:
        return {"path_center": weights * inputs / state.input_norm}
    inputs = inputs - path[CENTER_ROW, WEIGHT_INDEXES]
    outputs = torch.addmm(path[FOLD_ROWS, BIAS_INDEX], inputs, path[FOLD_ROWS, WEIGHT_INDEXES].T)
    errors = loss.compute_gradients(outputs, targets[:, None]) * (folds[:, None] != torch.arange(FOLD_COUNT))
    inputs /= state.input_norm
    squares = (inputs @ path[DIRECTION_ROW, WEIGHT_INDEXES, None]).square()
    gradients = (row_gain * weights * errors)[:, :, None] * functional.pad(inputs, (0, 1), value=BIAS_INPUT)[
        :, None
    ]
    return {
        "path_moment": weights * squares / get_moment_unit(inputs.shape[1] // FILTER_COUNT),
        "path_gradient": gradients.flatten(1),
    }
