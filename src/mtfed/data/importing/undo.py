"""Removing the newest batch of a MEDS directory, and restoring what it replaced."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path

import polars as pl

from mtfed.data.importing.rule_changes import revert_answers
from mtfed.data.labels.derived.records import list_derived_tasks
from mtfed.data.legacy import migrate_directory
from mtfed.data.meds import directory as layout
from mtfed.data.meds.parquet import read_table
from mtfed.data.meds_writer import write_table
from mtfed.data.rules.records import RULES_FILE, DataRules, format_rules, read_rules
from mtfed.data.store import batches
from mtfed.data.store.facts import TIME_TYPE
from mtfed.data.store.shards import (
    Shard,
    ShardSet,
    concatenate_rows,
    read_all_columns,
    read_shard,
    select_batch,
)
from mtfed.data.store.updates import Update, stage_update
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError
from mtfed.storage.files import synchronize_path, translate_write_errors

_UNREPORTED_FILE = f"{batches.UNREPORTED_UNDO_DIRECTORY}/{batches.RECORD_FILE}"
_LABEL_KEY = [pl.col("subject_id"), pl.col("prediction_time").cast(TIME_TYPE), pl.col("time_kind")]


@dataclass(frozen=True, kw_only=True)
class UndoSummary:
    batch_number: int
    imported_at: datetime
    paths: list[str]
    """The source files of the batch."""
    removed_row_count: int
    restored_row_count: int
    warnings: list[str]


def undo_batch(
    directory: Path, report_summary: Callable[[UndoSummary], None] = lambda _: None
) -> UndoSummary:
    """Undo the last import into `directory`, or raise `DataError` and change nothing.

    If the previous call was killed before its `report_summary` returned, this one only reports that undo.
    """
    layout.list_event_files(directory)
    migrate_directory(directory)
    with stage_update(directory) as update:
        if summary := batches.read_record(directory / _UNREPORTED_FILE, UndoSummary):
            warning = "the previous undo was interrupted after its commit, so no further import is undone"
            summary = replace(summary, warnings=[*summary.warnings, warning])
        else:
            update.write_file(_UNREPORTED_FILE, format_json(summary := _stage_undo(update)))
    report_summary(summary)
    with translate_write_errors(directory):
        (directory / _UNREPORTED_FILE).unlink(missing_ok=True)
        synchronize_path((directory / _UNREPORTED_FILE).parent)
    return summary


def _stage_undo(update: Update) -> UndoSummary:
    directory, event_shards = update.directory, ShardSet(update, layout.EVENTS_DIRECTORY)
    number = max(batches.list_batch_numbers(directory), default=batches.MIGRATED_BATCH_NUMBER)
    if (last_number := event_shards.get_last_batch()) > number:
        raise DataError(
            f"{directory / batches.format_batch_name(last_number)} is missing, so the last import cannot be "
            "undone"
        )
    if number == batches.MIGRATED_BATCH_NUMBER:
        raise DataError(f"{directory} has no import that this release has recorded, so none can be undone")
    if (record := batches.read_batch_record(directory, number)).is_initial:
        raise DataError(f"the only import of {directory} created it; to undo that, delete the directory")
    batch_directory = directory / batches.format_batch_name(number)
    parts = [batch_directory / name for name in (batches.ADDED_DIRECTORY, batches.REPLACED_DIRECTORY)]
    subject_ids = read_table(batch_directory / batches.SUBJECTS_FILE, pl.Schema({"subject_id": pl.Int64}))
    tasks = {path.name for part in parts for path in (part / layout.LABELS_DIRECTORY).glob("*")}
    tasks.difference_update(list_derived_tasks(directory))  # Their imported labels were removed since.
    label_shards = [ShardSet(update, f"{layout.LABELS_DIRECTORY}/{task}") for task in sorted(tasks)]
    counts = [_restore_rows(shards, number, parts, subject_ids) for shards in (event_shards, *label_shards)]
    warnings = _restore_metadata(update, number, *parts)
    update.remove_file(batches.format_batch_name(number))
    return UndoSummary(
        batch_number=number,
        imported_at=record.created_at,
        paths=[source.path for source in record.sources],
        removed_row_count=sum(count for count, _ in counts),
        restored_row_count=sum(count for _, count in counts),
        warnings=warnings,
    )


def _restore_rows(
    shards: ShardSet, number: int, parts: Sequence[Path], subject_ids: pl.DataFrame
) -> tuple[int, int]:
    """Count the removed and the restored rows. `parts` hold the added and the replaced ones."""
    added_paths, replaced_paths = (layout.list_parquet_files(part / shards.name) for part in parts)
    replaced = {path.relative_to(parts[1]).as_posix(): path for path in replaced_paths}
    if shards.name != layout.EVENTS_DIRECTORY and not shards.index.height:
        return 0, 0  # The user has deleted the task.
    added_labels = None
    if shards.name != layout.EVENTS_DIRECTORY and added_paths:
        added_labels = pl.concat(read_shard(path).rows.select(_LABEL_KEY) for path in added_paths)
    names = shards.index.join(subject_ids, "subject_id", "semi")["name"].unique().to_list()
    removed_count = restored_count = 0
    for name in sorted({*names, *replaced}):
        shard = shards.read_shard(name)
        rows = shard.rows
        if added_labels is not None and rows.height:
            labels = added_labels.filter(pl.col("subject_id").is_in(rows["subject_id"].unique().implode()))
            rows = rows.join(
                labels, left_on=_LABEL_KEY, right_on=labels.columns, how="anti", maintain_order="left"
            )
        elif rows.height:  # Release 0.5.0 could give two imports one number.
            is_changed = pl.col("subject_id").is_in(subject_ids["subject_id"].implode())
            rows = rows.remove(is_changed, select_batch(rows.columns) == number)
        removed_count += shard.rows.height - rows.height
        if name in replaced:
            restored = read_shard(replaced[name])
            restored_count += restored.rows.height
            rows = concatenate_rows(rows, restored.rows) if rows.height else restored.rows
        if name in replaced or rows.height < shard.rows.height:
            shards.write_shard(name, Shard(rows, shard.column_types))
    shards.write_index()
    return removed_count, restored_count


def _restore_metadata(
    update: Update, number: int, added_directory: Path, replaced_directory: Path
) -> list[str]:
    """Return a warning for each file that stays, because the user has changed it since."""
    warnings = []
    for added_path in sorted(path for path in added_directory.rglob("*") if path.is_file()):
        name = added_path.relative_to(added_directory).as_posix()
        if not (path := update.directory / name).exists():
            continue
        if path.suffix.lower() == ".parquet":
            if not name.startswith((f"{layout.EVENTS_DIRECTORY}/", f"{layout.LABELS_DIRECTORY}/")):
                _remove_table_rows(update, name, added_path)
        elif path.read_bytes() == added_path.read_bytes():
            update.remove_file(name)
            if (replaced_directory / name).exists():
                update.removed_names.discard(name)
                update.write_file(name, (replaced_directory / name).read_bytes())
        elif name == RULES_FILE and (rules := read_rules(path)):
            before, after = (
                read_rules(other) or DataRules() for other in (replaced_directory / name, added_path)
            )
            update.write_file(
                name, format_rules(revert_answers(rules, before, after).remove_batch(number), path)
            )
        else:
            warnings.append(f"{path} was edited after that import, so it stays as it is")
    return warnings


def _remove_table_rows(update: Update, name: str, keys_path: Path) -> None:
    keys, table = (read_all_columns(path) for path in (keys_path, update.directory / name))
    if not (keys.height and table.height):  # `erase_subjects` may have emptied either.
        return
    key = [pl.col(column).cast(keys[column].dtype) for column in keys.columns]
    if (
        kept := table.join(keys, left_on=key, right_on=keys.columns, how="anti", maintain_order="left")
    ).height:
        write_table(update.stage_file(name), kept)
    else:
        update.remove_file(name)
