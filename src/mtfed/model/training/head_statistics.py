"""The heads' sample of a site without a privacy budget, and its statistics with their noise."""

import math
from dataclasses import replace
from functools import partial

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, compute_training_encoder, get_training_head, split_head
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.learning.weights import DEFAULT_SQUARED_ERROR
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import iterate_embeddings
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import derive_key
from mtfed.model.training.head_terms import HeadRows, add_head_terms
from mtfed.model.training.heads import LocalTask
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows, Sample
from mtfed.model.training.subject_sums import add_noise, compute_noise_share, sum_bounded_terms
from mtfed.model.training.targets import compute_head_targets
from mtfed.protocol.learning import TaskState
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import (
    NOISE_SCALE,
    NORM_FACTOR,
    SUBJECT_BOUND,
    Doubles,
    TaskStatistics,
    compute_squared_error_bound,
    flatten_statistics,
)

_COVERED_SUBJECT_COUNT = 4096
"""The local steps draw a bounded number of rows, but their training head counts for all of a task's subjects.
Beyond this many, its noise grows as one subject's influence does."""
_CLIPPING_ITERATION_COUNT = 2


class EmbeddingCache:
    """Runs the training encoder of `base`, which is the next version's encoder, at most once on each row."""

    def __init__(self, encoder: Encoder, base: Model, features: RowFeatures) -> None:
        thread_count = torch.get_num_threads()
        self.training_encoder = compute_training_encoder(encoder.layout, base, thread_count=thread_count)
        self.iterate_embeddings = partial(
            iterate_embeddings, encoder, Model(self.training_encoder, {}), features
        )
        self._rows: Rows = np.empty(0, np.intp)
        self._embeddings = torch.empty(0, encoder.layout.head_size - 1)

    @property
    def row_count(self) -> int:
        return len(self._rows)

    def embed_rows(self, rows: Rows) -> Tensor:
        new_rows = np.setdiff1d(rows, self._rows)
        parts = [part.cpu() for part in self.iterate_embeddings(new_rows)]
        self._rows, self._embeddings = np.r_[self._rows, new_rows], torch.cat([self._embeddings, *parts])
        order = self._rows.argsort()
        return self._embeddings[order[self._rows.searchsorted(rows, sorter=order)]]


def draw_head_sample(context: RoundContext, generator: np.random.Generator, fraction: float) -> Sample:
    directive = context.directive
    row_ratios = {name: directive.get_task_state(name).row_ratio for name in directive.loss_weights}
    return context.sampler.draw_head_sample(row_ratios, generator, context.sample_minimum, fraction)


def split_head_sample(
    context: RoundContext, sample: Sample, embeddings: Tensor, fraction: float
) -> dict[str, HeadRows]:
    """Without a `class_minimum` the targets need no embeddings, so `embeddings` may have no columns."""
    targets, dataset = compute_head_targets(context, sample, embeddings), context.dataset.training
    samples = {}
    for index, name in enumerate(context.directive.loss_weights):
        rows = np.flatnonzero(sample.weights[:, index])
        samples[name] = HeadRows(
            expansion_factor=context.sampler.compute_expansion_factor(name, fraction),
            embeddings=embeddings[rows],
            targets=targets[rows, index],
            weights=torch.from_numpy(sample.weights[rows, index]),
            subject_indexes=np.unique(dataset.subject_ids[sample.rows[rows]], return_inverse=True)[1],
        )
    return samples


def create_local_task(context: RoundContext, name: str, rows: HeadRows) -> LocalTask:
    """Use the site's own mean label for what the federation has not estimated yet."""
    task_loss = create_task_loss(context.directive.tasks[name])
    weights, subject_count = rows.weights / rows.weights.sum(), context.sampler.subject_counts[name]
    bias, label_variance = task_loss.fit_constant(rows.targets, weights, subject_count)
    if task_loss.task_type.is_continuous:  # As in the later rounds, an outlier counts only up to the limit.
        for _ in range(_CLIPPING_ITERATION_COUNT):
            limit = task_loss.task_type.get_units(label_variance, TaskState())[0]
            clipped = rows.targets.clamp(bias - limit, bias + limit)
            label_variance = task_loss.fit_constant(clipped, weights, subject_count)[1]
    training_head = torch.tensor(get_training_head(context.encoder.layout, context.inputs.base, name))
    if name not in context.inputs.base.heads:
        split_head(training_head).bias[0] = bias
    is_unmeasured_risk = (
        not task_loss.task_type.is_continuous and name not in context.directive.squared_errors
    )
    task = LocalTask(
        task_loss=task_loss,
        training_head=training_head,
        loss_weight=context.directive.loss_weights[name],
        squared_error=context.directive.squared_errors.get(name, label_variance),
        minimum_squared_error=DEFAULT_SQUARED_ERROR * is_unmeasured_risk,
    )
    if not context.minimum_subject_count:
        return task
    directive = context.directive
    error_limit = create_task_type(directive.tasks[name]).get_units(task.squared_error, TaskState())[0]
    # The noise of a mean over more subjects than the site's weight counts would be less than its share.
    count = min(context.sampler.subject_counts[name], directive.capped_counts.get(name, math.inf))
    variance = directive.encoder_noise_variances.get(name, 0) / count
    noise_scale = error_limit * math.sqrt(variance) * directive.training.step_count
    return replace(task, error_limit=error_limit, noise_scale=noise_scale)


def add_head_statistics(
    context: RoundContext,
    name: str,
    rows: HeadRows,
    task: LocalTask,
    trained_head: Tensor,
) -> None:
    layout, base, directive = context.encoder.layout, context.inputs.base, context.directive
    subject_count, terms = context.sampler.subject_counts[name], context.statistics[name]
    outputs = split_head(task.training_head).compute_output(rows.embeddings)
    errors = task.task_loss.compute_gradients(outputs, rows.targets)
    squared_errors = errors.square().clamp(max=task.error_limit**2)
    terms["subject_count"] = subject_count
    terms["row_count"] = context.sampler.count_weighted_rows(
        name, directive.get_task_state(name).row_ratio
    ).sum()
    (terms["squared_error_sum"],) = sum_bounded_terms(
        (rows.weights * squared_errors).double().numpy()[:, None],
        rows.subject_indexes,
        compute_squared_error_bound(task.error_limit),
    )
    add_head_terms(terms, name, base, directive, rows)
    for values in _list_sampled_values(terms):
        values *= rows.expansion_factor
    # A subject without a row in the sample counts with the assumed norm.
    sampled_count = rows.expansion_factor * (rows.subject_indexes.max() + 1)
    terms["head"]["norm_sum"] += NORM_FACTOR * (subject_count - sampled_count)
    terms["training_delta"] = subject_count * (trained_head.numpy() - get_training_head(layout, base, name))


def add_head_noise(
    context: RoundContext, name: str, rows: HeadRows, task: LocalTask, step_influence: float
) -> None:
    """Add the site's share of the noise. `step_influence` is a subject's effect on one local step."""
    terms, directive = context.statistics[name], context.directive
    site_count = directive.noise_site_counts[name]
    squared_error_bound = compute_squared_error_bound(task.error_limit)
    head_scales, training_scales = np.zeros_like(terms), np.zeros_like(terms)
    for values in _list_sampled_values(head_scales):
        values[:] = NOISE_SCALE * compute_noise_share(site_count, rows.expansion_factor)
    head_scales["squared_error_sum"] *= squared_error_bound / SUBJECT_BOUND
    training_factor = max(context.sampler.subject_counts[name] / _COVERED_SUBJECT_COUNT, 1)
    influence = directive.training.step_count * step_influence
    training_scales["training_delta"][:-1] = influence * compute_noise_share(site_count, training_factor)
    terms["excess_noise_variance"] = rows.expansion_factor**2 - 1
    # Only the second part depends on the other tasks, so each has its own key.
    for scales in (head_scales, training_scales):
        add_noise(
            context, flatten_statistics(terms), flatten_statistics(scales), derive_key(context.key, name)
        )


def _list_sampled_values(terms: TaskStatistics) -> list[Doubles]:
    """Return views of the fields that are sums over the head sample."""
    return [flatten_statistics(terms[name]) for name in ("head", "squared_error_sum", "clipped_sum")]
