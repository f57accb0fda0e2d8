"""Writing a batch, and applying it to the MEDS files. Memory holds one group of shards."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import polars as pl

from mtfed.data.meds.directory import EVENTS_DIRECTORY, LABELS_DIRECTORY
from mtfed.data.meds.parquet import translate_errors
from mtfed.data.meds_writer import write_table
from mtfed.data.pipeline import count_threads
from mtfed.data.store import batches
from mtfed.data.store.batches import ChangeCounts
from mtfed.data.store.facts import EventSource, complete_event_rows
from mtfed.data.store.scratch import ScratchFile, gather_rows, restore_columns
from mtfed.data.store.shards import (
    Shard,
    ShardSet,
    concatenate_rows,
    get_time_column,
    read_all_columns,
    read_shard,
    write_shard,
)
from mtfed.data.store.updates import Update
from mtfed.protocol.base import format_json
from mtfed.runtime.progress import ProgressCallback, ignore_progress

GROUP_ROW_COUNT = 2_000_000
_MAXIMUM_SCAN_COUNT = 4
_SOURCE_LABEL_COLUMNS = ("utc_offset_seconds", "source_index", "source_line")


Merger = Callable[[Sequence[Shard], pl.DataFrame], tuple[pl.Series, pl.DataFrame]]
"""It takes the stored and the new rows of some subjects. It returns the indexes of the replaced rows, which
count through all of the shards, and the rows to add."""


def add_all_rows(stored: Sequence[Shard], rows: pl.DataFrame) -> tuple[pl.Series, pl.DataFrame]:
    return pl.Series(dtype=pl.get_index_type()), rows


def write_batch(
    update: Update, events: EventSource, labels: Mapping[str, Iterable[pl.DataFrame]], *, number: int
) -> None:
    """Stage a batch that replaces no row. `labels` has the frames of `LABEL_FACTS` of each task."""
    writer, event_shards = BatchWriter(update, number), ShardSet(update, EVENTS_DIRECTORY)
    writer.write_rows(event_shards, events.iterate_events())
    for task, frames in labels.items():
        writer.write_rows(ShardSet(update, f"{LABELS_DIRECTORY}/{task}"), frames)
    writer.write_record(writer.create_record())


class _Spool:
    """New rows of some groups. Those of many groups are sorted, so that each row is read about once."""

    def __init__(self, file: ScratchFile, groups: pl.DataFrame) -> None:
        subjects = file.scan_rows().select("subject_id").unique().collect()
        self._file, self.groups = file, set(groups.join(subjects, "subject_id")["group"].unique())
        self._is_sorted = len(self.groups) > _MAXIMUM_SCAN_COUNT
        if self._is_sorted:
            rows = file.scan_rows().collect().join(groups, "subject_id", maintain_order="left")
            ScratchFile(file.path, rows.sort("group", maintain_order=True), is_filtered=True)

    def read_group(self, subjects: pl.DataFrame) -> pl.DataFrame:
        is_member = pl.col("subject_id").is_in(subjects["subject_id"].implode())
        rows = self._file.scan_rows().filter(
            pl.col("group") == subjects["group"][0] if self._is_sorted else is_member
        )
        return restore_columns(rows.collect(), self._file.schema)


class BatchWriter:
    def __init__(
        self, update: Update, number: int, report_progress: ProgressCallback = ignore_progress
    ) -> None:
        self.update, self.number, self._report_progress = update, number, report_progress
        self._name = batches.format_batch_name(number)
        self._subject_ids = [pl.Series("subject_id", dtype=pl.Int64)]

    def write_rows(
        self, shards: ShardSet, frames: Iterable[pl.DataFrame], merge_rows: Merger = add_all_rows
    ) -> ChangeCounts:
        """Apply `frames`, which have `EVENT_FACTS` or `LABEL_FACTS`, to `shards`. Call it once for each."""
        if shards.name == EVENTS_DIRECTORY:
            frames = (complete_event_rows(frame, self.number) for frame in frames)
        files, subjects = self._spool_frames(frames)
        changes = ChangeCounts()
        if files:
            if batches.list_batch_numbers(self.update.directory) == [batches.MIGRATED_BATCH_NUMBER]:
                shards.split_large_shards()
            assignments = shards.assign_shards(subjects)
            groups = _group_subjects(assignments, subjects)
            spools = [_Spool(file, groups) for file in files]
            parts = assignments.join(groups, "subject_id", maintain_order="left").partition_by("group")
            for index, part in enumerate(parts):
                tables = [spool.read_group(part) for spool in spools if part["group"][0] in spool.groups]
                rows = pl.concat(tables, how="diagonal_relaxed", rechunk=True)
                self._merge_group(shards, part, rows, merge_rows, changes)
                self._report_progress(f"Writing {shards.name}", index + 1, len(parts))
        for file in files:
            file.path.unlink()
        shards.write_index()
        return changes

    def write_file(self, name: str, content: bytes) -> None:
        """Replace a small file, such as the mapping, so that `undo_batch` can restore it."""
        if (path := self.update.directory / name).exists():
            if (stored_content := path.read_bytes()) == content:
                return
            self.update.write_file(f"{self._name}/{batches.REPLACED_DIRECTORY}/{name}", stored_content)
        self.update.write_file(f"{self._name}/{batches.ADDED_DIRECTORY}/{name}", content)
        self.update.write_file(name, content)

    def extend_table(self, name: str, rows: pl.DataFrame, key: Sequence[str]) -> None:
        """Add those `rows` to the metadata table `name` whose `key` it lacks."""
        stored = rows.clear()
        if path := self.update.find_file(name):
            with translate_errors(path):
                stored = pl.concat([stored, read_all_columns(path)], how="diagonal_relaxed")
                rows = rows.join(
                    stored.select(key).cast(rows.select(key).schema), key, "anti", maintain_order="left"
                )
        if rows.height:
            write_table(self.update.stage_file(name), pl.concat([stored, rows], how="diagonal_relaxed"))
            write_table(self._stage_part(batches.ADDED_DIRECTORY, name), rows.select(key))

    def create_record(self, sources: Sequence[batches.SourceRecord] = ()) -> batches.BatchRecord:
        return batches.BatchRecord(number=self.number, created_at=datetime.now(UTC), sources=tuple(sources))

    def write_record(self, record: batches.BatchRecord) -> None:
        self.update.write_file(f"{self._name}/{batches.RECORD_FILE}", format_json(record))
        subject_ids = pl.concat(self._subject_ids).unique().sort()
        write_table(self.update.stage_file(f"{self._name}/{batches.SUBJECTS_FILE}"), subject_ids.to_frame())

    def _stage_part(self, kind: str, name: str) -> Path:
        return self.update.stage_file(f"{self._name}/{kind}/{name}")

    def _spool_frames(self, frames: Iterable[pl.DataFrame]) -> tuple[list[ScratchFile], pl.DataFrame]:
        """Return the scratch files, and the `row_count` of each `subject_id`.

        The subjects are in the order of their last time, so that the current patients share few shards.
        """
        files, tables = list[ScratchFile](), list[pl.DataFrame]()
        for rows in _combine_frames(frames):
            files.append(ScratchFile(self.update.scratch_directory / f"spool_{len(files)}.parquet", rows))
            time = pl.col(get_time_column(rows.columns))
            counts = rows.group_by("subject_id").agg(row_count=pl.len().cast(pl.Int64), time=time.max())
            tables = [
                pl.concat([*tables, counts]).group_by("subject_id").agg(pl.sum("row_count"), pl.max("time"))
            ]
        return files, tables[0].sort("time", "subject_id") if tables else pl.DataFrame()

    def _merge_group(
        self,
        shards: ShardSet,
        assignments: pl.DataFrame,
        rows: pl.DataFrame,
        merge_rows: Merger,
        changes: ChangeCounts,
    ) -> None:
        names = assignments["name"].unique(maintain_order=True).to_list()
        is_affected = pl.col("subject_id").is_in(assignments["subject_id"].implode()).fill_null(False)
        with ThreadPoolExecutor(count_threads()) as executor:
            stored = dict(zip(names, executor.map(shards.read_shard, names), strict=True))
            affected = [
                Shard(shard.rows.filter(is_affected), shard.column_types) for shard in stored.values()
            ]
            replaced_indexes, added = merge_rows(affected, rows)
            changes.added_row_count += added.height
            changes.replaced_row_count += len(replaced_indexes)
            changes.unchanged_row_count += max(rows.height - added.height, 0)
            self._subject_ids.append(added["subject_id"].unique())
            primary_names = assignments.filter("is_primary").select("subject_id", shard_name="name")
            names_by_row = added.select("subject_id").join(primary_names, "subject_id", maintain_order="left")
            indexes = names_by_row.with_row_index().partition_by("shard_name", as_dict=True)
            futures, start = [], 0
            for (name, shard), part in zip(stored.items(), affected, strict=True):
                position = is_affected.cum_sum().cast(pl.Int64) + (start - 1)
                is_replaced = is_affected & position.is_in(replaced_indexes.cast(pl.Int64).implode())
                own_rows = (
                    gather_rows(added, indexes[name,]["index"]) if (name,) in indexes else added.clear()
                )
                arguments = (shards, name, shard, is_replaced, own_rows)
                futures.append(executor.submit(self._change_shard, *arguments))
                start += part.rows.height
            for future in futures:
                future.result()
        if shards.name != EVENTS_DIRECTORY and added.height:  # An event has its batch's number instead.
            name = f"{shards.name}/appended_{assignments['group'][0]}.parquet"
            write_shard(self._stage_part(batches.ADDED_DIRECTORY, name), Shard(added, {}))

    def _change_shard(
        self, shards: ShardSet, name: str, shard: Shard, is_replaced: pl.Expr, added: pl.DataFrame
    ) -> None:
        rows = shard.rows
        if (replaced := rows.filter(is_replaced)).height:
            self._subject_ids.append(replaced["subject_id"].unique())
            path, rows = self._stage_part(batches.REPLACED_DIRECTORY, name), rows.remove(is_replaced)
            if path.exists():  # A subject of an earlier group was also in this shard.
                replaced = concatenate_rows(read_shard(path).rows, replaced)
            write_shard(path, Shard(replaced, shard.column_types))
        elif not added.height:
            return
        added = added if shards.name == EVENTS_DIRECTORY else added.drop(_SOURCE_LABEL_COLUMNS, strict=False)
        rows = concatenate_rows(rows, added) if shard.rows.height else added
        shards.write_shard(name, Shard(rows, shard.column_types))


def _combine_frames(frames: Iterable[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    buffered: list[pl.DataFrame] = []
    for frame in frames:
        buffered += [frame] if frame.height else []
        if sum(rows.height for rows in buffered) >= GROUP_ROW_COUNT // 2:
            yield pl.concat(buffered, how="diagonal_relaxed")
            buffered = []
    if buffered:
        yield pl.concat(buffered, how="diagonal_relaxed")


def _group_subjects(assignments: pl.DataFrame, subjects: pl.DataFrame) -> pl.DataFrame:
    """Return each subject's `group`. Its primary shards have about `GROUP_ROW_COUNT` stored and new rows."""
    primary = assignments.filter("is_primary").join(
        subjects, "subject_id", suffix="_new", maintain_order="left"
    )
    size = pl.first("row_count") + pl.sum("row_count_new")
    sizes = primary.group_by("name", maintain_order=True).agg(size=size)
    groups = sizes.select("name", group=(pl.col("size").cum_sum() - pl.col("size")) // GROUP_ROW_COUNT)
    return primary.join(groups, "name", maintain_order="left").select("subject_id", "group")
