"""One site's work in one round: validation, each head's terms, and local steps for the encoder."""

import contextlib
import math
import time
from collections.abc import Callable, Mapping, MutableMapping
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, Vector, compute_training_encoder, get_training_head
from mtfed.codec.subspace import reduce_layout
from mtfed.data.dataset import SiteDataset
from mtfed.data.labels.report_range import count_clipped_subjects, find_unreportable_tasks
from mtfed.learning.heads import get_units
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.model.encoders.encoder import Encoder, load_encoder, seed_generators
from mtfed.model.evaluation import RowFeatures, gather_features, iterate_embeddings
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.task_types import create_task_type
from mtfed.model.training.anchors import AnchorLoss
from mtfed.model.training.cross_validation import compute_cross_validation_sums, draw_offsets
from mtfed.model.training.head_terms import HeadRows, add_head_terms
from mtfed.model.training.heads import LocalTask, TrainingHeads
from mtfed.model.training.optimizer import PRECONDITIONER_ROW_COUNT, LocalOptimizer
from mtfed.model.training.rare_codes import TrainingFeatures
from mtfed.model.training.row_budget import RowBudget
from mtfed.model.training.sampling import (
    Rows,
    RowSampler,
    SiteScale,
    compute_head_subject_limit,
    compute_site_scale,
)
from mtfed.model.training.targets import compute_targets, scale_labels
from mtfed.model.training.validation import add_shared_noise, add_validation_terms, validate_model
from mtfed.protocol.base import encode
from mtfed.protocol.definition import Definition, Subspace
from mtfed.protocol.learning import TaskState, TrainingDirective
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT
from mtfed.protocol.validation import Baseline
from mtfed.runtime.allocator import release_free_memory
from mtfed.tasks.statistics import (
    NOISE_SCALE,
    SUBJECT_BOUND,
    Doubles,
    TaskStatistics,
    compute_squared_error_bound,
    create_statistics,
    flatten_statistics,
)
from mtfed.updates.encoding import TrainingResult

_NOISE_ROW_COUNT = 32
"""The rows whose gradient gives the encoder's noise its scale and its directions."""
_COVERED_SUBJECT_COUNT = 4096
"""The local steps draw a bounded number of rows, but their training head counts for all of a task's subjects.
Beyond this many, its noise grows as one subject's influence does."""
_TOP_CODING_FACTOR = 2
"""A subject also moves the level of the top-coded errors, which about doubles its effect on their squares."""
_LARGE_SAMPLE_SIZE = 500
"""Smaller samples free too little memory to be worth the page faults of the next round."""


@dataclass(frozen=True, kw_only=True)
class LocalRound:
    """The inputs of one round at a site, besides its data and its policy."""

    round_number: int
    base: Model
    base_model_hash: str
    directive: TrainingDirective
    subspace: Subspace | None
    """None in a validation round."""
    has_paired_noise: bool = True
    """Whether the noise is independent of the values that it covers, so that two simulations can share it."""
    is_masked: bool = False
    """Whether the update leaves under masks that the site has checked, which lifts the class minimum."""
    anchors: Mapping[str, Model] = field(default_factory=dict)
    """For each stale task, the version whose outputs the site keeps."""
    baselines: MutableMapping[str, Baseline] = field(default_factory=dict)
    """The site's only state between rounds. The trainer updates it."""
    noise_limit: float = math.inf
    """The largest RMS of the noise in the encoder's delta, in step scales."""
    target_time: float = math.inf
    """A large site draws fewer rows, so as to finish at about this `time.monotonic`."""
    deadline: float = math.inf
    """After this `time.monotonic`, no step starts unless the subject minimum needs it."""
    report_progress: Callable[[], None] = lambda: None
    """It is called after every batch."""

    def derive_noise_key(self, key: bytes, *values: bytes) -> bytes:
        """Return the key of the noise for `values`, which include its scale.

        A site can answer a round twice, after a policy edit or from a copy. Equal noise would cancel in the
        difference of unequal values, and unequal noises on equal values could be averaged.
        """
        return key if self.has_paired_noise else derive_key(key, "values", *values)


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

    @property
    def row_count(self) -> int:
        return len(self._rows)

    def embed_rows(self, rows: Rows) -> Tensor:
        new_rows = np.setdiff1d(rows, self._rows)
        parts = [part.cpu() for part in self._iterate_embeddings(new_rows)]
        self._rows, self._embeddings = np.r_[self._rows, new_rows], torch.cat([self._embeddings, *parts])
        order = self._rows.argsort()
        return self._embeddings[order[self._rows.searchsorted(rows, sorter=order)]]


class LocalTrainer:
    """Trains on one site's data. Between rounds it keeps its measured speed, and no copy of the model.

    `secret_seed` and the round determine the rows that it draws and its noise, so the coordinator knows
    neither. Whatever the directive, each class of each task trains on `minimum_subject_count` subjects and
    on as many as the site can state to the key holders, or on all that it has. A minimum of 0 turns every
    other protection of subjects off. Without `reports_metrics`, the validation terms are zeros.
    """

    def __init__(
        self,
        definition: Definition,
        dataset: SiteDataset,
        *,
        secret_seed: bytes,
        minimum_subject_count: int,
        reports_metrics: bool = True,
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        self._encoder.controls.compile_kernels(self._encoder.device)
        self._dataset = dataset
        self._sampler = RowSampler(
            dataset.training, compute_head_subject_limit(definition.layout.parameter_count)
        )
        self._row_budget = RowBudget()
        self._features = TrainingFeatures(self._encoder, dataset.training, minimum_subject_count)
        self._secret_seed = secret_seed
        self._minimum_subject_count = minimum_subject_count
        self._sample_minimum = max(minimum_subject_count, MAXIMUM_CLASS_COUNT)
        self._reports_metrics = reports_metrics
        self._cross_validation_sums: dict[str, tuple[float, float, float]] = {}

    def train_round(self, inputs: LocalRound) -> TrainingResult:
        """Train the tasks of the directive's `loss_weights`, all of which must have labels here."""
        encoder, subspace = self._encoder, inputs.subspace
        head_size = None if subspace is None else encoder.layout.head_size
        tasks = {name: create_statistics(head_size) for name in inputs.directive.loss_weights}
        result = TrainingResult(tasks=tasks, coefficients=np.zeros(0, np.float32), step_scales=())
        key = derive_key(self._secret_seed, "training", str(inputs.round_number), inputs.base_model_hash)
        generator = np.random.default_rng(int.from_bytes(key))
        torch_seed = int(generator.integers(2**63))
        with (
            seed_generators(torch_seed, encoder.device),
            encoder.report_batches(inputs.report_progress),
            encoder.use_fast_kernels(),
            contextlib.ExitStack() as stack,
        ):
            if self._reports_metrics:
                self._add_validation_terms(inputs, tasks, key)
            if subspace is None:
                return result
            for name, terms in tasks.items():
                flatten_statistics(terms["cross_validation"])[:] = self._cross_validate_task(inputs, name)
            cache = _EmbeddingCache(encoder, inputs.base, self._features)
            limits = self._row_budget.select_limits(
                inputs.target_time - time.monotonic(),
                inputs.directive.training,
                self._sampler.estimate_head_row_count(),
            )
            stack.enter_context(self._row_budget.measure_speed(encoder.module))
            samples = self._draw_head_rows(inputs, generator, cache, limits.head_fraction)
            local_tasks = [self._create_task(inputs, name, rows) for name, rows in samples.items()]
            scale = compute_site_scale(
                max(self._sampler.subject_counts[name] for name in tasks), inputs.directive.training
            )
            heads = TrainingHeads(
                local_tasks,
                learning_rate=scale.head_fraction * inputs.directive.training.head_learning_rate,
                embedding_norm=inputs.directive.embedding_norm,
                local_fraction=scale.local_fraction,
            )
            coefficients, largest_step_sum, noise_rms = self._train_encoder(
                inputs, subspace, scale, heads, generator, cache, limits.batch_size
            )
        for index, (name, rows) in enumerate(samples.items()):
            self._add_training_terms(inputs, name, rows, local_tasks[index], heads.heads[index], tasks[name])
            if self._minimum_subject_count:
                step_count = inputs.directive.training.step_count
                influence = step_count * heads.estimate_influence(index, rows.embeddings)
                squared_error_bound = compute_squared_error_bound(local_tasks[index].error_limit)
                if inputs.directive.tasks[name].type == "regression" and self._get_class_minimum(inputs):
                    squared_error_bound *= _TOP_CODING_FACTOR
                _add_noise(
                    tasks[name],
                    partial(inputs.derive_noise_key, derive_key(key, name)),
                    training_influence=influence,
                    squared_error_bound=squared_error_bound,
                    site_count=inputs.directive.noise_site_counts[name],
                    head_factor=rows.expansion_factor,
                    training_factor=max(self._sampler.subject_counts[name] / _COVERED_SUBJECT_COUNT, 1),
                )
        if cache.row_count >= _LARGE_SAMPLE_SIZE:
            release_free_memory()
        head_deltas = heads.heads - torch.stack([task.training_head for task in local_tasks])
        delta_bounds = heads.compute_delta_bounds(inputs.directive.training.head_learning_rate)
        return TrainingResult(
            tasks=tasks,
            coefficients=coefficients,
            is_scaled_down=bool((head_deltas.norm(dim=1) > delta_bounds).any()),
            step_scales=encoder.get_step_scales(subspace),
            largest_step_sum=largest_step_sum,
            largest_noise_rms=noise_rms,
        )

    def _cross_validate_task(self, inputs: LocalRound, name: str) -> Doubles:
        """Return the sums with their offsets. They depend on no model, so they are computed only once."""
        key = derive_key(self._secret_seed, "cross-validation", name)
        if name not in self._cross_validation_sums:
            self._cross_validation_sums[name] = compute_cross_validation_sums(
                self._sampler,
                self._features,
                name,
                generator=np.random.default_rng(int.from_bytes(key)),
                minimum_subject_count=self._sample_minimum,
                report_progress=inputs.report_progress,
            )
        sums, site_count = (
            np.array(self._cross_validation_sums[name]),
            inputs.directive.noise_site_counts[name],
        )
        if self._minimum_subject_count:
            for index, value in enumerate(sums.tolist()):  # New events change only the covariance.
                offset_key = inputs.derive_noise_key(derive_key(key, "offset"), encode([value, site_count]))
                sums[index] += draw_offsets(offset_key, site_count)[index]
        return sums

    def _get_class_minimum(self, inputs: LocalRound) -> int:
        return 0 if inputs.is_masked else self._minimum_subject_count

    def _add_validation_terms(
        self, inputs: LocalRound, tasks: Mapping[str, TaskStatistics], key: bytes
    ) -> None:
        unreportable_tasks = find_unreportable_tasks(self._dataset.training, inputs.directive.tasks)
        reports = validate_model(
            self._encoder,
            inputs.base,
            {name: inputs.directive.tasks[name] for name in tasks if name not in unreportable_tasks},
            self._dataset.validation,
            secret_seed=self._secret_seed if self._minimum_subject_count else None,
        )
        for name, report in reports.items():
            if report is None:
                continue
            scope = inputs.directive.validation_scopes.get(name, "report")
            inputs.baselines[name] = add_validation_terms(
                tasks[name], report, inputs.base_model_hash, inputs.baselines.get(name), scope=scope
            )
            if scope == "report":
                sums = tasks[name]["validation"]
                sums["training_subject_count"] = self._sampler.subject_counts[name]
                # The validation subjects alone are too few to show a long tail under the noise.
                sums["clipped_subject_sum"] += count_clipped_subjects(
                    self._dataset.training, name, inputs.directive.tasks[name]
                )
        if self._minimum_subject_count and inputs.directive.shares_validation_noise:
            for name, terms in tasks.items():  # The plan also counts on the share of a task without a report.
                scope = inputs.directive.validation_scopes.get(name, "report")
                site_count = inputs.directive.noise_site_counts[name]
                noise_key = inputs.derive_noise_key(
                    derive_key(key, "validation", name),
                    terms["validation"].tobytes(),
                    encode([scope, site_count]),
                )
                add_shared_noise(
                    terms, inputs.directive.tasks[name], scope, key=noise_key, site_count=site_count
                )

    def _draw_head_rows(
        self, inputs: LocalRound, generator: np.random.Generator, cache: _EmbeddingCache, fraction: float
    ) -> dict[str, HeadRows]:
        directive, dataset, minimum = (
            inputs.directive,
            self._dataset.training,
            self._get_class_minimum(inputs),
        )
        row_ratios = {name: directive.get_task_state(name).row_ratio for name in directive.loss_weights}
        sample = self._sampler.draw_head_sample(row_ratios, generator, self._sample_minimum, fraction)
        embeddings = cache.embed_rows(sample.rows)
        targets = compute_targets(self._sampler, inputs.base, directive, sample, embeddings, minimum)
        labels = scale_labels(dataset, directive, sample.rows)
        samples = {}
        for index, name in enumerate(directive.loss_weights):
            rows = np.flatnonzero(sample.weights[:, index])
            samples[name] = HeadRows(
                expansion_factor=self._sampler.compute_expansion_factor(name, fraction),
                embeddings=embeddings[rows],
                targets=targets[rows, index],
                own_targets=(labels if directive.tasks[name].type == "regression" else targets)[rows, index],
                weights=torch.from_numpy(sample.weights[rows, index]),
                subject_indexes=np.unique(dataset.subject_ids[sample.rows[rows]], return_inverse=True)[1],
            )
        return samples

    def _create_task(self, inputs: LocalRound, name: str, rows: HeadRows) -> LocalTask:
        """Use the site's own mean label for what the federation has not estimated yet."""
        task_type = create_task_type(inputs.directive.tasks[name])
        bias, label_variance = task_type.fit_constant(
            rows.targets, rows.weights / rows.weights.sum(), self._sampler.subject_counts[name]
        )
        training_head = torch.tensor(get_training_head(self._encoder.layout, inputs.base, name))
        if name not in inputs.base.heads:
            training_head[-1] = bias
        is_unmeasured_risk = (
            task_type.settings.type == "binary" and name not in inputs.directive.squared_errors
        )
        task = LocalTask(
            task_type=task_type,
            training_head=training_head,
            loss_weight=inputs.directive.loss_weights[name],
            squared_error=inputs.directive.squared_errors.get(name, label_variance),
            minimum_squared_error=DEFAULT_SQUARED_ERROR * is_unmeasured_risk,
        )
        if not self._minimum_subject_count:
            return task
        directive = inputs.directive
        error_limit = get_units(directive.tasks[name], task.squared_error, TaskState())[0]
        # The noise of a mean over more subjects than the site's weight counts would be less than its share.
        count = min(self._sampler.subject_counts[name], directive.capped_counts.get(name, math.inf))
        variance = directive.encoder_noise_variances.get(name, 0) / count
        noise_scale = error_limit * math.sqrt(variance) * directive.training.step_count
        return replace(task, error_limit=error_limit, noise_scale=noise_scale)

    def _add_training_terms(
        self,
        inputs: LocalRound,
        name: str,
        rows: HeadRows,
        task: LocalTask,
        trained_head: Tensor,
        terms: TaskStatistics,
    ) -> None:
        layout, base, directive = self._encoder.layout, inputs.base, inputs.directive
        subject_count = self._sampler.subject_counts[name]
        outputs = rows.embeddings @ task.training_head[:-1] + task.training_head[-1]
        # Top-coding only lowers these errors. Otherwise an outlier would raise those of 10 other subjects.
        errors = task.task_type.compute_gradients(
            outputs, torch.stack([rows.targets, rows.get_own_targets()])
        )
        squared_errors = errors.square().amin(0).clamp(max=task.error_limit**2)
        terms["subject_count"] = subject_count
        terms["row_count"] = subject_count * self._sampler.get_row_ratio(name)
        subject_errors = np.bincount(rows.subject_indexes, (rows.weights * squared_errors).numpy())
        terms["squared_error_sum"] = subject_errors.clip(
            max=compute_squared_error_bound(task.error_limit)
        ).sum()
        add_head_terms(terms, name, base, directive, rows)
        for values in _list_sampled_values(terms):
            values *= rows.expansion_factor
        terms["training_delta"] = subject_count * (
            trained_head.numpy() - get_training_head(layout, base, name)
        )

    def _train_encoder(
        self,
        inputs: LocalRound,
        subspace: Subspace,
        scale: SiteScale,
        heads: TrainingHeads,
        generator: np.random.Generator,
        cache: _EmbeddingCache,
        batch_size_limit: float,
    ) -> tuple[Vector, float, float]:
        """Train a copy of the encoder. Return its coefficients, `largest_step_sum` and the noise's RMS."""
        encoder, base, directive = self._encoder, inputs.base, inputs.directive
        settings, features, minimum = directive.training, self._features, self._get_class_minimum(inputs)
        if not settings.step_count:
            return np.zeros(reduce_layout(encoder.layout, subspace).parameter_count, np.float32), 0.0, 0.0
        batches = self._sampler.draw_batches(
            directive.loss_weights,
            generator,
            step_count=settings.step_count,
            minimum_batch_size=settings.batch_size,
            minimum_subject_count=self._sample_minimum,
            batch_size_limit=batch_size_limit,
        )
        rows, weights = batches.sample.rows, torch.from_numpy(batches.sample.weights)
        targets = (
            compute_targets(self._sampler, base, directive, batches.sample, cache.embed_rows(rows), minimum)
            if minimum
            else scale_labels(self._dataset.training, directive, rows)
        )
        anchor_loss = AnchorLoss(
            encoder, base, directive, anchors=inputs.anchors, features=features, rows=rows
        )
        encoder.controls.dropout_rate = settings.dropout_rate
        with encoder.bind_subspace(cache.training_encoder, subspace):
            sample_features = gather_features(features, rows[:PRECONDITIONER_ROW_COUNT], encoder.device)
            with features.freeze_rare_codes(rows[:PRECONDITIONER_ROW_COUNT]):
                optimizer = LocalOptimizer(
                    encoder,
                    subspace,
                    sample_features,
                    learning_rate=scale.local_fraction * settings.learning_rate,
                    subject_count=scale.subject_count,
                )
            for draws in batches.steps:
                outputs = self._embed_batch(rows[draws])
                embeddings = outputs.detach().cpu()
                gradient = heads.train_batch(embeddings, targets[draws], weights[draws])
                anchor_loss.add_gradient(gradient, embeddings, rows[draws])
                _propagate_gradient(outputs, gradient)
                optimizer.apply_gradients(heads.get_error_ratio())
                if draws[-1] + 1 >= batches.required_draw_count and time.monotonic() >= inputs.deadline:
                    break
            noise_rms = 0.0
            if heads.has_noise:
                outputs = self._embed_batch(rows[:_NOISE_ROW_COUNT])
                _propagate_gradient(outputs, heads.draw_noise_gradient(len(outputs)))
                key = inputs.derive_noise_key(
                    generator.bytes(32), optimizer.get_coefficients().tobytes(), encode(directive)
                )
                noise_rms = optimizer.add_noise(key, limit=inputs.noise_limit / scale.gain)
        coefficients = np.float32(scale.gain) * optimizer.get_coefficients()
        return coefficients, scale.gain * optimizer.compute_step_sum_bound(), scale.gain * noise_rms

    def _embed_batch(self, rows: Rows) -> Tensor:
        with self._features.freeze_rare_codes(rows):
            return self._encoder.embed(gather_features(self._features, rows, self._encoder.device))


def _propagate_gradient(outputs: Tensor, gradient: Tensor) -> None:
    # A scalar, because passing a gradient to `backward` imports SymPy.
    torch.autograd.backward((outputs * gradient.to(outputs.device)).sum())


def _list_sampled_values(terms: TaskStatistics) -> list[Doubles]:
    """Return views of the fields that are sums over the head sample."""
    return [flatten_statistics(terms[name]) for name in ("head", "squared_error_sum", "clipped_sum")]


def _add_noise(
    terms: TaskStatistics,
    derive_noise_key: Callable[[bytes], bytes],
    *,
    training_influence: float,
    squared_error_bound: float,
    site_count: int,
    head_factor: float,
    training_factor: float,
) -> None:
    """Add this site's share of the noise, so that the sum of `site_count` sites has all of it.

    A subject of the head sample stands for up to `head_factor` subjects, and one of the local steps for
    `training_factor`. The site alone adds what makes the sum's noise as many times larger.
    """

    def compute_share(factor: float) -> float:
        return math.sqrt(1 / site_count + factor**2 - 1)

    head_scales, training_scales = np.zeros_like(terms), np.zeros_like(terms)
    for values in _list_sampled_values(head_scales):
        values[:] = NOISE_SCALE * compute_share(head_factor)
    head_scales["squared_error_sum"] *= squared_error_bound / SUBJECT_BOUND
    flatten_statistics(head_scales["cross_validation"])[:] = NOISE_SCALE * compute_share(1)
    training_scales["training_delta"][:-1] = training_influence * compute_share(training_factor)
    terms["excess_noise_variance"] = head_factor**2 - 1
    values = flatten_statistics(terms)
    # Only the second part depends on the other tasks, so each has its own key.
    for scales in map(flatten_statistics, (head_scales, training_scales)):
        key = derive_noise_key(values[scales != 0].tobytes() + scales.tobytes())
        values += scales * draw_normal_vector(key, len(values))
