"""Splitting one MEDS dataset into simulated sites."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.cohort import CohortReader
from mtfed.data.derivation import derive_features
from mtfed.data.labels.rows import DATE_FLAG_COLUMN, ROW_KEY, compute_feature_times
from mtfed.data.meds import directory as layout
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds_writer import write_events, write_labels, write_metadata, write_table
from mtfed.data.output import (
    SITES_DIRECTORY,
    TEST_DIRECTORY,
    format_site_name,
    stage_output,
    write_federation_files,
)
from mtfed.data.rules.calendar import is_midnight, is_placeholder_date
from mtfed.data.schema import DEFAULT_CODE_COUNT
from mtfed.data.store.facts import EXACT
from mtfed.protocol.errors import ConfigurationError, DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.simulation.site_sizes import draw_site_sizes

_TEST_FRACTION = 0.2
_TEST_INDEX = -1
_MINIMUM_SITE_SIZE = 2
_SIZE_FLOOR = 50
_MAXIMUM_SITE_TASK_COUNT = 6


@dataclass(frozen=True)
class PartitionSummary:
    subject_counts: dict[str, int]
    label_counts: dict[str, dict[str, int]]
    """Both are keyed by site name, and by "test"."""
    skipped_tasks: list[str]
    """Tasks without a Boolean or numeric label."""


def partition_dataset(
    directory: Path,
    output_directory: Path,
    *,
    site_count: int,
    seed: int = 0,
    code_count: int = DEFAULT_CODE_COUNT,
    is_uniform: bool = False,
    omitted_tasks: Collection[str] = (),
    report_progress: ProgressCallback = ignore_progress,
) -> PartitionSummary:
    """Write sites/<site>/, test/, features.csv, federation.toml and scenario.toml.

    The held-out subjects become test/; without any, a random fifth does. The other labelled subjects
    are divided among sites of heavy-tailed size, each of which keeps the labels of only some tasks. With
    `is_uniform`, the sites have equal sizes and keep every task and the tuning split.
    """
    cohort = CohortReader(directory)
    reader = cohort.reader
    task_names = layout.list_tasks(directory)
    if unknown_tasks := [task for task in omitted_tasks if task not in task_names]:
        raise ConfigurationError(
            f"cannot omit task {unknown_tasks[0]!r}; {directory} has {', '.join(task_names)}"
        )
    task_types = {task: reader.infer_task_type(task) for task in task_names if task not in omitted_tasks}
    labels = {
        task: reader.read_labels(task, task_type) for task, task_type in task_types.items() if task_type
    }
    if not labels:
        raise DataError(f"{directory} has no Boolean or numeric labels in {layout.LABELS_DIRECTORY}/<task>/")
    generator = np.random.default_rng(seed)
    subjects = _assign_subjects(generator, labels, reader.read_splits(), site_count, is_uniform=is_uniform)
    site_indexes = subjects.drop("split")
    labels = {task: table.join(site_indexes, on="subject_id") for task, table in labels.items()}
    site_tasks = [set(labels)] * site_count if is_uniform else _assign_tasks(generator, labels, site_count)
    tasks = {task: _describe_task(task_types[task] == "binary", table) for task, table in labels.items()}
    identifiers = read_original_identifiers(directory)
    summary = PartitionSummary({}, {}, [task for task in task_types if task not in labels])

    with stage_output(output_directory) as staging_directory:
        features = derive_features(
            directory, code_count=code_count, excluded_subjects=subjects.filter(site_index=_TEST_INDEX)
        )
        write_federation_files(
            staging_directory, name=directory.resolve().name, seed=seed, features=features, tasks=tasks
        )
        events, labels = _convert_times(cohort, labels)
        events = events.join(site_indexes, on="subject_id", maintain_order="left")
        site_events = events.partition_by("site_index", as_dict=True)
        for index in (*range(site_count), _TEST_INDEX):
            is_test = index == _TEST_INDEX
            name = TEST_DIRECTORY if is_test else format_site_name(index)
            target = staging_directory / name if is_test else staging_directory / SITES_DIRECTORY / name
            members = subjects.filter(site_index=index).drop("site_index")
            tables = {
                task: table.filter(site_index=index).drop("site_index")
                for task, table in labels.items()
                if is_test or task in site_tasks[index]
            }
            shard = site_events.pop((index,), events.clear()).drop("site_index")
            write_events(target, shard)
            write_metadata(target, name=name, codes=shard["code"], splits=members)
            for task, table in tables.items():
                write_labels(target, task, table, is_binary=tasks[task].type == "binary")
            if identifiers is not None:
                write_table(
                    target / layout.IDENTIFIERS_FILE, identifiers.join(members, on="subject_id", how="semi")
                )
            summary.subject_counts[name] = members.height
            summary.label_counts[name] = {task: table.height for task, table in tables.items()}
            report_progress("Writing sites", len(summary.subject_counts), site_count + 1)
    return summary


def _convert_times(
    cohort: CohortReader, labels: Mapping[str, pl.DataFrame]
) -> tuple[pl.DataFrame, dict[str, pl.DataFrame]]:
    """Return the events and the labels with the times of their features, which a site reads literally."""
    events, time = cohort.read_events(), pl.col("time")
    dated = [table.filter(DATE_FLAG_COLUMN) for table in labels.values() if DATE_FLAG_COLUMN in table]
    if dated:  # A subject of a site has only one timeline.
        has_dated_row = pl.col("subject_id").is_in(pl.concat(dated)["subject_id"].implode())
        events = events.with_columns(time=pl.when(has_dated_row).then("early_time").otherwise(time))
    time_kind = pl.when(is_midnight(time) | is_placeholder_date(time)).then(pl.lit(EXACT))
    return events.select("subject_id", time, "code", "numeric_value", time_kind=time_kind), {
        task: table.with_columns(compute_feature_times(table, cohort.reader.zones)).unique(
            ROW_KEY, keep="last", maintain_order=True
        )
        for task, table in labels.items()
    }


def _assign_subjects(
    generator: np.random.Generator,
    labels: Mapping[str, pl.DataFrame],
    splits: pl.DataFrame,
    site_count: int,
    *,
    is_uniform: bool,
) -> pl.DataFrame:
    """Return `subject_id`, `site_index` and `split` for each labelled subject."""
    subject_ids = generator.permutation(
        np.unique(np.concatenate([table["subject_id"] for table in labels.values()]))
    )
    is_test = np.isin(subject_ids, splits.filter(split=layout.HELD_OUT_SPLIT)["subject_id"])
    if not is_test.any():
        is_test = np.arange(len(subject_ids)) < _TEST_FRACTION * len(subject_ids)
    subject_count = int(np.count_nonzero(~is_test))
    if not 2 <= site_count <= subject_count // _MINIMUM_SITE_SIZE:
        raise ConfigurationError(
            f"site_count is {site_count}; it must be at least 2, and the {subject_count} labelled subjects "
            f"outside the test set are enough for {subject_count // _MINIMUM_SITE_SIZE}"
        )
    site_indexes = np.full(len(subject_ids), _TEST_INDEX)
    split_names = np.where(is_test, layout.HELD_OUT_SPLIT, layout.TRAIN_SPLIT)
    if is_uniform:
        site_indexes[~is_test] = np.arange(subject_count) % site_count
        is_tuning = np.isin(subject_ids, splits.filter(split=layout.TUNING_SPLIT)["subject_id"])
        split_names = np.where(is_tuning & ~is_test, layout.TUNING_SPLIT, split_names)
    else:
        minimum_size = max(min(_SIZE_FLOOR, 3 * subject_count // (4 * site_count)), _MINIMUM_SITE_SIZE)
        sizes = draw_site_sizes(
            generator, site_count=site_count, subject_count=subject_count, minimum_size=minimum_size
        )
        site_indexes[~is_test] = np.repeat(np.arange(site_count), sizes)
    return pl.DataFrame({"subject_id": subject_ids, "site_index": site_indexes, "split": split_names})


def _assign_tasks(
    generator: np.random.Generator, labels: Mapping[str, pl.DataFrame], site_count: int
) -> list[set[str]]:
    """Give each site, largest first, the tasks that so far keep the smallest fraction of their labels."""
    counts = np.array([_count_site_labels(table, site_count) for table in labels.values()]).T
    maximum_task_count = max(min(len(labels) - 1, _MAXIMUM_SITE_TASK_COUNT), 1)
    is_kept = np.zeros(counts.shape, bool)
    for rank, site in enumerate(np.argsort(-counts.sum(axis=1), kind="stable")):
        is_large = rank < site_count / 2
        task_count = maximum_task_count if is_large else generator.integers(maximum_task_count) + 1
        kept_fractions = (counts * is_kept).sum(axis=0) / np.maximum(counts.sum(axis=0), 1)
        order = np.lexsort((generator.random(len(labels)), kept_fractions))
        is_kept[site, order[counts[site, order] > 0][:task_count]] = True
    # A head quorum is at least 2, so each task needs two sites, even if one of them then has every task.
    for task in range(len(labels)):
        candidates = np.flatnonzero((counts[:, task] > 0) & ~is_kept[:, task])
        candidates = candidates[np.argsort(is_kept[candidates].sum(axis=1), kind="stable")]
        is_kept[candidates[: max(2 - is_kept[:, task].sum(), 0)], task] = True
    return [{task for task, is_set in zip(labels, row, strict=True) if is_set} for row in is_kept]


def _count_site_labels(table: pl.DataFrame, site_count: int) -> NDArray[np.int64]:
    site_indexes = table["site_index"].to_numpy()
    return np.bincount(site_indexes[site_indexes != _TEST_INDEX], minlength=site_count)


def _describe_task(is_binary: bool, table: pl.DataFrame) -> TaskSettings:
    values = table.filter(pl.col("site_index") != _TEST_INDEX)["label"].to_numpy()
    if is_binary or not len(values):
        return TaskSettings(type="binary" if is_binary else "regression")
    values = np.sort(values).astype(np.float64)
    return TaskSettings(
        type="regression", mean=float(f"{values.mean():.6g}"), std=float(f"{values.std():.4g}") or 1.0
    )
