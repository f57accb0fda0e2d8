"""Each subject's terms of a finishing round. `mtfed.learning.stacking` reads their sums."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from mtfed.learning.stacking import (
    CURVATURE_BOUND,
    FULL_WEIGHT_NORM,
    GRADIENT_BOUND,
    INPUT_WEIGHTS,
    LENDER_WEIGHTS,
    MEAN_BOUND,
    MEAN_WEIGHTS,
)
from mtfed.model.losses import TaskLoss
from mtfed.protocol.finishing import FinishingState
from mtfed.tasks.statistics import Doubles


@dataclass(frozen=True)
class FinishingSum:
    bound: float
    spends_budget: bool = True
    """Under a privacy budget all subjects are held out, so the sums of the other subjects have no terms."""
    is_expanded: bool = True
    """Whether it has training subjects, whose sample stands for all. Validation subjects do not."""


SUMS = {
    "validation_gradient": FinishingSum(GRADIENT_BOUND, is_expanded=False),
    "fold_gradient": FinishingSum(GRADIENT_BOUND, spends_budget=False),
    "finishing_curvature": FinishingSum(CURVATURE_BOUND),
    "finishing_mean": FinishingSum(MEAN_BOUND),
    "fold_variance": FinishingSum(CURVATURE_BOUND, spends_budget=False),
    "fold_lender": FinishingSum(GRADIENT_BOUND, spends_budget=False),
}
BOUNDS = {field: item.bound for field, item in SUMS.items()}


@dataclass(frozen=True, kw_only=True)
class ScoredRows:
    """One task's rows, in float64."""

    head_outputs: Tensor
    path_outputs: Tensor
    fold_outputs: Tensor
    """Those of the path's fold model that omits the row's subject."""
    lender_outputs: Tensor | None = None
    """Those of the head of `FinishingState.lender`."""
    targets: Tensor
    weights: Tensor
    """Over the federation, a subject's weights add up to 1 on average."""
    subject_indexes: Tensor
    is_held_out: bool
    """Whether the encoder cannot have memorized the subjects."""


def compute_finishing_terms(state: FinishingState, loss: TaskLoss, rows: ScoredRows) -> dict[str, Doubles]:
    """Return each field's `[subject_count, value_count]`. A subject's terms depend on no other subject."""

    def sum_subjects(values: Tensor) -> Tensor:
        sums = values.new_zeros(int(rows.subject_indexes.numpy().max(initial=-1)) + 1, values.shape[1])
        return sums.index_add_(0, rows.subject_indexes, rows.weights[:, None] * values)

    def evaluate_model(path: Tensor, coefficients: tuple[float, ...], size: int) -> list[Tensor]:
        """Return each row's error, curvature, and their products with `size` standardized values."""
        ones, limit = torch.ones_like(path), state.path_limit
        values = torch.stack([ones, path.clamp(-limit, limit), rows.head_outputs], dim=1)
        outputs = (values @ values.new_tensor(coefficients))[:, None]
        errors = loss.compute_gradients(outputs, rows.targets[:, None])
        curvatures = loss.compute_curvatures(outputs) / state.curvature_unit
        inputs = (values @ values.new_tensor(INPUT_WEIGHTS[:, None] * state.basis).T)[:, :size]
        weighted = inputs / (inputs[:, 1:].norm(dim=1, keepdim=True) / FULL_WEIGHT_NORM).clamp(min=1)
        first, second = np.triu_indices(size)
        products = curvatures * weighted[:, first] * inputs[:, second]
        return [errors, curvatures, errors / state.error_limit * weighted, products]

    errors, curvatures, gradients, products = evaluate_model(rows.path_outputs, state.coefficients, 3)
    fold_errors, fold_curvatures, fold_gradients, fold_products = evaluate_model(
        rows.fold_outputs, state.fold_coefficients, 2
    )
    is_held_out, ones = rows.is_held_out, torch.ones_like(errors)
    kept_errors = state.kept_error_fraction * loss.compute_gradients(rows.head_outputs, rows.targets)[:, None]
    means = [
        sum_subjects((errors - kept_errors) / state.mean_error_limit).clamp(-1, 1),
        sum_subjects(curvatures),
        sum_subjects((errors if is_held_out else fold_errors) / state.error_limit).square().clamp(max=1),
        sum_subjects(curvatures if is_held_out else fold_curvatures),
        sum_subjects(torch.cat([ones, ones * is_held_out], dim=1)),
    ]
    # The error keeps its part of the bound, because scaling down a long stay's would bias the mean.
    errors, others = (torch.cat(means, dim=1) * torch.tensor(MEAN_WEIGHTS)).tensor_split([1], dim=1)
    others /= (others.norm(dim=1, keepdim=True) / (MEAN_BOUND**2 - errors.square()).sqrt()).clamp(min=1)
    products = sum_subjects(torch.cat([products, fold_products * (not is_held_out)], dim=1))
    weights = torch.ones_like(errors)
    if loss.task_type.is_continuous:  # Newton steps overshoot if a long tail's curvature is clipped alone.
        weights /= (products.norm(dim=1, keepdim=True) / CURVATURE_BOUND).clamp(min=1)
    path, fold = (
        state.basis[1][0] + state.basis[1][1] * outputs.clamp(-state.path_limit, state.path_limit)
        for outputs in (rows.path_outputs, rows.fold_outputs)
    )
    squares = fold_curvatures * torch.stack([path, fold - path], dim=1).square()
    lender = torch.zeros_like(fold_errors)
    if state.lender and rows.lender_outputs is not None:
        lender = (rows.lender_outputs[:, None] - state.lender.output_mean) / state.lender.output_deviation
        lender = lender.clamp(-FULL_WEIGHT_NORM, FULL_WEIGHT_NORM)
    lender_terms = lender * torch.cat([fold_errors / state.error_limit, fold_curvatures * lender], dim=1)
    terms = [
        weights * sum_subjects(gradients * is_held_out),
        weights * sum_subjects(fold_gradients * (not is_held_out)),
        products,
        torch.cat([errors, others], dim=1),
        sum_subjects(squares * (not is_held_out)),
        sum_subjects(lender_terms * torch.tensor(LENDER_WEIGHTS) * (not is_held_out)),
    ]
    return {field: values.numpy() for field, values in zip(BOUNDS, terms, strict=True)}


def share_bound(terms: Mapping[str, Doubles]) -> dict[str, Doubles]:
    """Scale a subject's `terms` to the bound of a `SubjectSum.group`. Its error keeps its full weight."""
    errors = terms["finishing_mean"][:, :1]
    error_energies = np.square(errors / MEAN_BOUND)
    energies = sum(np.square(terms[field] / bound).sum(1, keepdims=True) for field, bound in BOUNDS.items())
    divisors = np.sqrt(np.maximum((energies - error_energies) / (1 - error_energies), 1))
    scaled = {field: values / divisors for field, values in terms.items()}
    scaled["finishing_mean"][:, :1] = errors
    return scaled
