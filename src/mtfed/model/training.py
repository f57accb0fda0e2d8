"""One site's training in one round: a Newton step for each head, then local steps for the encoder."""

import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np
import torch
from torch import Tensor

from mtfed.aggregation.updates import HeadResult, TrainingResult
from mtfed.codec import Model, Vector, compute_training_encoder, get_head, get_training_head
from mtfed.data.dataset import SiteDataset
from mtfed.model.anchors import AnchorLoss
from mtfed.model.architectures import BuiltinEncoder, LargeEncoder
from mtfed.model.device import has_bfloat16_instructions
from mtfed.model.encoder import Encoder, load_encoder, seed_generators
from mtfed.model.evaluation import RowFeatures, gather_features, iterate_embeddings
from mtfed.model.heads import LocalTask, TrainingHeads, fit_head
from mtfed.model.lending import create_prior
from mtfed.model.noise import derive_key
from mtfed.model.optimizer import PROBE_ROW_COUNT, LocalOptimizer
from mtfed.model.rare_codes import TrainingFeatures
from mtfed.model.sampling import Rows, RowSampler
from mtfed.model.targets import compute_targets
from mtfed.model.task_types import create_task_type
from mtfed.model.validation import MINIMUM_CELL_COUNT, correlate_heads, validate_model
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskReport, TrainingDirective
from mtfed.runtime.allocator import release_free_memory

_LARGE_SAMPLE_SIZE = 500
"""Smaller samples free too little memory to be worth the page faults of the next round."""


@dataclass(frozen=True, kw_only=True)
class LocalRound:
    """The inputs of one round at a site, besides its data and its policy."""

    round_number: int
    base: Model
    directive: TrainingDirective
    anchors: Mapping[str, Model]
    """For each stale task, the version whose outputs the site keeps."""
    deadline: float = math.inf
    """After this `time.monotonic`, no step starts unless the subject minimum needs it."""
    report_progress: Callable[[], None] = lambda: None
    """It is called after every batch."""


class _EmbeddingCache:
    """Runs the training encoder of `base`, which is the next version's encoder, at most once on each row."""

    def __init__(self, encoder: Encoder, base: Model, features: RowFeatures) -> None:
        thread_count = torch.get_num_threads()
        self.training_encoder = compute_training_encoder(encoder.layout, base, thread_count=thread_count)
        self._iterate_embeddings = partial(
            iterate_embeddings, encoder, Model(self.training_encoder, {}), features
        )
        self._rows: Rows = np.empty(0, np.intp)
        self._embeddings = torch.empty(0, encoder.layout.head_size - 1)

    def embed_rows(self, rows: Rows) -> Tensor:
        new_rows = np.setdiff1d(rows, self._rows)
        parts = [part.cpu() for part in self._iterate_embeddings(new_rows)]
        self._rows, self._embeddings = np.r_[self._rows, new_rows], torch.cat([self._embeddings, *parts])
        order = self._rows.argsort()
        return self._embeddings[order[self._rows.searchsorted(rows, sorter=order)]]


class LocalTrainer:
    """Trains on one site's data. It keeps no state, and no copy of the model, between rounds.

    `secret_seed` and the round number determine the rows that it draws, so the coordinator does not know
    them. Each class of each task trains on at least `minimum_subject_count` subjects, whatever the
    directive; a minimum of 0 turns every protection of subjects off. Without `reports_metrics`,
    the reports have neither validation sums nor correlations.
    """

    def __init__(
        self,
        definition: Definition,
        dataset: SiteDataset,
        *,
        secret_seed: bytes,
        minimum_subject_count: int = 0,
        reports_metrics: bool = True,
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        if isinstance(self._encoder.module, LargeEncoder):
            self._encoder.module.uses_bfloat16_blocks = has_bfloat16_instructions(self._encoder.device)
        self._dataset = dataset
        self._sampler = RowSampler(dataset.training, minimum_subject_count)
        self._features = TrainingFeatures(self._encoder, dataset.training, minimum_subject_count)
        self._secret_seed = secret_seed
        self._minimum_subject_count = minimum_subject_count
        self._reports_metrics = reports_metrics

    def train_round(self, inputs: LocalRound) -> TrainingResult:
        """Train the tasks of the directive's `loss_weights`, all of which must have labels here."""
        encoder, base, directive = self._encoder, inputs.base, inputs.directive
        key = derive_key(self._secret_seed, "training", str(inputs.round_number))
        generator = np.random.default_rng(int.from_bytes(key))
        torch_seed = int(generator.integers(2**63))
        with seed_generators(torch_seed, encoder.device), encoder.report_batches(inputs.report_progress):
            sample = self._sampler.draw_head_sample(directive.loss_weights, generator)
            cache = _EmbeddingCache(encoder, base, self._features)
            embeddings, weights = cache.embed_rows(sample.rows), torch.from_numpy(sample.weights)
            targets = compute_targets(self._sampler, base, directive, sample, embeddings)
            tasks, fitted_heads, squared_errors = {}, {}, {}
            for index, name in enumerate(directive.loss_weights):
                rows = weights[:, index] > 0
                tasks[name] = self._create_task(inputs, name, targets[rows, index], weights[rows, index])
                fitted_heads[name], squared_errors[name] = fit_head(
                    tasks[name],
                    create_prior(name, base, directive, embeddings),
                    embeddings=embeddings[rows],
                    targets=targets[rows, index],
                    weights=weights[rows, index],
                    subject_count=self._sampler.subject_counts[name],
                )
            heads = TrainingHeads(list(tasks.values()), learning_rate=directive.training.head_learning_rate)
            encoder_delta = self._train_encoder(inputs, heads, generator, cache)
            reports = self._create_reports(inputs, sample.rows, embeddings, squared_errors)
        if len(sample.rows) >= _LARGE_SAMPLE_SIZE:
            release_free_memory()
        return TrainingResult(
            encoder_delta,
            {
                name: HeadResult(
                    delta=fitted_heads[name].numpy() - get_head(encoder.layout, base, name),
                    training_delta=training_head.numpy() - get_training_head(encoder.layout, base, name),
                    report=reports[name],
                )
                for name, training_head in zip(tasks, heads.heads, strict=True)
            },
        )

    def _train_encoder(
        self, inputs: LocalRound, heads: TrainingHeads, generator: np.random.Generator, cache: _EmbeddingCache
    ) -> Vector:
        """Train a copy of the encoder together with `heads`, and return the encoder's delta."""
        encoder, base, directive = self._encoder, inputs.base, inputs.directive
        settings, features = directive.training, self._features
        if not settings.step_count:
            return np.zeros_like(base.encoder)
        batches = self._sampler.draw_batches(
            directive.loss_weights,
            generator,
            step_count=settings.step_count,
            minimum_batch_size=settings.batch_size,
        )
        rows, weights = batches.sample.rows, torch.from_numpy(batches.sample.weights)
        targets = compute_targets(self._sampler, base, directive, batches.sample, cache.embed_rows(rows))
        anchor_loss = AnchorLoss(
            encoder, base, directive, anchors=inputs.anchors, features=features, rows=rows
        )
        if isinstance(encoder.module, BuiltinEncoder):
            encoder.module.dropout_rate = settings.dropout_rate
        values = torch.tensor(cache.training_encoder, device=encoder.device)
        with encoder.bind(values, torch.zeros_like(values)):
            probe_features = gather_features(features, rows[:PROBE_ROW_COUNT], encoder.device)
            with features.freeze_rare_codes(rows[:PROBE_ROW_COUNT]):
                optimizer = LocalOptimizer(encoder, probe_features, learning_rate=settings.learning_rate)
            for draws in batches.steps:
                with features.freeze_rare_codes(rows[draws]):
                    outputs = encoder.embed(gather_features(features, rows[draws], encoder.device))
                embeddings = outputs.detach().cpu()
                gradient = heads.train_batch(embeddings, targets[draws], weights[draws])
                anchor_loss.add_gradient(gradient, embeddings, rows[draws])
                # A scalar, because passing a gradient to `backward` imports SymPy.
                torch.autograd.backward((outputs * gradient.to(encoder.device)).sum())
                optimizer.apply_gradients(heads.get_error_ratio())
                if draws[-1] + 1 >= batches.required_draw_count and time.monotonic() >= inputs.deadline:
                    break
        delta = values.cpu().numpy()
        delta -= cache.training_encoder
        return delta

    def _create_task(self, inputs: LocalRound, name: str, targets: Tensor, weights: Tensor) -> LocalTask:
        """Use the site's own mean label for what the federation has not estimated yet."""
        layout, base, directive = self._encoder.layout, inputs.base, inputs.directive
        task_type = create_task_type(directive.tasks[name])
        bias, label_variance = task_type.fit_constant(targets, weights, self._sampler.subject_counts[name])
        head, training_head = (torch.tensor(get(layout, base, name)) for get in (get_head, get_training_head))
        if name not in base.heads:
            head[-1] = training_head[-1] = bias
        return LocalTask(
            task_type=task_type,
            head=head,
            training_head=training_head,
            constant_output=bias,
            loss_weight=directive.loss_weights[name],
            squared_error=directive.squared_errors.get(name, label_variance),
        )

    def _create_reports(
        self, inputs: LocalRound, rows: Rows, embeddings: Tensor, squared_errors: Mapping[str, float]
    ) -> dict[str, TaskReport]:
        validation, correlations = {}, {}
        if self._reports_metrics:
            validation = validate_model(
                self._encoder,
                inputs.base,
                {name: inputs.directive.tasks[name] for name in squared_errors},
                self._dataset.validation,
                secret_seed=self._secret_seed if self._minimum_subject_count else None,
            )
            subjects, indexes = np.unique(self._dataset.training.subject_ids[rows], return_inverse=True)
            if len(subjects) >= MINIMUM_CELL_COUNT:
                correlations = correlate_heads(
                    inputs.base, sorted(inputs.directive.tasks), embeddings.numpy(), indexes
                )
        return {
            name: TaskReport(
                squared_error=float(f"{squared_error:.1e}"),  # Only two digits leave the site.
                validation=validation.get(name),
                correlations=correlations.get(name, {}),
            )
            for name, squared_error in squared_errors.items()
        }
