"""Merging imported rows into the shards of a MEDS directory's events, or of one task's labels."""

from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path

import polars as pl
import pyarrow as pa

from mtfed.data.importing.records import ChangeCounts
from mtfed.data.labels.dates import DATE_FLAG_COLUMN, read_date_flags
from mtfed.data.meds.delta_log import LOG_DIRECTORY
from mtfed.data.meds.directory import list_parquet_files
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.meds.reader import TIME_TYPE, VALUE_COLUMNS
from mtfed.data.meds_writer import write_table
from mtfed.data.rules.dates import select_event_date_time
from mtfed.data.rules.local_times import OFFSET_COLUMN
from mtfed.data.rules.placeholders import is_maximum_date, is_placeholder_birth
from mtfed.protocol.errors import DataError

SHARD_ROW_COUNT = 2_000_000

_HAS_VALUE = pl.any_horizontal(pl.col("^.*_value$").exclude("unterminated_value").is_not_null())
_IS_KNOWN_BIRTH = (
    pl.col("is_birth") & ~is_placeholder_birth(pl.col("time")) & ~is_maximum_date(pl.col("time"))
)
_ASSIGNMENT_SCHEMA = pl.Schema({"subject_id": pl.Int64, "shard_index": pl.Int64})
_NANOSECOND_RANGE = (datetime(1678, 1, 1), datetime(2262, 1, 1))


class ShardSet:
    """The Parquet files under `directory`. A changed one is written under `staging_directory`."""

    def __init__(
        self, directory: Path, staging_directory: Path, time_column: str, *, is_int96_naive: bool
    ) -> None:
        self._directory, self._staging_directory, self._time_column = (
            directory,
            staging_directory,
            time_column,
        )
        self.is_int96_naive = is_int96_naive
        files = (ParquetReader(path, is_int96_naive=is_int96_naive) for path in list_parquet_files(directory))
        self.files = [file for file in files if file.row_count]
        if any(directory.rglob(LOG_DIRECTORY)) or any(file.is_in_delta_table for file in self.files):
            raise DataError(f"{directory} is a Delta Lake table; add the rows with a Delta Lake tool")
        if file := next((file for file in self.files if file.partition_values), None):
            raise DataError(
                f"{directory} is partitioned by {', '.join(file.partition_values)}; add the rows with the "
                "tool that wrote it"
            )
        self._paths = [file.path for file in self.files]
        self._zones = {
            file.path: file.get_zone(time_column)
            for file in self.files
            if any(batch[time_column].count() for batch in file.iterate_batches([time_column]))
        }
        self.has_times = bool(self._zones)
        # Releases up to 0.3.1 replaced the zone of each shard that they changed with UTC.
        self.zone = min(filter(None, self._zones.values()), key=lambda zone: zone == "UTC", default=None)
        """The time zone of the stored times, and so of a new file."""
        self._zones |= {
            file.path: self.zone
            for file in self.files
            if file.has_instants and file.column_types.get(time_column) == pa.date32()
        }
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

    def get_zone(self, index: int) -> str | None:
        return self._zones.get(self._paths[index], self.zone)

    def read_shard(self, index: int, schema: pl.Schema) -> pl.DataFrame:
        """Return every stored column of a shard, and at least those of `schema`. A date becomes a time."""
        if index >= len(self.files):
            return schema.to_frame()
        file, name = self.files[index], self._time_column
        with translate_errors(file.path):
            stored = pl.concat(file.iterate_batches(list(file.column_types)))
            missing = (pl.lit(None, schema[other]).alias(other) for other in schema if other not in stored)
            stored = stored.with_columns(missing)
            if name == "prediction_time":
                stored = stored.with_columns(read_date_flags(file, stored))
            if stored[name].dtype == pl.Date:
                return stored.with_columns(self._select_date_time())
            has_nanoseconds = stored[name].dtype == pl.Datetime("ns")
            return stored if has_nanoseconds else stored.cast({name: TIME_TYPE})

    def merge_rows(
        self,
        index: int,
        stored: pl.DataFrame,
        comparable: pl.DataFrame,
        rows: pl.DataFrame,
        columns: Sequence[str],
        key: Sequence[pl.Expr],
        result_key: Sequence[pl.Expr] = (),
        *,
        is_modified: bool = False,
    ) -> pl.DataFrame:
        """Replace the `stored` rows that share a `key` with `rows`, and stage the shard if it changed.

        `comparable` is `stored` with the types of `rows`, and two rows are equal if their `columns` are. A
        row without a value, such as an order, corrects no value. The value of a birth is its time. Return the
        `rows` that correct a value, and so differ from the stored row in `result_key`, if that is given.
        `is_modified` states that `stored` already differs from its file.
        """
        has_value = _HAS_VALUE | _IS_KNOWN_BIRTH.fill_null(False) if "is_birth" in rows else _HAS_VALUE
        primary_rows = rows.filter("is_primary")
        added, replaced_indexes, corrections = (
            primary_rows,
            pl.Series(dtype=pl.get_index_type()),
            rows.clear(),
        )
        if stored.height:
            added = added.join(comparable, columns, "anti", nulls_equal=True, maintain_order="left")
            others = comparable.with_columns(stored_index=pl.int_range(pl.len(), dtype=pl.get_index_type()))
            others = others.join(primary_rows, columns, "anti", nulls_equal=True)
            replaced_indexes = pl.concat(
                old_rows.join(new_rows, key, "semi", nulls_equal=True)["stored_index"]
                for old_rows, new_rows in (
                    (others.filter(has_value), rows.filter(has_value)),
                    (others.remove(has_value), rows),
                )
            )
            changed = others.filter(has_value).join(rows, result_key or columns, "anti", nulls_equal=True)
            if "text_value" in columns:  # Two texts, such as 250.1 and 250.10, can have the same number.
                texts = others.filter(has_value).drop_nulls("text_value")
                changed = changed.vstack(
                    texts.join(rows, [*result_key, "text_value"], "anti", nulls_equal=True)
                )
            corrections = rows.filter(has_value).join(changed, key, "semi", nulls_equal=True)
        self.changes.added_row_count += added.height
        self.changes.replaced_row_count += len(replaced_indexes)
        self.changes.unchanged_row_count += primary_rows.height - added.height
        if is_modified or added.height or len(replaced_indexes):
            kept = stored.filter(~pl.int_range(pl.len()).is_in(replaced_indexes.implode()))
            extensions = pl.col(f"^({OFFSET_COLUMN}|{DATE_FLAG_COLUMN})$")
            self._write_shard(index, kept, added.select(*columns, extensions))
        return corrections

    def _select_date_time(self) -> pl.Expr:
        name = self._time_column
        return select_event_date_time() if name == "time" else pl.col(name).cast(TIME_TYPE)

    def _write_shard(self, index: int, kept: pl.DataFrame, added: pl.DataFrame) -> None:
        """Keep the stored time zone, and each stored type that can hold the `added` values."""
        name = self._time_column
        types = dict(self.files[index].column_types) if index < len(self.files) else {}
        if added[name].is_between(*_NANOSECOND_RANGE).all():
            added = added.cast({name: kept[name].dtype})
        shard = pl.concat([kept, added], how="diagonal_relaxed").sort("subject_id", name, maintain_order=True)
        shard = shard.drop(
            column
            for column in ("unit", OFFSET_COLUMN)
            if column in shard and column not in types and not shard[column].count()
        )
        data_type = types.pop(name, pa.null())
        if pa.types.is_date(data_type) and not self.get_zone(index):  # DATE cannot hold the zone.
            dates = shard.with_columns(pl.col(name).dt.date())
            shard = dates if dates.select(self._select_date_time())[name].equals(shard[name]) else shard
        if shard[name].dtype != pl.Date:
            types[name] = pa.timestamp(getattr(data_type, "unit", "us"), self.get_zone(index))
        write_table(self._staging_directory / self._paths[index].relative_to(self._directory), shard, types)


def convert_stored_rows(stored: pl.DataFrame, schema: pl.Schema) -> pl.DataFrame:
    """Give the columns of `schema` the types of imported rows."""
    if names := [name for name in VALUE_COLUMNS if name in stored]:
        stored = stored.with_columns(numeric_value=pl.coalesce(pl.col(names).cast(pl.Float32)))
    stored = stored.cast(schema)
    # The import strips its cells, and another tool may not have.
    names = [name for name in ("code", "text_value") if name in schema]
    return stored.with_columns(pl.col(names).str.strip_chars())
