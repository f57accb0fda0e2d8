"""Merging imported rows into the shards of a MEDS directory's events, or of one task's labels."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import polars as pl

from mtfed.data.delta_log import LOG_DIRECTORY
from mtfed.data.directory import list_parquet_files
from mtfed.data.importing.records import ChangeCounts
from mtfed.data.meds_writer import write_table
from mtfed.data.parquet import ParquetReader, translate_errors
from mtfed.protocol.errors import DataError

SHARD_ROW_COUNT = 2_000_000

_HAS_VALUE = pl.any_horizontal(pl.col("^.*_value$").is_not_null())
_ASSIGNMENT_SCHEMA = pl.Schema({"subject_id": pl.Int64, "shard_index": pl.Int64})


class ShardSet:
    """The Parquet files under `directory`. A changed one is written under `staging_directory`."""

    def __init__(self, directory: Path, staging_directory: Path, time_column: str) -> None:
        self._directory, self._staging_directory, self._time_column = (
            directory,
            staging_directory,
            time_column,
        )
        if log_directory := next(directory.rglob(LOG_DIRECTORY), None):
            raise DataError(
                f"{log_directory.parent} is a Delta Lake table; add the rows with a Delta Lake tool"
            )
        self.files = [file for file in map(ParquetReader, list_parquet_files(directory)) if file.row_count]
        self._paths = [file.path for file in self.files]
        self.has_zoned_columns = any(time_column in _list_zoned_columns(file) for file in self.files)
        self.changes = ChangeCounts()
        tables = (
            batch.unique().with_columns(shard_index=pl.lit(index, pl.Int64))
            for index, file in enumerate(self.files)
            for batch in file.iterate_batches(["subject_id"])
        )
        self.subjects = pl.concat([_ASSIGNMENT_SCHEMA.to_frame(), *tables]).unique(maintain_order=True)

    def iterate_batches(self, columns: Sequence[str]) -> Iterator[pl.DataFrame]:
        """Yield `columns` from the stored files that have all of them."""
        for file in self.files:
            if file.column_types.keys() >= set(columns):
                yield from file.iterate_batches(columns)

    def assign_shards(self, row_counts: pl.DataFrame) -> pl.DataFrame:
        """Return `shard_index` and `is_primary` for each `subject_id` in `row_counts`.

        A stored subject keeps its shards, and its imported rows go to the primary one. New subjects fill
        the last numbered shard, and then new ones.
        """
        numbers = [int(path.stem) for path in self._directory.glob("*.parquet") if path.stem.isdecimal()]
        last_path = self._directory / f"{max(numbers, default=0)}.parquet"
        start = min(sum(file.row_count for file in self.files if file.path == last_path), SHARD_ROW_COUNT)
        row_count = pl.col("row_count").cast(pl.Int64)
        new_subjects = (
            row_counts.join(self.subjects, on="subject_id", how="anti")
            .sort("subject_id")
            .select("subject_id", shard_index=(start + row_count.cum_sum() - row_count) // SHARD_ROW_COUNT)
        )
        indexes = {}
        for offset in new_subjects["shard_index"].unique():
            path = last_path.with_stem(str(int(last_path.stem) + offset))
            if path not in self._paths:
                self._paths.append(path)
            indexes[offset] = self._paths.index(path)
        return pl.concat(
            [
                self.subjects.join(row_counts, on="subject_id", how="semi", maintain_order="left"),
                new_subjects.with_columns(pl.col("shard_index").replace(indexes)),
            ]
        ).with_columns(is_primary=pl.col("subject_id").is_first_distinct())

    def read_shard(self, index: int, schema: pl.Schema) -> pl.DataFrame:
        """Return every stored column of a shard, and at least those of `schema`."""
        files = self.files[index : index + 1]
        batches = (batch for file in files for batch in file.iterate_batches(list(file.column_types)))
        with translate_errors(self._paths[index]):
            return pl.concat([schema.to_frame(), *batches], how="diagonal_relaxed")

    def merge_rows(
        self, index: int, stored: pl.DataFrame, rows: pl.DataFrame, key: Sequence[pl.Expr]
    ) -> None:
        """Replace the `stored` rows that share a `key` with `rows`, and stage the shard if it changed.

        A row without a value, such as an order, corrects no value.
        """
        primary_rows, rows = rows.filter("is_primary").drop("is_primary"), rows.drop("is_primary")
        added, replaced_indexes = primary_rows, pl.Series(dtype=pl.get_index_type())
        if stored.height:
            comparable = stored.select(rows.columns).cast(rows.schema)
            added = added.join(comparable, rows.columns, "anti", nulls_equal=True, maintain_order="left")
            others = comparable.with_row_index().join(primary_rows, rows.columns, "anti", nulls_equal=True)
            replaced_indexes = pl.concat(
                old_rows.join(new_rows, key, "semi", nulls_equal=True)["index"]
                for old_rows, new_rows in (
                    (others.filter(_HAS_VALUE), rows.filter(_HAS_VALUE)),
                    (others.remove(_HAS_VALUE), rows),
                )
            )
        self.changes.added_row_count += added.height
        self.changes.replaced_row_count += len(replaced_indexes)
        self.changes.unchanged_row_count += primary_rows.height - added.height
        if not added.height and replaced_indexes.is_empty():
            return
        kept = stored.filter(~pl.int_range(pl.len()).is_in(replaced_indexes.implode()))
        shard = pl.concat([kept, added], how="diagonal_relaxed")
        if "unit" in shard and not shard["unit"].count():
            shard = shard.drop("unit")
        zoned_columns = {name for file in self.files[index : index + 1] for name in _list_zoned_columns(file)}
        zoned_columns |= {self._time_column} if self.has_zoned_columns else set()
        shard = shard.with_columns(pl.col(name).dt.replace_time_zone("UTC") for name in zoned_columns)
        path = self._staging_directory / self._paths[index].relative_to(self._directory)
        write_table(path, shard.sort("subject_id", self._time_column, maintain_order=True))


def _list_zoned_columns(file: ParquetReader) -> list[str]:
    return [name for name, data_type in file.column_types.items() if getattr(data_type, "tz", None)]
