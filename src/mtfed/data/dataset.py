"""Loading a MEDS directory as arrays. Polars is imported only when events are extracted.

Each loader applies the directory's code mapping, and raises `DataMismatchError` for data that does not fit
the schema.
"""

import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from mtfed.data.features import FEATURE_FORMAT_VERSION
from mtfed.data.features.arrays import Dataset, Features, SiteDataset
from mtfed.data.features.cache import read_cache, write_cache
from mtfed.data.labels.scale import find_misscaled_tasks
from mtfed.data.meds.directory import compute_fingerprint, list_tasks, read_label_unit, select_labelled_tasks
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.protocol.base import T, encode, hash_bytes
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError, DataWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.storage.files import translate_write_errors

__all__ = [
    "Dataset",
    "Features",
    "SiteDataset",
    "compute_fingerprint",
    "list_tasks",
    "load_dataset",
    "load_site_dataset",
    "load_unlabelled_dataset",
]

_ATTEMPT_COUNT = 3


def load_site_dataset(
    directory: Path,
    *,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
    cache_directory: Path | None = None,
    policy: ReadPolicy = UNRESTRICTED,
) -> SiteDataset:
    """Load the training and validation rows for those of `tasks` that have training labels.

    With `cache_directory`, which holds one dataset, the events are a read-only memory map.
    """
    dataset = _load_consistently(
        directory, lambda: _load_through_cache(directory, features, tasks, cache_directory, policy), policy
    )
    return replace(dataset, training=_add_label_units(dataset.training, directory))


def _load_through_cache(
    directory: Path,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
    cache_directory: Path | None,
    policy: ReadPolicy,
) -> SiteDataset:
    task_types, fingerprint = (
        _select_task_types(directory, tasks, policy),
        compute_fingerprint(directory, policy),
    )
    key = hash_bytes(encode([FEATURE_FORMAT_VERSION, fingerprint, features, task_types, policy]))
    if cache_directory and (cached := read_cache(cache_directory, key)):
        return cached
    from mtfed.data.assembly import assemble_site_dataset

    if cache_directory is not None:
        with translate_write_errors(cache_directory):
            cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    dataset = assemble_site_dataset(directory, features, task_types, cache_directory, policy)
    if cache_directory is None:
        return dataset
    write_cache(cache_directory, key, dataset)
    return read_cache(cache_directory, key) or dataset


def load_dataset(
    directory: Path,
    *,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
    split: str | None = None,
    policy: ReadPolicy = UNRESTRICTED,
    includes_unknown_labels: bool = False,
) -> Dataset:
    """Load the rows of `split`, or all rows, for those of `tasks` that have labels.

    With `includes_unknown_labels`, a row of a label file whose value is null is loaded too.
    """
    from mtfed.data.assembly import assemble_dataset

    def load_rows() -> Dataset:
        task_types = _select_task_types(directory, tasks, policy)
        return assemble_dataset(directory, features, task_types, split, policy, includes_unknown_labels)

    dataset = _load_consistently(directory, load_rows, policy)
    dataset = _add_label_units(dataset, directory)
    for task, message in find_misscaled_tasks(dataset, tasks).items():
        warnings.warn(f"task {task}: {message}", DataWarning, stacklevel=2)
    return dataset


def load_unlabelled_dataset(
    directory: Path,
    *,
    features: Sequence[FeatureSpec],
    index_path: Path | None = None,
    split: str | None = None,
) -> Dataset:
    """Load rows to score, without labels.

    `index_path` is a Parquet file, or a directory of them, with `subject_id` and `prediction_time`.
    Without it, each subject has one row, at the time of its last event.
    """
    from mtfed.data.assembly import assemble_unlabelled_dataset

    return _load_consistently(
        directory, lambda: assemble_unlabelled_dataset(directory, features, index_path, split)
    )


def _load_consistently(directory: Path, load_data: Callable[[], T], policy: ReadPolicy = UNRESTRICTED) -> T:
    """Repeat `load_data` if a file of `directory` changes meanwhile, so that no result mixes two states."""
    for _ in range(_ATTEMPT_COUNT):
        fingerprint = compute_fingerprint(directory, policy)
        try:
            result = load_data()
        except DataError:
            if compute_fingerprint(directory, policy) == fingerprint:
                raise
        else:
            if compute_fingerprint(directory, policy) == fingerprint:
                return result
    raise DataError(f"the files in {directory} changed during each of {_ATTEMPT_COUNT} attempts to read them")


def _add_label_units(dataset: Dataset, directory: Path) -> Dataset:
    units = {task: unit for task in dataset.labels if (unit := read_label_unit(directory, task))}
    return replace(dataset, label_units=units)


def _select_task_types(
    directory: Path, tasks: Mapping[str, TaskSettings], policy: ReadPolicy
) -> dict[str, str]:
    return {task: tasks[task].type for task in select_labelled_tasks(directory, tasks, policy)}
