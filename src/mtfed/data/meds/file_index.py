"""Which files have which subjects, so that a part of a large directory can be read by itself."""

import functools
import operator
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import polars as pl

from mtfed.data.meds.directory import compute_files_fingerprint
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.pipeline import map_ahead
from mtfed.runtime.progress import track_progress

_SCHEMA = pl.Schema(
    {"file_key": pl.UInt64, "subject_id": pl.Int64, "event_count": pl.Int64, "content_hash": pl.UInt64}
)
_HASH_DIVISOR = 2**20
"""It leaves room for the sum of a subject's hashes."""


RowReader = Callable[[ParquetReader], Iterable[pl.DataFrame]]


def read_subject_ids(file: ParquetReader) -> Iterator[pl.DataFrame]:
    return file.iterate_batches(["subject_id"])


def read_all_rows(file: ParquetReader) -> Iterator[pl.DataFrame]:
    return file.iterate_batches(["subject_id"], sorted(file.column_types.keys() - {"subject_id"}))


@dataclass(frozen=True)
class Selection:
    subject_ids: pl.Series
    subject_ids_by_path: dict[Path, pl.Series]
    """For each file that has rows of them."""
    event_count: int
    is_partial: bool
    """Whether the files have other subjects."""
    frames: list[pl.DataFrame] = field(default_factory=list)
    """The events of a small selection, once they are read, so that a second pass decodes no file."""


@dataclass(frozen=True)
class FileIndex:
    table: pl.DataFrame
    """One row of `_SCHEMA` for each subject of each file, or of each of its batches."""
    paths: dict[int, Path]
    """By `file_key`, which hashes a file's name, size and modification time."""

    @classmethod
    def read_files(
        cls,
        directory: Path,
        files: Sequence[ParquetReader],
        read_rows: RowReader = read_subject_ids,
        previous_table: pl.DataFrame | None = None,
    ) -> "FileIndex":
        """Only the files that `previous_table` lacks are read. `read_rows` gives the content to hash."""
        files_by_key = {
            int(compute_files_fingerprint(directory, [file.path])[:16], 16): file for file in files
        }
        keys = pl.Series(list(files_by_key), dtype=pl.UInt64)
        table = _SCHEMA.to_frame() if previous_table is None else previous_table
        tables = [table.filter(pl.col("file_key").is_in(keys.implode()))]
        new_keys = sorted(files_by_key.keys() - set(tables[0]["file_key"].unique()))
        results = map_ahead(lambda key: _index_file(files_by_key[key], key, read_rows), new_keys)
        tables += track_progress("Indexing files", results, len(new_keys))
        return cls(pl.concat(tables, rechunk=True), {key: file.path for key, file in files_by_key.items()})

    def find_changed_subjects(self, previous_table: pl.DataFrame | None) -> pl.Series:
        """Compare only the files that one of the indexes lacks."""
        if previous_table is None:
            return self.table["subject_id"].unique()
        tables = (previous_table, self.table)
        old, new = (
            table.remove(pl.col("file_key").is_in(other["file_key"].rle().struct.field("value").implode()))
            for table, other in (tables, tables[::-1])
        )
        return find_changed_subjects(old, new, "content_hash")

    def select_subjects(self, subject_ids: pl.Series) -> Selection:
        entries = self.table.filter(pl.col("subject_id").is_in(subject_ids.implode()))
        parts = {self.paths[key]: part["subject_id"] for (key,), part in entries.group_by("file_key")}
        return Selection(
            subject_ids, parts, int(entries["event_count"].sum()), entries.height < self.table.height
        )

    def list_first_subjects(self, event_count: int) -> pl.Series:
        """List the subjects that have the first `event_count` events of the files."""
        ranks = pl.col("file_key").replace_strict(list(self.paths), range(len(self.paths)))
        entries = self.table.sort(ranks, "subject_id")
        return entries.filter(pl.col("event_count").cum_sum() <= event_count)["subject_id"]


def find_changed_subjects(previous: pl.DataFrame, current: pl.DataFrame, column: str) -> pl.Series:
    """Return each `subject_id` whose hashes in `column` have another sum, or that only one table has."""
    sums = [table.group_by("subject_id").agg(pl.sum(column)) for table in (previous, current)]
    pairs = sums[0].join(sums[1], "subject_id", "full", coalesce=True)
    return pairs.filter(pl.col(column).ne_missing(pl.col(f"{column}_right")))["subject_id"]


def _index_file(file: ParquetReader, key: int, read_rows: RowReader) -> pl.DataFrame:
    tables = [_SCHEMA.to_frame()]
    for batch in read_rows(file):
        with translate_errors(file.path):
            if batch.width > 1:
                rows = batch.select("subject_id", content_hash=_hash_rows(batch), event_count=1)
            else:
                runs = batch["subject_id"].rle().struct.unnest()
                rows = runs.select(subject_id="value", content_hash=0, event_count="len")
            table = rows.drop_nulls().group_by("subject_id").sum()
        tables.append(table.with_columns(file_key=pl.lit(key, pl.UInt64)).select(*_SCHEMA).cast(_SCHEMA))
    return pl.concat(tables)


def _hash_rows(rows: pl.DataFrame) -> pl.Series:
    """A null adds nothing, so that a row keeps its hash when an append adds a column to its file."""
    rows = rows.with_columns(pl.col(pl.Categorical, pl.Enum).cast(pl.String))
    hashes = (
        pl.when(pl.col(column.name).is_not_null())
        .then(pl.col(column.name).hash(zlib.crc32(f"{column.name} {column.dtype}".encode())))
        .otherwise(0)
        for column in rows
        if column.count() or column.name == "subject_id"
    )
    return rows.select(functools.reduce(operator.xor, hashes).hash() // _HASH_DIVISOR).to_series()
