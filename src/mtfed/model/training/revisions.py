"""Whether a site's training data was revised since a cycle started. See journal/challenger-cycles.md.

New subjects and later rows are no revision: the coordinator sees their growth in the counts. The baselines
stay at the site.
"""

import itertools
import zlib
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from mtfed.data.dataset import Dataset
from mtfed.data.features import CHANNEL_COUNT
from mtfed.data.features.sparse_rows import gather_rows
from mtfed.model.training.local_round import RoundContext
from mtfed.protocol.validation import Baseline

_REVISED_FRACTION = 0.05
"""Of the subjects for their removal or their features, and of the variance for their labels."""
_EARLIER_CYCLE_COUNT = 32
_LABEL_SUBJECT_COUNT = 4096
_FEATURE_SUBJECT_COUNT = 256
_SUBJECT_DTYPE = np.dtype(
    [("subject_id", "<i8"), ("last_time", "<M8[us]"), ("mean_label", "<f4"), ("feature_hash", "<u4")]
)
"""The mean label is over the rows up to `last_time`, and the features are those at that time."""

Subjects = NDArray[np.void]


def update_baselines(context: RoundContext) -> None:
    """Take each task's baseline in the site's first round of a cycle."""
    baselines, dataset = context.inputs.baselines, context.initial_training
    version = context.directive.cycle_version
    for task in dataset.labels:
        if task not in baselines or baselines[task].version != version:
            baselines[task] = _replace_baseline(
                dataset,
                task,
                version,
                baselines.get(task),
                has_cycle_ended=context.directive.checks_revisions,
            )
        if (
            context.directive.checks_revisions
            and baselines[task].model_hash != context.inputs.base_model_hash
        ):
            baselines[task] = _restore_loss(baselines[task], context.inputs.base_model_hash)


def add_revision_flags(context: RoundContext) -> None:
    """Compare each task's data with the baseline that `update_baselines` has taken."""
    baselines, dataset = context.inputs.baselines, context.initial_training
    for task, statistics in context.statistics.items() if context.directive.checks_revisions else ():
        if baselines[task].is_revised or _is_revised(dataset, task, baselines[task]):
            statistics["validation"]["revised_subject_count"] = context.sampler.task_subject_counts[task]


def anonymize_subjects(baseline: Baseline, subject_ids: Collection[int]) -> Baseline:
    """Overwrite the entries of `subject_ids` with ones that still count as removed subjects."""
    subjects = np.frombuffer(baseline.subjects, _SUBJECT_DTYPE).copy()
    is_erased = np.isin(subjects["subject_id"], list(subject_ids))
    mean_label = 0 if is_erased.all() else subjects["mean_label"][~is_erased].mean()
    for index in np.flatnonzero(is_erased):
        subjects[index] = (np.iinfo(np.int64).min + index, np.datetime64(0, "us"), mean_label, 1)
    return replace(baseline, subjects=subjects.tobytes())


def _replace_baseline(
    dataset: Dataset, task: str, version: int, previous: Baseline | None, *, has_cycle_ended: bool
) -> Baseline:
    baseline = Baseline(version=version, subjects=_sample_subjects(dataset, task).tobytes())
    if previous is None:
        return baseline
    is_revised = previous.is_revised or _is_revised(dataset, task, previous)
    baseline = replace(baseline, earlier_losses=_list_losses(previous))
    if version < previous.version:  # A restore has brought back an earlier cycle.
        return replace(baseline, is_revised=is_revised or version < previous.revision_version)
    if has_cycle_ended:  # The site has missed the cycle, so no model has trained on its revision.
        return replace(baseline, is_revised=is_revised, revision_version=previous.revision_version)
    return replace(baseline, revision_version=version if is_revised else previous.revision_version)


def _list_losses(baseline: Baseline) -> tuple[tuple[int, str, float], ...]:
    """Return `earlier_losses` with the current one."""
    if baseline.model_hash is None:
        return baseline.earlier_losses
    current = (baseline.version, baseline.model_hash, baseline.mean_loss)
    return (*(entry for entry in baseline.earlier_losses if entry != current), current)[
        -_EARLIER_CYCLE_COUNT:
    ]


def _restore_loss(baseline: Baseline, model_hash: str) -> Baseline:
    """Return `baseline` with the loss that its cycle had with `model_hash` before a restore, or with none."""
    losses = _list_losses(baseline)
    for version, earlier_hash, mean_loss in losses:
        if (version, earlier_hash) == (baseline.version, model_hash):
            return replace(baseline, earlier_losses=losses, model_hash=model_hash, mean_loss=mean_loss)
    return replace(baseline, earlier_losses=losses, model_hash=None, mean_loss=0.0)


def _sample_subjects(dataset: Dataset, task: str) -> Subjects:
    index, labels = dataset.subject_index, dataset.labels[task]
    rows = index.find_last_rows(index.sample_subjects(labels, _LABEL_SUBJECT_COUNT), labels)
    subjects = np.zeros(len(rows), _SUBJECT_DTYPE)
    subjects["subject_id"], subjects["last_time"] = dataset.subject_ids[rows], dataset.prediction_times[rows]
    return _describe_subjects(dataset, task, subjects)


def _describe_subjects(dataset: Dataset, task: str, sample: Subjects) -> Subjects:
    """Return `sample` with its values in `dataset`. A subject without a row has the label NaN."""
    subjects, index = sample.copy(), dataset.subject_index
    _, present, indexes = np.intersect1d(
        index.subject_ids, sample["subject_id"], assume_unique=True, return_indices=True
    )
    rows, positions = index.list_labelled_rows(present, dataset.labels[task])
    indexes = indexes[positions]
    is_known = dataset.prediction_times[rows] <= sample["last_time"][indexes]
    rows, indexes = rows[is_known], indexes[is_known]
    label_sums = np.bincount(indexes, dataset.labels[task][rows], len(sample))
    with np.errstate(invalid="ignore"):
        subjects["mean_label"] = label_sums / np.bincount(indexes, minlength=len(sample))
    is_last = dataset.prediction_times[rows] == sample["last_time"][indexes]
    hashed = np.flatnonzero(is_last & (indexes < _FEATURE_SUBJECT_COUNT))
    subjects["feature_hash"] = 0
    features = gather_rows(dataset.features, rows[hashed])
    channels = features.channels[:, :CHANNEL_COUNT]
    hashes = [
        zlib.crc32(channels[start:stop].tobytes(), zlib.crc32(features.codes[start:stop].tobytes()))
        for start, stop in itertools.pairwise(features.offsets)
    ]
    np.bitwise_xor.at(subjects["feature_hash"], indexes[hashed], np.array(hashes, np.uint32))
    return subjects


def _is_revised(dataset: Dataset, task: str, baseline: Baseline) -> bool:
    former = np.frombuffer(baseline.subjects, _SUBJECT_DTYPE)
    if not len(former):
        return False
    current = _describe_subjects(dataset, task, former)
    has_other_features = (current["feature_hash"] != former["feature_hash"])[:_FEATURE_SUBJECT_COUNT]
    changes = current["mean_label"].astype(np.float64) - former["mean_label"]
    return bool(
        has_other_features.mean() > _REVISED_FRACTION
        or np.nan_to_num(changes * changes).mean() > _REVISED_FRACTION * former["mean_label"].var(dtype=float)
    )
