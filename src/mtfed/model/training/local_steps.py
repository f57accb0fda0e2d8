"""The local steps of a site without a privacy budget, which train the encoder and the training heads."""

import math
import time
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from mtfed.codec import Vector
from mtfed.codec.subspace import reduce_layout
from mtfed.model.training.anchors import AnchorLoss
from mtfed.model.training.field_limits import limit_head_statistics
from mtfed.model.training.head_noise import add_head_noise
from mtfed.model.training.head_statistics import (
    EmbeddingCache,
    add_head_statistics,
    draw_head_sample,
    split_head_sample,
)
from mtfed.model.training.heads import TrainingHeads
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.local_tasks import create_local_task
from mtfed.model.training.optimizer import PRECONDITIONER_ROW_COUNT, LocalOptimizer
from mtfed.model.training.sampling import SiteScale, compute_site_scale
from mtfed.model.training.targets import compute_encoder_targets, mix_incumbent_predictions, scale_labels
from mtfed.protocol.base import encode
from mtfed.protocol.definition import Subspace
from mtfed.runtime.allocator import release_free_memory
from mtfed.updates.encoding import TrainingResult

_NOISE_ROW_COUNT = 32
"""The rows whose gradient gives the encoder's noise its scale and its directions."""
_LARGE_SAMPLE_SIZE = 500
"""Smaller samples free too little memory to be worth the next round's page faults."""


def train_locally(
    context: RoundContext,
    subspace: Subspace,
    generator: np.random.Generator,
    *,
    add_other_terms: Callable[[RoundContext], None],
) -> TrainingResult:
    """Take the local steps first, so that their delta can leave. Then fill in the statistics of `context`."""
    encoder, sampler, settings = context.encoder, context.sampler, context.directive.training
    cache = EmbeddingCache(encoder, context.inputs.base, context.features)
    send_delta = None if context.class_minimum else context.inputs.send_delta
    batch_size_limit = context.directive.batch_size_limit or math.inf
    sample = draw_head_sample(context, generator)
    embeddings = cache.embed_rows(sample.rows) if context.class_minimum else torch.empty(len(sample.rows), 0)
    samples = split_head_sample(context, sample, embeddings)
    tasks = [create_local_task(context, name, rows) for name, rows in samples.items()]
    subject_count = max(sampler.subject_counts[name] for name in samples)
    scale = compute_site_scale(subject_count, settings, batch_size_limit)
    heads = TrainingHeads(
        tasks,
        learning_rate=scale.head_fraction * settings.head_learning_rate,
        embedding_norm=context.directive.embedding_norm,
        local_fraction=scale.local_fraction,
    )
    coefficients, largest_step_sum, noise_rms = _train_encoder(
        context, subspace, scale, heads, generator, cache, batch_size_limit
    )
    head_deltas = heads.heads - torch.stack([task.training_head for task in tasks])
    delta_bounds = heads.compute_delta_bounds(settings.head_learning_rate)
    result = TrainingResult(
        tasks=context.statistics,
        coefficients=coefficients,
        is_scaled_down=bool((head_deltas.norm(dim=1) > delta_bounds).any()),
        step_scales=encoder.get_step_scales(subspace),
        largest_step_sum=largest_step_sum,
        largest_noise_rms=noise_rms,
    )
    if send_delta:
        send_delta(result)
    if not context.class_minimum:
        samples = split_head_sample(context, sample, cache.embed_rows(sample.rows))
    add_other_terms(context)
    for index, (name, rows) in enumerate(samples.items()):
        add_head_statistics(context, name, rows, tasks[index], heads.heads[index])
        if context.minimum_subject_count:
            add_head_noise(context, name, rows, tasks[index], heads.compute_step_bounds(index))
        limit_head_statistics(context, name, rows, tasks[index].error_limit)
    if cache.row_count >= _LARGE_SAMPLE_SIZE:
        release_free_memory()
    return result


def _train_encoder(
    context: RoundContext,
    subspace: Subspace,
    scale: SiteScale,
    heads: TrainingHeads,
    generator: np.random.Generator,
    cache: EmbeddingCache,
    batch_size_limit: float,
) -> tuple[Vector, float, float]:
    """Train a copy of the encoder. Return its coefficients, `largest_step_sum` and the noise's RMS."""
    encoder, base, directive = context.encoder, context.inputs.base, context.directive
    settings, features, minimum = directive.training, context.features, context.class_minimum
    if not settings.step_count:
        return np.zeros(reduce_layout(encoder.layout, subspace).parameter_count, np.float32), 0.0, 0.0
    batches = context.sampler.draw_batches(
        directive.loss_weights,
        generator,
        step_count=settings.step_count,
        minimum_batch_size=settings.batch_size,
        minimum_subject_count=context.sample_minimum,
        batch_size_limit=batch_size_limit,
    )
    rows, weights = batches.sample.rows, torch.from_numpy(batches.sample.weights)
    targets = (
        compute_encoder_targets(context, batches.sample, cache.embed_rows(rows))
        if minimum
        else scale_labels(context, context.dataset.training.labels, rows)
    )
    targets = mix_incumbent_predictions(context, targets, batches.sample)
    subject_weights = torch.from_numpy(context.sampler.weigh_subjects(directive.loss_weights, rows))
    anchor_loss = AnchorLoss(
        encoder, base, directive, anchors=context.inputs.anchors, features=features, rows=rows
    )
    typical_rows = features.select_typical_rows(rows[:PRECONDITIONER_ROW_COUNT])
    encoder.controls.dropout_rate = settings.dropout_rate
    with encoder.bind_subspace(cache.training_encoder, subspace):
        optimizer = LocalOptimizer(
            encoder,
            subspace,
            features.gather_batch(typical_rows),
            learning_rate=scale.local_fraction * settings.learning_rate,
            subject_count=scale.subject_count,
        )
        for draws in batches.steps:
            batch = features.gather_batch(rows[draws])
            outputs, factors = encoder.embed(batch), features.compute_weight_factors(batch)[:, None]
            embeddings = outputs.detach().cpu()
            gradient = heads.train_batch(
                embeddings, targets[draws], factors * weights[draws], subject_weights[draws]
            )
            gradient += factors * anchor_loss.compute_gradient(embeddings, rows[draws])
            _propagate_gradient(outputs, gradient)
            optimizer.apply_gradients(heads.get_error_ratio())
            if draws[-1] + 1 >= batches.required_draw_count and time.monotonic() >= context.inputs.deadline:
                break
        noise_rms = 0.0
        if heads.has_noise:
            outputs = encoder.embed(features.gather_batch(typical_rows[:_NOISE_ROW_COUNT]))
            _propagate_gradient(outputs, heads.draw_noise_gradient(len(outputs)))
            key = context.inputs.derive_noise_key(
                generator.bytes(32), optimizer.get_coefficients().tobytes(), encode(directive)
            )
            noise_rms = optimizer.add_noise(key, limit=context.inputs.noise_limit / scale.gain)
    coefficients = np.float32(scale.gain) * optimizer.get_coefficients()
    return coefficients, scale.gain * optimizer.compute_step_sum_bound(), scale.gain * noise_rms


def _propagate_gradient(outputs: Tensor, gradient: Tensor) -> None:
    # A scalar, because passing a gradient to `backward` imports SymPy.
    torch.autograd.backward((outputs * gradient.to(outputs.device)).sum())
