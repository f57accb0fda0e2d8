"""How well a site's features predict a task for subjects that the predictor was not fitted to.

The federation's model has seen every training label, so its fit cannot tell signal from memorization. This
predictor is the features' covariance with the labels in the other folds. It stays at the site.
`mtfed.learning.evidence` reads the sums.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np
import torch
from torch import Tensor

from mtfed.data.dataset import Dataset
from mtfed.learning.evidence import FOLD_COUNT, MAXIMUM_CHANGE_COUNT, OFFSET_FACTORS, SUBJECT_COUNT_RANGE
from mtfed.model.evaluation import INFERENCE_BATCH_SIZE, RowFeatures
from mtfed.model.noise import derive_key, draw_normal_vector
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows, RowSampler
from mtfed.protocol.base import encode
from mtfed.tasks.metrics import compute_signed_ranks
from mtfed.tasks.statistics import NOISE_SCALE, Doubles


def cross_validate_task(
    context: RoundContext, name: str, cache: dict[str, tuple[float, float, float]]
) -> Doubles:
    """Return the sums with their offsets. They depend on no model, so they are computed only once."""
    key = derive_key(context.secret_seed, "cross-validation", name)
    if name not in cache:
        cache[name] = compute_cross_validation_sums(
            context.sampler,
            context.features,
            name,
            generator=np.random.default_rng(int.from_bytes(key)),
            minimum_subject_count=context.sample_minimum,
            report_progress=context.inputs.report_progress,
        )
    sums, site_count = (
        np.array(cache[name]),
        context.directive.noise_site_counts[name],
    )
    if context.minimum_subject_count:
        for index, value in enumerate(sums.tolist()):  # New events change only the covariance.
            offset_key = context.inputs.derive_noise_key(
                derive_key(key, "offset"), encode([value, site_count])
            )
            sums[index] += draw_offsets(offset_key, site_count)[index]
    return sums


def compute_cross_validation_sums(
    sampler: RowSampler,
    features: RowFeatures,
    task: str,
    *,
    generator: np.random.Generator,
    minimum_subject_count: int,
    report_progress: Callable[[], None],
) -> tuple[float, float, float]:
    """Return the `cross_validation` terms of `task` without noise. A subject's own term is within ±1."""
    smallest, largest = SUBJECT_COUNT_RANGE
    fraction = min(largest * sampler.compute_expansion_factor(task) / sampler.subject_counts[task], 1)
    sample = sampler.draw_head_sample({task: 0}, generator, minimum_subject_count, fraction)
    subjects, subject_indexes = np.unique(sampler.dataset.subject_ids[sample.rows], return_inverse=True)
    if len(subjects) < smallest:
        return 0.0, 0.0, 0.0
    weights = sample.weights[:, 0].astype(np.float64)
    folds = (generator.permutation(len(subjects)) % FOLD_COUNT)[subject_indexes]
    targets = compute_signed_ranks(sampler.dataset.labels[task][sample.rows], weights) / weights.sum()
    scores = _predict_folds(features, sample.rows, subject_indexes, folds, targets, weights, report_progress)
    row_terms = np.zeros((2, len(weights)))
    for fold in range(FOLD_COUNT):
        rows = folds == fold
        deviations = targets[rows] - np.average(targets[rows], weights=weights[rows])
        ranks = compute_signed_ranks(scores[rows], weights[rows]) / weights[rows].sum()
        row_terms[:, rows] = weights[rows] * deviations * np.stack([ranks, deviations])
    covariance, variance = (np.bincount(subject_indexes, terms).clip(-1, 1).sum() for terms in row_terms)
    return float(covariance), float(variance), _sum_label_changes(sampler.dataset, task)


def draw_offsets(key: bytes, site_count: int) -> Doubles:
    """Return a site's share of the sums' offsets. `key` must not depend on the round.

    The sums are the same in every round, so their mean over the rounds has no other noise.
    """
    scales: Doubles = NOISE_SCALE / math.sqrt(site_count) * np.array(OFFSET_FACTORS)
    return scales * draw_normal_vector(key, len(scales))


def _sum_label_changes(dataset: Dataset, task: str) -> float:
    """Return how often the subjects' labels cross the median over time, in `MAXIMUM_CHANGE_COUNT` units."""
    rows = np.flatnonzero(~np.isnan(dataset.labels[task]))
    rows = rows[np.lexsort((dataset.prediction_times[rows], dataset.subject_ids[rows]))]
    is_high = compute_signed_ranks(dataset.labels[task][rows], np.ones(len(rows))) > 0
    subject_ids = dataset.subject_ids[rows]
    is_change = (is_high[1:] != is_high[:-1]) & (subject_ids[1:] == subject_ids[:-1])
    counts = np.unique(subject_ids[1:][is_change], return_counts=True)[1]
    return float(np.minimum(counts / MAXIMUM_CHANGE_COUNT, 1).sum())


def _predict_folds(
    features: RowFeatures,
    rows: Rows,
    subject_indexes: Rows,
    folds: Rows,
    targets: Doubles,
    weights: Doubles,
    report_progress: Callable[[], None],
) -> Doubles:
    """Return each row's score from the rows of the other `folds`."""

    def iterate_blocks() -> Iterator[tuple[slice, Tensor]]:
        for start in range(0, len(rows), INFERENCE_BATCH_SIZE):
            block = slice(start, start + INFERENCE_BATCH_SIZE)
            yield block, torch.from_numpy(features[rows[block]]).flatten(1)
            report_progress()

    # No subject moves a direction further than the median one, whatever its values and its row count.
    fractions = torch.from_numpy(weights / weights.sum()).float()
    center = sum((fractions[block] @ values for block, values in iterate_blocks()), torch.zeros(()))
    distances = torch.cat([(values - center).norm(dim=1) for _, values in iterate_blocks()]).numpy()
    influences = np.bincount(subject_indexes, weights * distances)
    weights = weights / np.maximum(influences / (np.median(influences) or 1), 1)[subject_indexes]

    fold_weights = weights * (folds != np.arange(FOLD_COUNT)[:, None])
    means = fold_weights @ targets / fold_weights.sum(1)
    coefficients = torch.from_numpy(fold_weights * (targets - means[:, None])).float()
    directions = sum((coefficients[:, block] @ values for block, values in iterate_blocks()), torch.zeros(()))
    scores = torch.cat([values @ directions.T for _, values in iterate_blocks()]).double().numpy()
    return scores[np.arange(len(rows)), folds]
