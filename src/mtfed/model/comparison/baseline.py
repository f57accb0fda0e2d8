"""The model that a site would have alone. journal/site-comparison.md compares it with other learners.

It has the federation's encoder and linear heads, and uses nothing of the federation's local trainer.
"""

import functools
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray

from mtfed.codec import Model, Vector, create_initial_model, split_head
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.labels.outputs import split_labels
from mtfed.model.definition import create_initial_snapshot
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.batches import gather_features
from mtfed.model.encoders.encoder import load_encoder, seed_generators
from mtfed.model.evaluation import compute_outputs, limit_threads
from mtfed.model.inference.recalibration import fit_offset
from mtfed.model.losses import create_task_loss
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.tasks import split_tasks

_BATCH_SIZE = 128
_AVERAGING_FRACTION = 0.25
"""A checkpoint is a moving average of the weights over about this fraction of the steps so far."""
_CHECKPOINT_STEPS = frozenset(round(8 * 1.25**exponent) for exponent in range(30))
_MINIMUM_STEP_COUNT = 200
"""After these steps, a run ends once no task has improved in its second half."""
_MINIMUM_IMPROVEMENT = 0.002
"""Relative to the validation loss of the first checkpoint."""
_MAXIMUM_VALIDATION_ROW_COUNT = 20_000
_REFERENCE_PARAMETER_COUNT = 200_000
"""Above this, the learning rate falls with the square root of the encoder's size."""


@dataclass(frozen=True, kw_only=True)
class _Hyperparameters:
    learning_rate: float
    weight_decay: float
    dropout_rate: float
    """A custom encoder has its own dropout instead."""


_CANDIDATES = (
    _Hyperparameters(learning_rate=3e-3, weight_decay=3.0, dropout_rate=0.0),
    _Hyperparameters(learning_rate=1e-2, weight_decay=1.0, dropout_rate=0.3),
)


@dataclass(frozen=True)
class _Checkpoint:
    validation_loss: float
    model: Model


class LocalBaseline:
    """Trains with AdamW, and keeps for each task the checkpoint with the lowest validation loss.

    Each candidate is run on all tasks together and on each task alone. Every output needs labels in both
    parts of the dataset.
    """

    def __init__(
        self,
        definition: Definition,
        tasks: Mapping[str, TaskSettings],
        dataset: SiteDataset,
        *,
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        self._task_losses = {
            name: create_task_loss(settings) for name, settings in split_tasks(tasks).items()
        }
        self._tasks = tasks
        self._dataset = SiteDataset(
            split_labels(dataset.training, tasks), split_labels(dataset.validation, tasks)
        )
        self._best_checkpoints: dict[str, _Checkpoint] = {}
        if isinstance(self._encoder.module, BuiltinEncoder):
            self._initial_model = create_initial_model(definition.layout, definition.seed)
        else:
            self._initial_model = create_initial_snapshot(load_encoder(definition, device="cpu"))

    def train_models(self, report_progress: ProgressCallback = ignore_progress) -> None:
        task_groups = dict.fromkeys([tuple(self._task_losses), *((name,) for name in self._task_losses)])
        runs = [(names, candidate) for names in task_groups for candidate in _CANDIDATES]
        for index, (names, candidate) in enumerate(runs):
            report_progress("Training on this site alone", index, len(runs))
            with limit_threads(self._encoder.layout), seed_generators(index, self._encoder.device):
                self._run_candidate(names, candidate)

    def compute_outputs(self, name: str, dataset: Dataset, rows: NDArray[np.intp]) -> Vector:
        """Return the outputs of the best checkpoint of task `name`, or of each of its outputs."""
        if name not in self._task_losses:
            outputs = split_tasks({name: self._tasks[name]})
            return np.column_stack([self.compute_outputs(output, dataset, rows) for output in outputs])
        if name not in self._best_checkpoints:
            raise ConfigurationError(
                f"every local model of task {name} has a NaN or infinite validation loss"
            )
        model = self._best_checkpoints[name].model
        return compute_outputs(self._encoder, model, [name], dataset.features, rows=rows)[:, 0]

    def _run_candidate(self, names: tuple[str, ...], candidate: _Hyperparameters) -> None:
        losses: dict[str, list[float]] = {name: [] for name in names}
        last_improved_step = 0
        for step, model in self._iterate_checkpoints(names, candidate):
            for name, previous in losses.items():
                loss, best = self._compute_validation_loss(model, name), self._best_checkpoints.get(name)
                if previous and loss < min(previous) - _MINIMUM_IMPROVEMENT * previous[0]:
                    last_improved_step = step
                previous.append(loss)
                if loss < (best.validation_loss if best else math.inf):
                    self._best_checkpoints[name] = _Checkpoint(loss, model)
            if step >= max(_MINIMUM_STEP_COUNT, 2 * last_improved_step):
                break

    def _iterate_checkpoints(
        self, names: tuple[str, ...], candidate: _Hyperparameters
    ) -> Iterator[tuple[int, Model]]:
        encoder, training = self._encoder, self._dataset.training
        encoder.controls.dropout_rate = candidate.dropout_rate
        rows_by_task = {name: np.flatnonzero(~np.isnan(training.labels[name])) for name in names}
        values = torch.tensor(self._initial_model.encoder, device=encoder.device)
        values.grad = torch.zeros_like(values)
        heads = values.new_zeros(len(names), encoder.layout.head_size)
        offsets = torch.zeros_like(heads)  # Weight decay pulls each bias toward its prevalence, not toward 0.
        for offset, (name, rows) in zip(offsets, rows_by_task.items(), strict=True):
            offset[-1] = fit_offset(self._task_losses[name], np.zeros(1), training.labels[name][rows])
        parameters = [values, heads.requires_grad_()]
        averages = [parameter.detach().clone() for parameter in parameters]
        rate_factor = min(1, math.sqrt(_REFERENCE_PARAMETER_COUNT / len(values)))
        optimizer = torch.optim.AdamW(
            parameters,
            lr=candidate.learning_rate * rate_factor,
            weight_decay=candidate.weight_decay,
            fused=True,
        )
        for step in range(1, max(_CHECKPOINT_STEPS) + 1):
            with encoder.bind_parameters(values, values.grad):
                torch.autograd.backward(self._compute_batch_loss(rows_by_task, heads + offsets))
            torch.nn.utils.clip_grad_norm_(parameters, 1.0)
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)
            for average, parameter in zip(averages, parameters, strict=True):
                average.lerp_(parameter.detach(), 1 / max(1, _AVERAGING_FRACTION * step))
            if step in _CHECKPOINT_STEPS:
                encoder_values, head_values = (average.cpu().numpy().copy() for average in averages)
                head_values += offsets.cpu().numpy()
                yield step, Model(encoder_values, dict(zip(names, head_values, strict=True)))

    def _compute_batch_loss(
        self, rows_by_task: Mapping[str, NDArray[np.intp]], heads: torch.Tensor
    ) -> torch.Tensor:
        """Draw equally many labelled rows for each task, and return the mean of the tasks' losses."""
        training, device = self._dataset.training, self._encoder.device
        row_count = math.ceil(_BATCH_SIZE / len(rows_by_task))
        batch = np.concatenate(
            [rows[torch.randint(len(rows), (row_count,)).numpy()] for rows in rows_by_task.values()]
        )
        embeddings = self._encoder.embed(gather_features(training.features, batch, device))
        outputs = torch.addmm(split_head(heads).bias, embeddings, split_head(heads).weights.T)
        losses = []
        for index, name in enumerate(rows_by_task):
            task_loss = self._task_losses[name]
            targets = self._training_targets[name][batch].to(device)
            is_labelled = ~targets.isnan()
            losses.append(task_loss.compute_losses(outputs[is_labelled, index], targets[is_labelled]).mean())
        return torch.stack(losses).mean()

    @functools.cached_property
    def _training_targets(self) -> dict[str, torch.Tensor]:
        labels = self._dataset.training.labels
        return {
            name: task_loss.scale_site_labels(torch.tensor(labels[name]))
            for name, task_loss in self._task_losses.items()
            if name in labels
        }

    def _compute_validation_loss(self, model: Model, name: str) -> float:
        validation, task_loss = self._dataset.validation, self._task_losses[name]
        rows = np.flatnonzero(~np.isnan(validation.labels[name]))
        rows = np.sort(np.random.default_rng(0).permutation(rows)[:_MAXIMUM_VALIDATION_ROW_COUNT])
        outputs = compute_outputs(self._encoder, model, [name], validation.features, rows=rows)[:, 0]
        targets = task_loss.scale_site_labels(torch.tensor(validation.labels[name][rows]))
        return float(task_loss.compute_losses(torch.tensor(outputs), targets).mean())
