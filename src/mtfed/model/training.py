"""One site's training in one round."""

import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np
import torch

from mtfed.codec import Model, Vector
from mtfed.data.dataset import SiteDataset
from mtfed.model.architectures import BuiltinEncoder
from mtfed.model.encoder import load_encoder, seed_generators
from mtfed.model.evaluation import gather_features
from mtfed.model.heads import LocalHeads
from mtfed.model.objective import Objective, create_objective
from mtfed.model.optimizer import FlatAdam
from mtfed.model.rates import compute_rate_factors
from mtfed.model.validation import MINIMUM_CELL_COUNT, correlate_heads, validate_model
from mtfed.protocol.allocator import release_free_memory
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskReport, TrainingDirective

_LARGE_BATCH_SIZE = 96
"""Smaller batches free too little memory to be worth the page faults of the next round."""


@dataclass(frozen=True)
class TrainingResult:
    encoder_delta: Vector
    head_deltas: dict[str, Vector]
    reports: dict[str, TaskReport]


class LocalTrainer:
    """Trains on one site's data. It keeps no state, and no copy of the model, between calls of `train`."""

    def __init__(self, definition: Definition, dataset: SiteDataset, *, device: str = "auto") -> None:
        self._encoder = load_encoder(definition, device=device)
        self._dataset = dataset
        self._label_counts = dataset.training.get_label_counts()
        self._rate_factors = compute_rate_factors(self._encoder, len(definition.features))

    def train(
        self,
        base: Model,
        directive: TrainingDirective,
        *,
        anchors: Mapping[int, Model] = {},
        time_limit_seconds: float | None = None,
        report_progress: Callable[[], None] = lambda: None,
        reports_metrics: bool = True,
        minimum_subject_count: int = 1,
        secret_seed: bytes | None = None,
    ) -> TrainingResult:
        """Train the tasks of `directive.loss_weights` that have labels here, starting from `base`.

        `anchors` holds the versions named in `directive.anchor_versions`; a missing one is skipped.
        Each task trains on at least `minimum_subject_count` subjects, whatever the batch size; after
        those, no step starts once `time_limit_seconds` have passed. Without `reports_metrics`, the
        reports have neither validation metrics nor correlations. Without `secret_seed`, the validation
        sums have no privacy noise.
        """
        deadline = time.monotonic() + (math.inf if time_limit_seconds is None else time_limit_seconds)
        encoder = self._encoder
        names = sorted(name for name in directive.loss_weights if self._label_counts.get(name))
        if not names:
            return TrainingResult(np.zeros_like(base.encoder), {}, {})
        metrics, correlations = {}, {}
        if reports_metrics:
            tasks = {name: directive.tasks[name] for name in names}
            with seed_generators(directive.seed, encoder.device), encoder.report_batches(report_progress):
                metrics = validate_model(
                    encoder, base, tasks, self._dataset.validation, secret_seed=secret_seed
                )

        with seed_generators(directive.seed, encoder.device), encoder.report_batches(report_progress):
            objective = create_objective(
                encoder,
                self._dataset.training,
                directive,
                task_names=names,
                anchors=anchors,
                minimum_subject_count=minimum_subject_count,
            )
            heads = LocalHeads(encoder.layout, base, directive, objective)
            encoder_delta = self._run_steps(base, directive, objective, heads, deadline)
        if directive.training.batch_size >= _LARGE_BATCH_SIZE:
            release_free_memory()

        embeddings = heads.get_embeddings()
        if reports_metrics and len(np.unique(objective.rows[: len(embeddings)])) >= MINIMUM_CELL_COUNT:
            correlations = correlate_heads(base, sorted(directive.tasks), embeddings)
        reports = {
            name: TaskReport(
                squared_gradient_norm=squared_norm,
                validation=metrics.get(name),
                correlations=correlations.get(name, {}),
            )
            for name, squared_norm in heads.get_squared_gradient_norms().items()
        }
        return TrainingResult(encoder_delta, heads.get_deltas(), reports)

    def _run_steps(
        self,
        base: Model,
        directive: TrainingDirective,
        objective: Objective,
        heads: LocalHeads,
        deadline: float,
    ) -> Vector:
        """Train a copy of the encoder together with `heads`, and return the encoder's delta."""
        encoder, settings, rows = self._encoder, directive.training, objective.rows
        if isinstance(encoder.module, BuiltinEncoder):
            encoder.module.dropout_rate = settings.dropout_rate
        optimizer = FlatAdam(
            torch.tensor(base.encoder, device=encoder.device),
            learning_rates=[
                (indexes, settings.learning_rate * factor) for indexes, factor in self._rate_factors
            ],
        )
        with encoder.bind(optimizer.values, optimizer.gradients):
            for step in range(step_count := settings.step_count):
                batch = slice(len(rows) * step // step_count, len(rows) * (step + 1) // step_count)
                features = gather_features(self._dataset.training.features, rows[batch], encoder.device)
                embeddings = encoder.embed(features)
                gradient = heads.train_batch(embeddings.detach().cpu().numpy(), batch)
                # A scalar, because passing a gradient to `backward` imports SymPy.
                torch.autograd.backward((embeddings * torch.from_numpy(gradient).to(encoder.device)).sum())
                optimizer.apply_gradients()
                if batch.stop >= objective.minimum_row_count and time.monotonic() >= deadline:
                    break
        delta = optimizer.values.cpu().numpy()
        delta -= base.encoder
        return delta
