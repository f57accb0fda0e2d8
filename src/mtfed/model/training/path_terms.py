"""The sums of the subjects' bounded terms for a linear path, which `mtfed.learning.linear_path` reads."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from mtfed.codec.linear_paths import BIAS_INDEX, FILTER_COUNT, WEIGHT_INDEXES
from mtfed.learning.linear_path import (
    CENTER_ROUND,
    CENTER_ROW,
    DIRECTION_ROW,
    FOLD_COUNT,
    FOLD_ROWS,
    NORM_ROUND,
    RESIDUAL_DIRECTION_ROW,
    RESIDUAL_ROW,
    get_moment_unit,
    get_vector_bounds,
)
from mtfed.learning.residual_path import MOMENT_BOUND
from mtfed.model.linear_path import PathInputs, compute_path_outputs
from mtfed.model.losses import TaskLoss
from mtfed.model.training.subject_sums import sum_bounded_terms
from mtfed.protocol.finishing import PathState
from mtfed.runtime.compilation import compile_inexact_kernel
from mtfed.tasks.statistics import BIAS_INPUT, Doubles


def get_path_bounds(state: PathState) -> dict[str, float]:
    return {"path_moment": 1.0, "residual_moment": MOMENT_BOUND, **get_vector_bounds(state)}


def compute_fold_outputs(path: Tensor, inputs: PathInputs) -> Tensor:
    """Return each row's output of each fold's model, and last its centered input along the direction."""
    weights = torch.cat([path[FOLD_ROWS], path[DIRECTION_ROW, None]])[:, WEIGHT_INDEXES]
    biases = functional.pad(path[FOLD_ROWS, BIAS_INDEX], (0, 1)) - weights @ path[CENTER_ROW, WEIGHT_INDEXES]
    return inputs.multiply_weights(weights) + biases


def sum_path_terms(
    state: PathState,
    path: Tensor,
    loss: TaskLoss,
    *,
    inputs: PathInputs,
    rows: Tensor,
    head_outputs: Tensor,
    targets: Tensor,
    weights: Tensor,
    folds: Tensor,
    subject_indexes: NDArray[np.intp],
    row_gain: float,
) -> dict[str, Doubles]:
    """Return the round's fields for `rows` of `inputs`, which have all rows of their subjects, in order.

    The other arrays have one item for each of `rows`. A subject's `weights` add up to 1 on average.
    The residual omits the rows whose `head_outputs` are NaN.
    """
    batch, weights, bounds = inputs.batch, weights[:, None], get_path_bounds(state)

    def sum_moments(terms: Tensor, field: str = "path_moment") -> Doubles:
        return sum_bounded_terms(terms.numpy(), subject_indexes, bounds[field])

    def sum_inputs(factors: Tensor, shift: Tensor, field: str) -> Doubles:
        """Sum the outer products of `factors` and the scaled inputs, to which `shift` is added."""
        offsets = batch.row_indexes.numpy().searchsorted(np.arange(len(batch) + 1))
        sums = _sum_bounded_products(
            np.stack([offsets[rows.numpy()], offsets[rows.numpy() + 1], subject_indexes], 1),
            batch.codes.contiguous().numpy(),
            (inputs.values / state.input_norm).numpy(),
            shift.double().numpy(),
            factors.double().contiguous().numpy(),
            bounds[field],
        )
        return sums.ravel()

    if state.round_count == NORM_ROUND:
        entry_squares = (inputs.values / state.input_norm).square().sum(1)
        squares = torch.zeros(len(batch)).index_add_(0, batch.row_indexes, entry_squares)[rows, None]
        return {"path_moment": sum_moments(weights * squares / (1 + squares))}
    if state.round_count == CENTER_ROUND:
        return {
            "path_center": sum_inputs(weights, torch.zeros(FILTER_COUNT * batch.code_count), "path_center")
        }
    outputs = compute_fold_outputs(path, inputs)[rows]
    outputs, projections = outputs[:, :FOLD_COUNT], outputs[:, FOLD_COUNT:]
    errors = loss.compute_gradients(outputs, targets[:, None]) * (folds[:, None] != torch.arange(FOLD_COUNT))
    squares = (projections / state.input_norm).square() / get_moment_unit(batch.code_count)
    shift = functional.pad(-path[CENTER_ROW, WEIGHT_INDEXES] / state.input_norm, (0, 1), value=BIAS_INPUT)
    sums = {
        "path_moment": sum_moments(weights * squares),
        "path_gradient": sum_inputs(row_gain * weights * errors, shift, "path_gradient"),
    }
    if state.residual_annealing:
        weights = weights * ~head_outputs[:, None].isnan()
        outputs = compute_path_outputs(inputs, path[RESIDUAL_ROW, None])[rows]
        outputs += head_outputs[:, None].nan_to_num()
        errors = loss.compute_gradients(outputs, targets[:, None])
        sums["residual_gradient"] = sum_inputs(row_gain * weights * errors, shift[:-1], "residual_gradient")
        direction = path[RESIDUAL_DIRECTION_ROW, None, WEIGHT_INDEXES]
        projections = inputs.multiply_weights(direction)[rows] / state.input_norm + direction @ shift[:-1]
        moments = weights * loss.compute_curvatures(outputs) / state.curvature * projections.square()
        sums["residual_moment"] = sum_moments(moments, "residual_moment")
    return sums


def compile_path_kernel() -> None:
    rows, codes = np.empty((0, 3), np.int64), np.empty(0, np.int64)
    _sum_bounded_products(
        rows, codes, np.empty((0, FILTER_COUNT), np.float32), np.empty(0), np.empty((0, 1)), 1.0
    )


@compile_inexact_kernel
def _sum_bounded_products(
    rows: NDArray[np.int64],
    codes: NDArray[np.int64],
    values: NDArray[np.float32],
    shift: Doubles,
    factors: Doubles,
    bound: float,
) -> Doubles:
    """Return `sum_bounded_terms` of each row's outer product of its `factors` and its inputs plus `shift`.

    `rows` has each row's first entry, the end of its entries, and its subject. `shift` is the only dense
    part, and enters a subject's norm through two inner products, so the time follows the entries.
    """
    factor_count, shift_square = factors.shape[1], (shift * shift).sum()
    sums, terms = np.zeros((factor_count, len(shift))), np.zeros((factor_count, len(shift)))
    shift_sums, shift_terms = np.zeros(factor_count), np.zeros(factor_count)
    last_subjects, own_codes, code_count = np.full(len(shift), -1), np.empty(len(shift), np.int64), 0
    for row, (start, stop, subject) in enumerate(rows):
        for entry in range(start, stop):
            if last_subjects[codes[entry]] != subject:
                last_subjects[codes[entry]], own_codes[code_count] = subject, codes[entry]
                code_count += 1
            for index in range(factor_count):
                for column in range(FILTER_COUNT):
                    value = factors[row, index] * values[entry, column]
                    terms[index, FILTER_COUNT * codes[entry] + column] += value
        shift_terms += factors[row]
        if row + 1 < len(rows) and rows[row + 1, 2] == subject:
            continue
        square = shift_square * (shift_terms * shift_terms).sum()
        for index in range(factor_count):
            for code in own_codes[:code_count]:
                for column in range(FILTER_COUNT * code, FILTER_COUNT * (code + 1)):
                    term = terms[index, column]
                    square += term * (term + 2 * shift_terms[index] * shift[column])
        is_finite, scale = np.isfinite(square), bound / np.sqrt(max(square, bound * bound))
        for index in range(factor_count):
            shift_sums[index] += scale * shift_terms[index] if is_finite else 0.0
            for code in own_codes[:code_count]:
                for column in range(FILTER_COUNT * code, FILTER_COUNT * (code + 1)):
                    sums[index, column] += scale * terms[index, column] if is_finite else 0.0
                    terms[index, column] = 0
        shift_terms[:], code_count = 0, 0
    return sums + shift_sums.reshape(-1, 1) * shift
