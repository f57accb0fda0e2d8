"""The aggregates that a site reports about the base version. See journal/validation-reports.md."""

import dataclasses
import math
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.data.features.subject_index import merge_indexes
from mtfed.data.labels.report_range import count_clipped_subjects, find_unreportable_tasks
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise, derive_key, draw_normal_vector
from mtfed.model.training.interval_counts import perturb_count
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.sampling import Rows, compute_head_subject_limit, compute_row_weights
from mtfed.model.training.subject_sums import add_noise
from mtfed.model.training.validation_sums import ValidationRows, compute_sums
from mtfed.protocol.base import encode
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import SUM_NAMES, ValidationReport
from mtfed.tasks import create_task_type
from mtfed.tasks.metrics import Values
from mtfed.tasks.statistics import TaskStatistics, flatten_statistics

MAXIMUM_VALIDATION_ROW_COUNT = 4096
"""A task with more rows has an equal number of each subject's, and at least one."""
MAXIMUM_VALIDATION_SUBJECT_COUNT = 16_384
"""Rounds use a sample of a task's validation subjects beyond this many."""
_MINIMUM_SUBJECT_LIMIT = 1024

_REPORT_FACTOR = 4
"""A quorum's reports of a task have together about this multiple of the subjects of one head sample."""
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_VARYING_NOISE_FRACTION = 0.2
"""The noise that changes with the model, relative to the constant noise."""
_SHARED_NOISE_FACTOR = 2
"""The noise in the sum over the sites that is new in each round, relative to one site's constant noise."""


def limit_subjects(dataset: Dataset) -> Dataset:
    """Keep the labels of at most `MAXIMUM_VALIDATION_SUBJECT_COUNT` subjects of each task."""
    index = dataset.subject_index
    if len(index) <= MAXIMUM_VALIDATION_SUBJECT_COUNT or not dataset.labels:
        return dataset
    labels = {task: np.full_like(values, np.nan) for task, values in dataset.labels.items()}
    for task, values in dataset.labels.items():
        rows = index.list_rows(index.sample_subjects(values, MAXIMUM_VALIDATION_SUBJECT_COUNT))[0]
        labels[task][rows] = values[rows]
    is_labelled = ~np.isnan(list(labels.values())).all(0)
    return dataclasses.replace(dataset, labels=labels).select_rows(np.flatnonzero(is_labelled))


def add_validation_statistics(context: RoundContext) -> None:
    """Report on the base version's own model, or on the change of its loss, as each task's scope asks."""
    directive, baselines, model_hash = (
        context.directive,
        context.inputs.baselines,
        context.inputs.base_model_hash,
    )
    scopes = {name: directive.validation_scopes.get(name, "report") for name in context.statistics}
    tasks = {name: terms for name, terms in context.statistics.items() if scopes[name] != "change_flag"}
    new_baselines = {
        name
        for name in context.statistics
        if directive.checks_revisions and name in baselines and baselines[name].model_hash != model_hash
    }
    scored_tasks = {name: directive.tasks[name] for name in scopes if name in tasks or name in new_baselines}
    unreportable_tasks = context.compute_once(find_unreportable_tasks, scored_tasks)
    reports = validate_model(
        context.encoder,
        context.inputs.served,
        {name: task for name, task in scored_tasks.items() if name not in unreportable_tasks},
        context.dataset.validation,
        secret_seed=context.secret_seed if context.minimum_subject_count else None,
        subject_limits={name: _select_subject_limit(context, name) for name in scored_tasks},
        row_limits={name: _select_row_limit(context, name) for name in scored_tasks},
    )
    for name, report in reports.items():
        if report is None:
            continue
        if name in new_baselines:
            mean_loss = report.loss_sum / report.subject_count
            baselines[name] = replace(baselines[name], model_hash=model_hash, mean_loss=mean_loss)
        if scopes[name] == "loss_change" and name in baselines and baselines[name].model_hash == model_hash:
            add_loss_change(tasks[name], report, baselines[name].mean_loss)
        elif scopes[name] == "report":
            add_validation_terms(tasks[name], report)
            sums = tasks[name]["validation"]
            sums["training_subject_count"] = context.sampler.task_subject_counts[name]
            # The validation subjects alone are too few to show a long tail under the noise.
            sums["clipped_subject_sum"] += context.compute_once(
                count_clipped_subjects, name, directive.tasks[name]
            )
    for name in tasks if context.minimum_subject_count else ():
        if scopes[name] == "loss_change":
            _perturb_loss_change(context, name)
        elif context.task_validation_counts.get(name):
            if name not in reports:
                _add_empty_report(context, name)
            sums = tasks[name]["validation"]
            count = perturb_count(context, name, "validation subjects", float(sums["subject_count"]))
            sums["subject_count"] = sums["perturbed_subject_count"] = count
    if context.minimum_subject_count and directive.shares_validation_noise:
        for name, terms in tasks.items():  # The plan also counts on the share of a task without a report.
            site_count = directive.noise_site_counts[name]
            noise_key = context.inputs.derive_noise_key(
                derive_key(context.key, "validation", name), terms["validation"].tobytes(), encode(site_count)
            )
            add_shared_noise(terms, directive.tasks[name], key=noise_key, site_count=site_count)


def _add_empty_report(context: RoundContext, name: str) -> None:
    """Report on an interval that no validation subject enters, because a missing report would show that."""
    task, sums = context.directive.tasks[name], context.statistics[name]["validation"]
    key = derive_key(context.secret_seed, "validation", name)
    for field, offset in _draw_offsets(task, key, context.inputs.base_model_hash.encode()).items():
        sums[field] = offset
    sums["site_count"] = sums["perturbed_site_count"] = 1
    sums["training_subject_count"] = context.sampler.task_subject_counts[name]


def _perturb_loss_change(context: RoundContext, name: str) -> None:
    """A report's offsets cancel in the change of its loss, which therefore has a constant one of its own.

    Under masks, the site adds its share of that, and `add_shared_noise` adds the new noise of each check.
    """
    directive, sums = context.directive, context.statistics[name]["validation"]
    scale = create_task_type(directive.tasks[name]).validation_noise_scales["loss_sum"]
    if directive.shares_validation_noise:
        scale /= math.sqrt(directive.noise_site_counts[name])
    else:
        values = flatten_statistics(sums["loss_sum"])
        add_noise(context, values, np.array([scale]), derive_key(context.key, "loss change", name))
    sums["loss_sum"] += scale * draw_normal_vector(derive_key(context.secret_seed, "loss change", name), 1)[0]


def sample_validation_subjects(
    context: RoundContext, dataset: Dataset, tasks: Iterable[str]
) -> dict[str, Rows]:
    """Return the subject indexes of each task's report in `dataset`. A privacy budget's sums have all."""
    index = dataset.subject_index
    return {
        task: np.sort(
            index.sample_subjects(
                dataset.labels[task],
                len(index) if context.has_budget else _select_subject_limit(context, task),
            )
        )
        for task in tasks
        if task in dataset.labels
    }


def _select_subject_limit(context: RoundContext, task: str) -> int:
    total_count = _REPORT_FACTOR * compute_head_subject_limit(context.encoder.layout.parameter_count)
    return _round_down(max(total_count // context.directive.noise_site_counts[task], _MINIMUM_SUBJECT_LIMIT))


def _select_row_limit(context: RoundContext, task: str) -> int:
    """An incumbent's report has all rows, because it is made once, and later ones are compared with it."""
    fraction = 1 if context.inputs.incumbent else context.directive.sample_fractions.get(task, 1)
    return _round_down(max(fraction * MAXIMUM_VALIDATION_ROW_COUNT, _MINIMUM_SUBJECT_LIMIT))


def _round_down(count: float) -> int:
    """Return a power of two, so that a sample seldom changes, and never by a few subjects or rows."""
    return 1 << (int(count).bit_length() - 1)


def validate_model(
    encoder: Encoder,
    model: Model,
    tasks: Mapping[str, TaskSettings],
    dataset: Dataset,
    *,
    secret_seed: bytes | None,
    subject_limits: Mapping[str, int] = {},
    row_limits: Mapping[str, int] = {},
) -> dict[str, ValidationReport | None]:
    """Score `tasks` on the same rows in every round. A `secret_seed` of None gives exact sums."""
    rows_by_task, weights = {}, {}
    for name in tasks:
        if name in dataset.labels and len(rows := np.flatnonzero(~np.isnan(dataset.labels[name]))):
            limit, index = subject_limits.get(name, MAXIMUM_VALIDATION_SUBJECT_COUNT), dataset.subject_index
            if len(index) > limit:
                labels = dataset.labels[name]
                rows = np.sort(index.list_labelled_rows(index.sample_subjects(labels, limit), labels)[0])
            rows_by_task[name], weights[name] = _select_rows(
                dataset, rows, row_limits.get(name, MAXIMUM_VALIDATION_ROW_COUNT)
            )
    if not rows_by_task:
        return {}
    all_rows = merge_indexes(rows_by_task.values())
    outputs = compute_outputs(encoder, model, rows_by_task, dataset.features, rows=all_rows)
    return {
        name: create_validation_report(
            tasks[name],
            outputs[all_rows.searchsorted(rows), index],
            dataset.labels[name][rows],
            dataset.subject_ids[rows],
            noise_key=None if secret_seed is None else derive_key(secret_seed, "validation", name),
            weights=weights[name],
        )
        for index, (name, rows) in enumerate(rows_by_task.items())
    }


def _select_rows(dataset: Dataset, rows: Rows, row_limit: int) -> tuple[Rows, Values]:
    """Return a sample of `rows` that has every subject, and weights that keep each subject's share.

    A hash of the subject and the time selects the rows, so they favor no time, and stay as the data grows.
    """
    subject_indexes = np.unique(dataset.subject_ids[rows], return_inverse=True)[1]
    weights, row_counts = compute_row_weights(subject_indexes), np.bincount(subject_indexes)
    if len(rows) <= row_limit:
        return rows, weights
    hashes = dataset.subject_ids[rows].astype(np.uint64)
    for _ in range(3):
        hashes = (hashes ^ hashes >> np.uint64(29)) * _HASH_MULTIPLIER
        hashes += dataset.prediction_times[rows].astype(np.uint64)
    order = np.lexsort((hashes, subject_indexes))
    ranks = np.arange(len(rows)) - np.repeat(row_counts.cumsum() - row_counts, row_counts)
    limit = max(row_limit // len(row_counts), 1)
    selected = np.sort(order[ranks < limit])
    return rows[selected], (weights * np.maximum(row_counts / limit, 1)[subject_indexes])[selected]


def create_validation_report(
    task: TaskSettings,
    outputs: Values,
    labels: Values,
    subject_ids: NDArray[np.int64],
    *,
    noise_key: bytes | None,
    weights: Values | None = None,
) -> ValidationReport | None:
    """Return the sums over some labelled rows, or None if an output is not finite.

    `weights` add up to 1. The default suits rows that are not a sample.

    `noise_key` must be secret, and the same in every round. It determines three kinds of noise:

    - Each subject's labels are randomized once, so no number of reports determines the true labels.
    - Each sum has a constant offset of about one subject's term, which averaging does not remove.
    - Each sum has a smaller offset that changes with `outputs`, which differencing does not remove.
    """
    if not np.isfinite(outputs).all():
        return None
    subjects, subject_indexes = np.unique(subject_ids, return_inverse=True)
    rows = ValidationRows(
        outputs=outputs.astype(np.float64),
        labels=labels.astype(np.float64),
        weights=len(subjects) * (compute_row_weights(subject_indexes) if weights is None else weights),
        subject_indexes=subject_indexes,
        subject_count=len(subjects),
    )
    task_loss = create_task_loss(task)
    if noise_key is None:
        sums = compute_sums(task_loss, rows, None)
    else:
        sums = compute_sums(task_loss, rows, KeyedNoise(derive_key(noise_key, "subjects"), subjects))
        for name, offset in _draw_offsets(task, noise_key, outputs.tobytes()).items():
            sums[name] += offset
    return ValidationReport(subject_count=len(subjects), is_perturbed=noise_key is not None, **sums)


def _draw_offsets(task: TaskSettings, noise_key: bytes, model_key: bytes) -> dict[str, float]:
    """Return the offset of each of a report's sums. A part of it changes with `model_key`."""
    scales = create_task_type(task).validation_noise_scales
    indexes = np.arange(len(scales))
    constant = KeyedNoise(derive_key(noise_key, "constant"), indexes).draw_normal()
    varying = KeyedNoise(derive_key(noise_key, "varying", model_key), indexes).draw_normal()
    offsets = constant + _VARYING_NOISE_FRACTION * varying
    return {name: scales[name] * float(offset) for name, offset in zip(scales, offsets, strict=True)}


def add_validation_terms(terms: TaskStatistics, report: ValidationReport) -> None:
    sums = terms["validation"]
    for name in (*SUM_NAMES, "subject_count"):
        sums[name] = getattr(report, name)
    sums["site_count"], sums["perturbed_site_count"] = 1, report.is_perturbed
    sums["perturbed_subject_count"] = report.is_perturbed * report.subject_count


def add_loss_change(terms: TaskStatistics, report: ValidationReport, mean_loss: float) -> None:
    """It is exactly 0 if the validation subjects have not changed since they had `mean_loss`."""
    terms["validation"]["loss_sum"] = (
        report.loss_sum / report.subject_count - mean_loss
    ) * report.subject_count


def add_shared_noise(terms: TaskStatistics, task: TaskSettings, *, key: bytes, site_count: int) -> None:
    """Add a site's share of the round's noise, so that the sum of `site_count` sites has all of it.

    `key` must be new in each round. The other sites' shares then stay in the difference of two sums.
    """
    sums, factor = terms["validation"], _SHARED_NOISE_FACTOR / math.sqrt(site_count)
    scales = {name: factor * scale for name, scale in create_task_type(task).validation_noise_scales.items()}
    for (name, scale), value in zip(scales.items(), draw_normal_vector(key, len(scales)), strict=True):
        sums[name] += scale * value
