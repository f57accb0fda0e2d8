"""Selecting the settings of pooled training on the validation rows. See journal/pooled-baselines.md."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from benchmarks.quality.central import CentralSettings, train_on_rows
from benchmarks.quality.cohort import Cohort
from benchmarks.quality.scoring import compute_loss, fit_constant
from mtfed.codec import Model
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs

_INITIAL_EPOCH_COUNT = 4
_MINIMUM_INITIAL_STEP_COUNT = 400
_MINIMUM_IMPROVEMENT = 0.001
_REPETITION_IMPROVEMENT = 0.005
_MAXIMUM_REPETITION_COUNT = 3
_REFERENCE_PARAMETER_COUNT = 200_000


@dataclass(frozen=True)
class Trial:
    validation_loss: float
    settings: CentralSettings
    model: Model


def tune_pooled_model(
    cohort: Cohort, initial_settings: CentralSettings | None = None, *, device: str = "cpu"
) -> Trial:
    """Return the best trial of a coordinate search over the rate, weight decay, dropout and step count."""
    search = _Search(cohort, initial_settings or _derive_initial_settings(cohort), device)
    search.try_change(lambda old: replace(old, learning_rate=old.learning_rate / 2.5))
    if search.try_change(lambda old: replace(old, weight_decay=3 * old.weight_decay)):
        search.try_change(lambda old: replace(old, dropout_rate=old.dropout_rate + 0.15))
    else:
        search.try_change(
            lambda old: replace(old, weight_decay=old.weight_decay / 1.5, dropout_rate=old.dropout_rate / 3)
        )
    if not search.try_change(
        lambda old: replace(old, step_count=2 * old.step_count, learning_rate=0.7 * old.learning_rate)
    ):
        search.try_change(lambda old: replace(old, step_count=math.ceil(old.step_count / 2)))
    return search.best


def _derive_initial_settings(cohort: Cohort) -> CentralSettings:
    """Scale the step count with the subjects, and lower the rate of a large encoder."""
    default = CentralSettings()
    subject_count = sum(len(np.unique(site.training.subject_ids)) for site in cohort.sites.values())
    rate_factor = min(1, math.sqrt(_REFERENCE_PARAMETER_COUNT / cohort.definition.layout.parameter_count))
    return CentralSettings(
        step_count=max(
            _INITIAL_EPOCH_COUNT * subject_count // default.batch_size, _MINIMUM_INITIAL_STEP_COUNT
        ),
        learning_rate=default.learning_rate * rate_factor,
        weight_decay=default.weight_decay / rate_factor,
    )


class _Search:
    def __init__(self, cohort: Cohort, settings: CentralSettings, device: str) -> None:
        self._cohort, self._device = cohort, device
        self._training, self._validation = cohort.pool_sites()
        self.best = self._run_trial(settings)

    def try_change(self, change_settings: Callable[[CentralSettings], CentralSettings]) -> bool:
        """Return whether the change lowers the loss. If so, keep it, and repeat it after a large gain."""
        start = self.best
        for _ in range(_MAXIMUM_REPETITION_COUNT):
            trial = self._run_trial(change_settings(self.best.settings))
            is_diverged = not math.isfinite(self.best.validation_loss)
            improvement = math.inf if is_diverged else self.best.validation_loss - trial.validation_loss
            if improvement > _MINIMUM_IMPROVEMENT:
                self.best = trial
            if not improvement > _REPETITION_IMPROVEMENT:
                break
        return self.best is not start

    def _run_trial(self, settings: CentralSettings) -> Trial:
        """Divide each task's loss by that of a constant, which cancels the effect of its prevalence."""
        model = train_on_rows(self._cohort, self._training, settings, device=self._device)
        names = [name for name in model.heads if name in self._validation.targets]
        encoder = load_encoder(self._cohort.definition, device=self._device)
        outputs = compute_outputs(encoder, model, names, self._validation.features)
        losses = []
        for name, values in zip(names, outputs.T, strict=True):
            task, targets = self._cohort.settings.tasks[name], self._validation.targets[name]
            constant = fit_constant(self._training.targets[name], task)
            losses.append(compute_loss(values, targets, task) / compute_loss(constant, targets, task))
        weights = np.sqrt([self._validation.subject_counts[name] for name in names])
        return Trial(float(np.average(losses, weights=weights)), settings, model)
