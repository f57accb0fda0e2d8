"""Adapting a version's heads to one site's data. journal/site-adaptation.md compares the options.

The change of a head has a Gaussian prior around zero, whose scale is unknown. The result is the average of
the posterior modes at several scales, weighted by their evidence. Many labels therefore correct a large
error completely, and few labels change little, so no minimum count is needed.
"""

import functools
import itertools
import math
import warnings
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.linalg import vector_norm

from mtfed.codec import Model, Vector, split_head
from mtfed.codec.outputs import split_model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features.subject_index import Rows, hash_integers, merge_indexes
from mtfed.data.labels.outputs import split_labels
from mtfed.data.labels.scale import find_misscaled_tasks
from mtfed.model.encoders.batches import Batch
from mtfed.model.encoders.encoder import Encoder, load_encoder
from mtfed.model.encoders.encoder_checks import check_trained_encoder
from mtfed.model.evaluation import compute_outputs, limit_thread_count, map_batches
from mtfed.model.inference.export import Export, shift_head
from mtfed.model.inference.recalibration import select_trained_heads
from mtfed.model.linear_path import compute_path_outputs, filter_features
from mtfed.model.losses import TaskLoss, create_task_loss
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.outputs import get_task_name
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.tasks import split_tasks
from mtfed.tasks.metrics import compute_design_effect

_BIAS_VARIANCES = {0.01: 0.45, 0.1: 0.45, 1.0: 0.1}
"""Prior variances of the change of the mean output, and the prior probability of each."""
_CORRECT_BIAS_VARIANCE = 0.002
"""That of a regression head that fits the site. Real sites' mean errors measured about this."""
_HALF_PRIOR_SUBJECT_COUNT = 100
"""With this many subjects, `_BIAS_VARIANCES` have half of a regression head's prior probability."""
_WEIGHT_VARIANCES = (0.001, 0.01, 0.1)
"""Prior variances, over the site's rows, of the rest of the change, relative to the error variance."""
_REGRESSION_WEIGHT_FACTOR = 0.1
"""On `_WEIGHT_VARIANCES`, because a few extreme subjects decide a least-squares fit."""
_MAXIMUM_ROW_COUNT = 200_000
"""A task with more labelled rows is adapted on a random sample of this size."""
_BLOCK_ROW_COUNT = 2048
"""The Hessian adds up blocks that fit a core's cache."""
_HESSIAN_SIZE_PER_THREAD = 2**15
"""Threads synchronize after each block, which on busy cores takes longer than a small block's product."""
_MAXIMUM_ITERATION_COUNT = 50
_LOSS_TOLERANCE = 1e-4
"""Newton's method ends at a step that would reduce the summed loss by less than this."""


class _LossExpansion(NamedTuple):
    """The summed loss and its derivatives at `change`. They exclude the prior, so all priors share them."""

    change: Tensor
    loss: Tensor
    gradient: Tensor
    hessian: Tensor

    def compute_penalized_loss(self, precisions: Tensor) -> Tensor:
        return self.loss + precisions @ self.change.square() / 2


def adapt_export(
    export: Export,
    dataset: SiteDataset,
    *,
    device: str = "auto",
    report_progress: ProgressCallback = ignore_progress,
) -> Export:
    """Return `export` with each trained head adapted to its training and validation labels in `dataset`."""
    definition, model, tasks = export.definition, split_model(export.model), export.manifest.settings.tasks
    check_trained_encoder(definition, model.encoder)
    encoder = load_encoder(definition, device=device)
    misscaled_tasks = find_misscaled_tasks(dataset.training, tasks)
    for name, message in misscaled_tasks.items():
        warnings.warn(f"task {name} is not adapted: {message}", stacklevel=2)
    dataset = _split_dataset(encoder, export, dataset)
    names = [
        name for name in select_trained_heads(model, dataset) if get_task_name(name) not in misscaled_tasks
    ]
    parts = (dataset.training, dataset.validation)
    samples = {name: _sample_rows(dataset, name) for name in names}
    shared_rows = [merge_indexes(sample[index] for sample in samples.values()) for index in range(len(parts))]
    scores = _score_rows(encoder, model, names, list(zip(parts, shared_rows, strict=True)), report_progress)
    with limit_thread_count(1 + encoder.layout.head_size**2 // _HESSIAN_SIZE_PER_THREAD):
        for index, name in enumerate(names):
            report_progress("Adapting heads", index, len(names))
            selections = list(zip(parts, samples[name], strict=True))
            indexes = [rows.searchsorted(own) for rows, own in zip(shared_rows, samples[name], strict=True)]
            values = scores[np.r_[indexes[0], len(shared_rows[0]) + indexes[1]]]
            if not values[:, len(names) :].isfinite().all():
                raise ConfigurationError(
                    f"the output of encoder {definition.encoder!r} is NaN or infinite "
                    f"for a row of task {name}"
                )
            labels = np.concatenate([part.labels[name][rows] for part, rows in selections], dtype=np.float64)
            head = torch.tensor(model.heads[name], dtype=torch.float64)
            embeddings = values[:, len(names) :].double()
            outputs = split_head(head).compute_output(embeddings) + values[:, index]
            task_loss = create_task_loss(split_tasks(tasks)[name])
            change = fit_head_change(
                task_loss,
                embeddings=embeddings,
                outputs=outputs,
                targets=task_loss.scale_site_labels(torch.from_numpy(labels)),
                subject_ids=np.concatenate([part.subject_ids[rows] for part, rows in selections]),
            )
            export = shift_head(
                export,
                name,
                float(change[-1]),
                weight_offsets=change[:-1].numpy(),
                row_count=len(labels),
                mean_label=float(labels.mean()),
                mean_prediction=float(task_loss.task_type.convert_outputs(outputs.numpy()).mean()),
            )
    return export


def _split_dataset(encoder: Encoder, export: Export, dataset: SiteDataset) -> SiteDataset:
    """Return the labels by output. A censored row's weight depends on the version's output for that row."""
    tasks, parts = export.manifest.settings.tasks, (dataset.training, dataset.validation)
    outputs: list[dict[str, Vector]] = [{}, {}]
    for name in dataset.training.labels:
        if name in export.model.heads and name in tasks and (horizons := tasks[name].horizons_days):
            for part, rows, values in zip(parts, _sample_rows(dataset, name), outputs, strict=True):
                values[name] = np.full((part.row_count, len(horizons)), np.nan, np.float32)
                values[name][rows] = compute_outputs(encoder, export.model, [name], part.features, rows=rows)
    return SiteDataset(split_labels(parts[0], tasks, outputs[0]), split_labels(parts[1], tasks, outputs[1]))


def _sample_rows(dataset: SiteDataset, name: str) -> tuple[Rows, Rows]:
    """Return the task's rows of each part. A hash of the row selects a sample, so that tasks share theirs."""
    training, validation = dataset.training, dataset.validation
    rows = np.flatnonzero(np.r_[~np.isnan(training.labels[name]), ~np.isnan(validation.labels[name])])
    if len(rows) > _MAXIMUM_ROW_COUNT:
        rows = np.sort(rows[hash_integers(rows).argpartition(_MAXIMUM_ROW_COUNT)[:_MAXIMUM_ROW_COUNT]])
    is_training = rows < training.row_count
    return rows[is_training], rows[~is_training] - training.row_count


def _score_rows(
    encoder: Encoder,
    model: Model,
    names: Sequence[str],
    selections: Sequence[tuple[Dataset, Rows]],
    report_progress: ProgressCallback,
) -> Tensor:
    """Return each row's output of the linear path of each of `names`, followed by its embedding."""
    indexes = [index for index, name in enumerate(names) if name in model.linear_paths]
    paths = torch.tensor(np.array([model.linear_paths[names[index]][0] for index in indexes]))

    def score_batch(batch: Batch) -> Tensor:
        outputs = torch.zeros(len(batch), len(names))
        if indexes:
            outputs[:, indexes] = compute_path_outputs(filter_features(encoder, batch), paths)
        return torch.cat([outputs, encoder.embed(batch).cpu()], 1)

    scores = torch.empty(sum(len(rows) for _, rows in selections), len(names) + encoder.layout.head_size - 1)
    stop = 0
    for part, rows in selections:
        for values in map_batches(score_batch, encoder, model, part.features, rows):
            start, stop = stop, stop + len(values)
            scores[start:stop] = values
            report_progress("Scoring rows", stop, len(scores))
    return scores


def fit_head_change(
    task_loss: TaskLoss,
    *,
    embeddings: Tensor,
    outputs: Tensor,
    targets: Tensor,
    subject_ids: NDArray[np.int64],
) -> Tensor:
    """Return the change of the weights, and last of the bias, of the head that gave `outputs`."""
    mean_embedding = embeddings.mean(0)
    inputs = torch.nn.functional.pad(embeddings, (0, 1))
    inputs[:, :-1] -= mean_embedding
    embedding_scale = (vector_norm(inputs) / math.sqrt(len(inputs))).clamp(min=1e-3)
    inputs /= embedding_scale
    inputs[:, -1] = 1
    errors = task_loss.compute_gradients(outputs, targets)
    error_variance = _estimate_error_variance(task_loss, errors, subject_ids)
    dispersion = error_variance * compute_design_effect(errors.numpy(), subject_ids)
    weight_dispersion = _estimate_weight_dispersion(
        inputs[:, :-1], errors, task_loss.compute_curvatures(outputs), subject_ids
    )
    weight_factor = _REGRESSION_WEIGHT_FACTOR * error_variance if task_loss.task_type.is_continuous else 1
    weight_precision = max(dispersion, weight_dispersion) / weight_factor
    modes, log_evidences = [], []  # The summed loss over `dispersion` is the negative log-likelihood.
    expand_loss = functools.partial(_expand_loss, task_loss, inputs, outputs, targets)
    mode = expand_loss(inputs.new_zeros(inputs.shape[1]))
    bias_prior = _create_bias_prior(task_loss, len(np.unique(subject_ids)))
    # With many rows, `bias_variance` barely moves the mode, so the inner iterations need at most one step.
    for weight_variance, bias_variance in itertools.product(_WEIGHT_VARIANCES, bias_prior):
        precisions = torch.full_like(mode.change, weight_precision / weight_variance)
        precisions[-1] = dispersion / bias_variance
        mode = _find_posterior_mode(expand_loss, precisions, mode)
        modes.append(mode.change)
        loss, hessian = mode.compute_penalized_loss(precisions), mode.hessian + precisions.diag()
        laplace_term = (precisions.log().sum() - hessian.logdet()) / 2
        log_evidences.append(math.log(bias_prior[bias_variance]) - loss / dispersion + laplace_term)
    change = torch.stack(log_evidences).softmax(0) @ torch.stack(modes)
    change[:-1] /= embedding_scale
    change[-1] -= mean_embedding @ change[:-1]
    return change


def _create_bias_prior(task_loss: TaskLoss, subject_count: int) -> dict[float, float]:
    """Return the probability of each variance of the bias's change.

    A regression head that follows the noise of its labels' mean loses `1 / subject_count` of its squared
    error, so fewer subjects need stronger evidence. See journal/adaptation-on-ten-subjects.md.
    """
    if not task_loss.task_type.is_continuous:
        return _BIAS_VARIANCES
    odds = (subject_count / _HALF_PRIOR_SUBJECT_COUNT) ** 2
    weights = {_CORRECT_BIAS_VARIANCE: 1.0} | {key: odds * value for key, value in _BIAS_VARIANCES.items()}
    return {variance: weight / (1 + odds) for variance, weight in weights.items()}


def _estimate_error_variance(task_loss: TaskLoss, errors: Tensor, subject_ids: NDArray[np.int64]) -> float:
    """Return that of a regression task, with a prior of one subject. The log loss needs no such scale."""
    if not task_loss.task_type.is_continuous:
        return 1.0
    subject_count = len(np.unique(subject_ids))
    return (float(errors.var(correction=0)) * (subject_count - 1) + 1) / subject_count


def _estimate_weight_dispersion(
    inputs: Tensor, errors: Tensor, curvatures: Tensor, subject_ids: NDArray[np.int64]
) -> float:
    """Return the variance of the weights' gradient between subjects, over the trace of their Hessian.

    It is large where unusual subjects have the large errors, which then say little about the others.
    """
    subjects, subject_indexes = np.unique(subject_ids, return_inverse=True)
    gradients = inputs.new_zeros(len(subjects), inputs.shape[1])
    gradients.index_add_(0, torch.from_numpy(subject_indexes), inputs * (errors - errors.mean())[:, None])
    return float(vector_norm(gradients) ** 2 / (curvatures @ vector_norm(inputs, dim=1) ** 2).clamp(min=1e-9))


def _expand_loss(
    task_loss: TaskLoss, inputs: Tensor, outputs: Tensor, targets: Tensor, change: Tensor
) -> _LossExpansion:
    outputs = outputs + inputs @ change
    hessian, curvatures = inputs.new_zeros(len(change), len(change)), task_loss.compute_curvatures(outputs)
    for start in range(0, len(inputs), _BLOCK_ROW_COUNT):
        block = inputs[start : start + _BLOCK_ROW_COUNT]
        hessian.addmm_(block.T, block * curvatures[start : start + _BLOCK_ROW_COUNT, None])
    gradient = task_loss.compute_gradients(outputs, targets) @ inputs
    return _LossExpansion(change, task_loss.compute_losses(outputs, targets).sum(), gradient, hessian)


def _find_posterior_mode(
    expand_loss: Callable[[Tensor], _LossExpansion], precisions: Tensor, expansion: _LossExpansion
) -> _LossExpansion:
    """Run Newton's method from `expansion`, and return the expansion at the mode."""
    for _ in range(_MAXIMUM_ITERATION_COUNT):
        change, loss = expansion.change, expansion.compute_penalized_loss(precisions)
        gradient = expansion.gradient + precisions * change
        step = torch.linalg.solve(expansion.hessian + precisions.diag(), gradient)
        if gradient @ step / 2 < _LOSS_TOLERANCE:
            break
        while (expansion := expand_loss(change - step)).compute_penalized_loss(precisions) > loss:
            step /= 2
    return expansion
