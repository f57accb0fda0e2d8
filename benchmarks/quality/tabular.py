"""The pooled linear baseline: one model per task, tuned on the validation loss."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.cohort import Cohort
from benchmarks.quality.scoring import Outputs, TaskResult, compute_loss
from mtfed.data.features import LAST, LOG_COUNT
from mtfed.protocol.learning import TaskSettings

_PENALTIES = np.logspace(4.5, -1, 12)
_SPARSE_CODE_FREQUENCY = 0.1


@dataclass(frozen=True)
class Problem:
    """The labelled rows of one task."""

    task: TaskSettings
    inputs: np.ndarray
    targets: np.ndarray
    validation_inputs: np.ndarray
    validation_targets: np.ndarray


Predictor = Callable[[np.ndarray], np.ndarray]
"""A function from inputs to logits or standardized predictions."""


def measure_linear_baseline(cohort: Cohort) -> dict[str, TaskResult]:
    return cohort.measure_outputs(compute_linear_outputs(cohort))


def compute_linear_outputs(cohort: Cohort) -> Outputs:
    """Fit logistic or ridge regression, with the best L2 penalty and column scaling.

    Omit a task that has no validation label or only one distinct training label.
    """
    training, validation = cohort.pool_sites()
    columns = _select_columns(training.features)
    inputs, validation_inputs, test_inputs = (
        np.asarray(rows.features)
        .reshape(len(rows.features), -1)
        .take(columns, axis=1)
        .astype(np.float32, copy=False)
        for rows in (training, validation, cohort.test)
    )
    outputs = {}
    for name, targets in training.targets.items():
        rows = ~np.isnan(targets)
        if name not in validation.targets or np.ptp(targets[rows]) == 0:
            continue
        validation_rows = ~np.isnan(validation.targets[name])
        problem = Problem(
            cohort.settings.tasks[name],
            inputs[rows],
            targets[rows],
            validation_inputs[validation_rows],
            validation.targets[name][validation_rows],
        )
        paths = [_fit_linear_models(problem, is_scaled=value) for value in (False, True)]
        _, predict = min((_search_path(path, problem) for path in paths), key=lambda pair: pair[0])
        outputs[name] = predict(test_inputs)
    return outputs


def _select_columns(features: np.ndarray) -> np.ndarray:
    """Return the flat indexes of the varying channels. A sparse code without values keeps only its count."""
    is_selected = np.ptp(features, axis=0) > 0
    is_sparse = (features[:, :, LOG_COUNT] > 0).mean(axis=0) < _SPARSE_CODE_FREQUENCY
    is_selected[is_sparse & ~is_selected[:, LAST]] &= np.arange(features.shape[2]) == LOG_COUNT
    return np.flatnonzero(is_selected)


def _search_path(path: Iterator[Predictor], problem: Problem) -> tuple[float, Predictor]:
    """Return the first local minimum of the validation loss over models of increasing capacity."""
    candidates = (
        (compute_loss(predict(problem.validation_inputs), problem.validation_targets, problem.task), predict)
        for predict in path
    )
    best = next(candidates)
    for candidate in candidates:
        if candidate[0] > best[0]:
            break
        best = candidate
    return best


def _fit_linear_models(problem: Problem, *, is_scaled: bool) -> Iterator[Predictor]:
    scaler = StandardScaler(with_std=is_scaled)
    is_binary = problem.task.type == "binary"
    # The normal equations of ridge regression are ill-conditioned in float32.
    inputs = scaler.fit_transform(problem.inputs if is_binary else problem.inputs.astype(np.float64))
    classifier = LogisticRegression(warm_start=True, max_iter=2000)
    for penalty in _PENALTIES:
        model = classifier.set_params(C=1 / penalty) if is_binary else Ridge(penalty)
        model.fit(inputs, problem.targets)
        weights = model.coef_.ravel() / (scaler.scale_ if is_scaled else 1)
        yield _create_linear_predictor(weights.astype(np.float32), model.intercept_ - scaler.mean_ @ weights)


def _create_linear_predictor(weights: np.ndarray, intercept: np.ndarray) -> Predictor:
    return lambda inputs: inputs @ weights + intercept
