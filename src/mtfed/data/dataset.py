"""Loading a MEDS directory as arrays. Polars is imported only when events are extracted.

Each loader applies the directory's code mapping, and raises `DataMismatchError` for data that does not fit
the schema.
"""

import contextlib
import warnings
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from mtfed.data.features.arrays import Dataset, Features, SiteDataset
from mtfed.data.features.cache import (
    has_earlier_cache,
    lock_cache,
    open_cache,
    read_cache,
    remove_unused_files,
)
from mtfed.data.labels.scale import find_misscaled_tasks
from mtfed.data.legacy import carry_site_rules, needs_migration, resolve_directory
from mtfed.data.meds.directory import compute_fingerprint, list_tasks, read_label_unit, select_labelled_tasks
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.records import RULES_FILE, DataRules, MappingRecord
from mtfed.data.rules.selection import apply_model_rules, read_directory_rules
from mtfed.data.site_source import SiteSource
from mtfed.protocol.base import T
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning, MissingRulesError, StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.storage.files import translate_write_errors

if TYPE_CHECKING:
    from mtfed.data.event_pass import EventObserver
    from mtfed.data.meds.reader import MedsReader

__all__ = [
    "Dataset",
    "Features",
    "SiteDataset",
    "compute_fingerprint",
    "list_tasks",
    "load_dataset",
    "load_site_dataset",
    "load_unlabelled_dataset",
    "open_reader",
    "resolve_cached_directory",
]

_ATTEMPT_COUNT = 3


def load_site_dataset(
    directory: Path,
    *,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
    cache_directory: Path | None = None,
    rules_path: Path | None = None,
    pinned_lines: tuple[MappingRecord, ...] = (),
    policy: ReadPolicy = UNRESTRICTED,
    replaces_cache: bool = True,
    is_preview: bool = False,
) -> SiteDataset:
    """Load the training and validation rows for those of `tasks` that have training labels.

    With `cache_directory`, which holds one dataset, the events are a read-only memory map. `rules_path` is
    the file in which the site keeps the rules that it proposes for another tool's events. Without
    `replaces_cache`, only the incremental cache of the same schema and policy is used. With
    `is_preview`, a large site without a cache has features only for a sample of its subjects.
    `pinned_lines` replace those of their local codes in the directory's mapping.
    """
    if cache_directory is None:
        directory = resolve_directory(directory, policy=policy)
    else:
        directory = resolve_cached_directory(directory, cache_directory, policy)

    def load_source() -> SiteDataset:
        source = SiteSource(
            directory=directory,
            task_types=_select_task_types(directory, tasks, policy),
            fingerprint=compute_fingerprint(directory, policy),
            features=features,
            policy=policy,
            rules_path=rules_path,
            pinned_lines=pinned_lines,
        )
        cache = open_cache(cache_directory) if cache_directory and not replaces_cache else None
        uses_cache = replaces_cache or (
            cache and cache.header.event_files and cache.header.schema_key == source.schema_key
        )
        dataset = _load_through_cache(source, cache_directory if uses_cache else None, is_preview=is_preview)
        return replace(dataset, rules=read_site_rules(directory, rules_path, policy, pinned_lines))

    dataset = (_load_consistently if rules_path else _load_by_stored_rules)(directory, load_source, policy)
    return replace(dataset, training=_add_label_units(dataset.training, directory))


def resolve_cached_directory(directory: Path, cache_directory: Path, policy: ReadPolicy) -> Path:
    """Like `resolve_directory`, with any copy in `cache_directory`, where `clear_cache` deletes it."""
    copy_directory = cache_directory / "migrated"
    if directory.parent == copy_directory or not (needs_migration(directory) or copy_directory.exists()):
        return directory
    with translate_write_errors(cache_directory):
        cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_cache(cache_directory):
        return resolve_directory(directory, copy_directory, policy)


def read_site_rules(
    directory: Path, rules_path: Path | None, policy: ReadPolicy, pinned_lines: Sequence[MappingRecord] = ()
) -> DataRules:
    """Return the rules and the mapping by which `load_site_dataset` reads `directory`."""
    from mtfed.data.rules.mapping import apply_pinned_lines, read_directory_mapping

    rules = read_directory_rules(directory, rules_path)
    return DataRules(
        stated=rules.stated,
        proposed=() if policy.isolates_subjects else rules.proposed,
        mapping=apply_pinned_lines(read_directory_mapping(directory).list_records(), pinned_lines),
    )


def _load_through_cache(source: SiteSource, cache_directory: Path | None, *, is_preview: bool) -> SiteDataset:
    with contextlib.ExitStack() as stack:
        if cache_directory is not None:
            with translate_write_errors(cache_directory):
                cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            stack.enter_context(lock_cache(cache_directory))
            if source.rules_path and has_earlier_cache(cache_directory):
                carry_site_rules(source.directory, source.rules_path, source.policy)
            remove_unused_files(cache_directory)
            if cached := read_cache(cache_directory, source.compute_key(source.read_rules())):
                return cached
            stack.callback(remove_unused_files, cache_directory)
        from mtfed.data.site_cache import build_site_dataset

        return build_site_dataset(source, cache_directory, is_preview=is_preview)


def load_dataset(
    directory: Path,
    *,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
    split: str | None = None,
    policy: ReadPolicy = UNRESTRICTED,
    includes_unknown_labels: bool = False,
    rules: DataRules | None = None,
    observe_events: "EventObserver | None" = None,
) -> Dataset:
    """Load the rows of `split`, or all rows, for those of `tasks` that have labels.

    With `includes_unknown_labels`, a row of a label file whose value is null is loaded too. `rules` are
    those by which the model's training data was read. `observe_events` gets each result of `annotate_events`.
    """
    from mtfed.data.assembly import assemble_dataset

    directory = resolve_directory(directory, policy=policy)

    def load_rows() -> Dataset:
        task_types = _select_task_types(directory, tasks, policy)
        return assemble_dataset(
            open_reader(directory, policy, rules, features),
            features,
            task_types,
            split,
            includes_unknown_labels,
            observe_events,
        )

    dataset = _load_by_stored_rules(directory, load_rows, policy)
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
    policy: ReadPolicy = UNRESTRICTED,
    rules: DataRules | None = None,
    observe_events: "EventObserver | None" = None,
) -> Dataset:
    """Load rows to score, without labels.

    `index_path` is a Parquet file, or a directory of them, with `subject_id` and `prediction_time`.
    Without it, each subject has one row, at the time of its last event.
    """
    from mtfed.data.assembly import assemble_unlabelled_dataset

    directory = resolve_directory(directory, policy=policy)
    return _load_by_stored_rules(
        directory,
        lambda: assemble_unlabelled_dataset(
            open_reader(directory, policy, rules, features, uses_last_events=index_path is None),
            features,
            index_path,
            split,
            observe_events,
        ),
        policy,
    )


def open_reader(
    directory: Path,
    policy: ReadPolicy,
    model_rules: DataRules | None,
    features: Sequence[FeatureSpec],
    *,
    uses_last_events: bool = False,
) -> "MedsReader":
    from mtfed.data.legacy.site_rules import add_previous_reading
    from mtfed.data.meds.reader import MedsReader

    rules = apply_model_rules(read_directory_rules(directory), model_rules)
    if rules.stated.reading:
        rules = add_previous_reading(directory, rules, features, uses_last_events=uses_last_events)
    return MedsReader(directory, policy, rules)


def _load_by_stored_rules(
    directory: Path, load_data: Callable[[], T], policy: ReadPolicy = UNRESTRICTED
) -> T:
    """If the default rules would misread another tool's `directory`, first store proposals in it."""
    try:
        return _load_consistently(directory, load_data, policy)
    except MissingRulesError as error:
        if policy.isolates_subjects:
            raise
        from mtfed.data.preparation import prepare_directory

        try:
            prepare_directory(directory, directory / RULES_FILE, policy)
        except (ConfigurationError, StorageError, OSError):
            raise error from None
    return _load_consistently(directory, load_data, policy)


def _load_consistently(directory: Path, load_data: Callable[[], T], policy: ReadPolicy) -> T:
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
