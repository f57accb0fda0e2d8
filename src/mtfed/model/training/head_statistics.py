"""The heads' sample of a site without a privacy budget, and its statistics. `head_noise` adds their noise."""

from functools import partial

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Model, compute_training_encoder, get_training_head, split_head
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import iterate_embeddings
from mtfed.model.training.head_terms import HeadRows, add_head_terms
from mtfed.model.training.heads import LocalTask
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows, Sample
from mtfed.model.training.subject_sums import sum_bounded_terms
from mtfed.model.training.targets import compute_head_targets
from mtfed.tasks.statistics import (
    NORM_FACTOR,
    Doubles,
    TaskStatistics,
    compute_squared_error_bound,
    flatten_statistics,
)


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


def draw_head_sample(context: RoundContext, generator: np.random.Generator) -> Sample:
    directive = context.directive
    row_ratios = {name: directive.get_task_state(name).row_ratio for name in directive.loss_weights}
    return context.sampler.draw_head_sample(
        row_ratios, generator, context.sample_minimum, directive.sample_fractions
    )


def split_head_sample(context: RoundContext, sample: Sample, embeddings: Tensor) -> dict[str, HeadRows]:
    """Without a `class_minimum` the targets need no embeddings, so `embeddings` may have no columns."""
    targets, dataset = compute_head_targets(context, sample, embeddings), context.dataset.training
    samples = {}
    for index, name in enumerate(context.directive.loss_weights):
        rows = np.flatnonzero(sample.weights[:, index])
        samples[name] = HeadRows(
            expansion_factor=context.sampler.compute_expansion_factor(
                name, context.directive.sample_fractions
            ),
            embeddings=embeddings[rows],
            targets=targets[rows, index],
            weights=torch.from_numpy(sample.weights[rows, index]),
            subject_indexes=np.unique(dataset.subject_ids[sample.rows[rows]], return_inverse=True)[1],
        )
    return samples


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


def _list_sampled_values(terms: TaskStatistics) -> list[Doubles]:
    """Return views of the fields that are sums over the head sample."""
    return [flatten_statistics(terms[name]) for name in ("head", "squared_error_sum", "clipped_sum")]
