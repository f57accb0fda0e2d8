"""The pooled gradient boosting baseline: one LightGBM model per task, tuned on the validation loss."""

import logging
import math
from collections.abc import Sequence
from dataclasses import dataclass

import lightgbm
import numpy as np

from benchmarks.quality.cohort import Cohort
from benchmarks.quality.scoring import Outputs, standardize_labels
from benchmarks.quality.series import compute_series_inputs
from mtfed.data.dataset import Dataset
from mtfed.protocol.learning import TaskSettings

_MAXIMUM_ROW_COUNT = 150_000
"""A task with more rows keeps its positives, and a weighted sample of about this many others."""
_BLOCK_ROW_COUNT = 16_384
_OPTIONS = {
    "bagging_fraction": 0.7,
    "bagging_freq": 1,
    "max_bin": 127,
    "feature_pre_filter": False,
    "deterministic": True,
    "force_col_wise": True,
    "num_threads": 1,
    "verbose": -1,
}
_CHOICES = {
    "num_leaves": (8, 4, 20),
    "feature_fraction": (0.1, 0.3),
    "extra_trees": (False, True),
    "lambda_l2": (10, 100),
    "min_data_in_leaf": (50, 15, 300),
}
"""The search starts at each option's first value, and tries one option at a time."""

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Rows:
    inputs: np.ndarray
    targets: np.ndarray
    weights: np.ndarray


def compute_boosting_outputs(cohort: Cohort, *, seed: int = 0) -> Outputs:
    """Return the test outputs of the tasks that `fit_boosting_model` can fit."""
    models = {name: fit_boosting_model(cohort, name, seed=seed) for name in cohort.settings.tasks}
    return {name: predict_labelled_rows(model, cohort.test, name) for name, model in models.items() if model}


def predict_labelled_rows(model: lightgbm.Booster, dataset: Dataset, name: str) -> np.ndarray:
    """Return an output for each row of `dataset`, which is 0 if the row has no label of the task `name`."""
    outputs, rows = np.zeros(dataset.row_count), _list_labelled_rows(dataset, name)
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = rows[start : start + _BLOCK_ROW_COUNT]
        outputs[block] = model.predict(compute_series_inputs(dataset, block), raw_score=True, num_threads=1)
    return outputs


def fit_boosting_model(cohort: Cohort, name: str, *, seed: int = 0) -> lightgbm.Booster | None:
    """Return None if the task has no validation label or only one distinct training label."""
    task, generator, sites = cohort.settings.tasks[name], np.random.default_rng(seed), cohort.sites.values()
    training = _draw_rows([site.training for site in sites], name, task, generator)
    validation = _draw_rows([site.validation for site in sites], name, task, generator)
    if not len(validation.targets) or len(np.unique(training.targets)) < 2:
        return None
    options = _OPTIONS | {option: values[0] for option, values in _CHOICES.items()}
    options |= {
        "objective": "binary" if task.type == "binary" else "l2",
        # A larger task needs less shrinkage, and each of its trees takes longer.
        "learning_rate": float(np.clip(math.sqrt(len(training.targets)) / 6000, 0.03, 0.06)),
        "seed": seed,
    }
    training_set = lightgbm.Dataset(
        training.inputs, training.targets, weight=training.weights, params=options
    )
    validation_set = training_set.create_valid(validation.inputs, validation.targets, validation.weights)

    def train_model(trial_options: dict) -> tuple[float, lightgbm.Booster, dict]:
        callbacks = [lightgbm.early_stopping(80, verbose=False)]
        model = lightgbm.train(trial_options, training_set, 3000, [validation_set], callbacks=callbacks)
        return min(model.best_score["valid_0"].values()), model, trial_options

    best = train_model(options)
    for option, (_, *values) in _CHOICES.items():
        trials = [train_model(best[2] | {option: value}) for value in values]
        best = min(best, *trials, key=lambda trial: trial[0])
    selected = {option: best[2][option] for option in _CHOICES}
    _logger.info("%s: selected %s with %d trees", name, selected, best[1].best_iteration)
    return best[1]


def _list_labelled_rows(dataset: Dataset, name: str) -> np.ndarray:
    return np.flatnonzero(~np.isnan(dataset.labels.get(name, np.empty(0))))


def _draw_rows(
    datasets: Sequence[Dataset], name: str, task: TaskSettings, generator: np.random.Generator
) -> _Rows:
    row_count = sum(len(_list_labelled_rows(dataset, name)) for dataset in datasets)
    fraction, parts = min(_MAXIMUM_ROW_COUNT / max(row_count, 1), 1.0), []
    for dataset in datasets:
        rows = _list_labelled_rows(dataset, name)
        targets = standardize_labels(dataset.labels.get(name, np.empty(0))[rows], task)
        probabilities = np.where((targets == 1) & (task.type == "binary"), 1, fraction)
        is_drawn = generator.random(len(rows)) < probabilities
        inputs = compute_series_inputs(dataset, rows[is_drawn])
        parts.append((inputs, targets[is_drawn], 1 / probabilities[is_drawn]))
    return _Rows(*map(np.concatenate, zip(*parts, strict=True)))
