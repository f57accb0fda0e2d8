"""The files of a MEDS directory's events, or of one task's labels, and which subjects each has.

A shard is small, so that changing one subject takes a time that does not depend on the directory's size.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import polars as pl
import pyarrow as pa

from mtfed.data.meds.directory import EVENTS_DIRECTORY, list_parquet_files
from mtfed.data.meds.parquet import ParquetReader, is_status_name, read_table, translate_errors
from mtfed.data.meds_writer import write_table
from mtfed.data.pipeline import map_ahead
from mtfed.data.store.facts import DATE, EXACT, INSTANT, NO_TIME, OFFSET, TIME_TYPE, select_event_time
from mtfed.data.store.label_kinds import encode_label_kinds, read_label_kinds
from mtfed.data.store.scratch import gather_rows
from mtfed.data.store.updates import Update
from mtfed.data.totals import Totals
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import track_progress

SHARD_ROW_COUNT = 100_000
INDEX_DIRECTORY = "batches/index"
"""A cache. A shard whose size or modification time differs from its entry is read again."""

_FILE_SCHEMA = pl.Schema({"name": pl.String, "size": pl.Int64, "modification_time_ns": pl.Int64})
_CONTENT_SCHEMA = pl.Schema(
    {"row_count": pl.Int64, "has_times": pl.Boolean, "zone": pl.String, "last_batch": pl.Int32}
)
_INDEX_SCHEMA = pl.Schema({**_FILE_SCHEMA, **_CONTENT_SCHEMA, "subject_id": pl.Int64()})
_FACT_NAMES = {"time", "local_time", "time_kind", "utc_offset_seconds"}
_IMPLIED_LOCAL_TIME = pl.when(pl.col("time_kind").is_in([INSTANT, OFFSET, EXACT])).then(
    pl.col("time").cast(TIME_TYPE, strict=False)
    + pl.duration(seconds=pl.col("utc_offset_seconds").fill_null(0))
)
"""A file omits such a `local_time`, which would be a third of its size."""
_NANOSECOND_RANGE = (datetime(1678, 1, 1), datetime(2262, 1, 1))


@dataclass(frozen=True)
class Shard:
    rows: pl.DataFrame
    """Times with a zone are in UTC. A column of type DATE has become times and their `time_kind`."""
    column_types: Mapping[str, pa.DataType]
    """Those of the file. A new shard has only that of its time column."""

    @property
    def zone(self) -> str | None:
        return getattr(self.column_types.get(get_time_column(self.column_types)), "tz", None)


def get_time_column(columns: Iterable[str]) -> str:
    return "time" if "code" in columns or "prediction_time" not in columns else "prediction_time"


def select_batch(columns: Collection[str]) -> pl.Expr:
    """Return the batch of an imported event. Another tool's column `batch` has another meaning."""
    if "batch" not in columns or "time_kind" not in columns:
        return pl.lit(None, pl.Int32).alias("batch")
    return pl.when(pl.col("time_kind").is_not_null()).then(pl.col("batch").cast(pl.Int32, strict=False))


def read_all_columns(path: Path) -> pl.DataFrame:
    """The result has no columns if the file has no rows."""
    with translate_errors(path):
        file = ParquetReader(path)
        frames = list(file.iterate_batches(list(file.column_types)))
        return pl.concat(frames) if frames else pl.DataFrame()


def read_shard(path: Path) -> Shard:
    file = ParquetReader(path)
    name = get_time_column(file.column_types)
    with translate_errors(path):
        rows = pl.concat(file.iterate_batches(list(dict.fromkeys([*file.column_types, name]))))
        has_dates = rows[name].dtype == pl.Date
        if name == "prediction_time":
            rows = rows.with_columns(read_label_kinds(file, rows))
        elif has_dates:
            kind = pl.when(pl.col(name).is_null()).then(pl.lit(NO_TIME)).otherwise(pl.lit(DATE))
            no_offset = pl.lit(None, pl.Int32)
            facts = {"local_time": pl.col(name).cast(TIME_TYPE), "time_kind": kind}
            rows = rows.with_columns(**facts, utc_offset_seconds=no_offset).with_columns(select_event_time())
        if rows[name].dtype != pl.Datetime("ns"):
            rows = rows.cast({name: TIME_TYPE})
        if _FACT_NAMES.issubset(rows.columns):
            rows = rows.with_columns(pl.coalesce("local_time", _IMPLIED_LOCAL_TIME))
    return Shard(rows, file.column_types)


def write_shard(path: Path, shard: Shard) -> None:
    """Sort the rows. Keep the stored time zone, and each stored type that can hold its column."""
    name, types = get_time_column(shard.rows.columns), dict(shard.column_types)
    order = shard.rows.select(pl.arg_sort_by("subject_id", name, maintain_order=True)).to_series()
    rows = gather_rows(shard.rows, order)
    time_type = types.get(name, pa.null())
    types[name] = pa.timestamp(getattr(time_type, "unit", "us"), shard.zone)
    if pa.types.is_date(time_type) and rows["time_kind"].is_in([DATE, NO_TIME]).fill_null(False).all():
        start_time = rows["local_time" if name == "time" else name]
        if (start_time.dt.truncate("1d") == start_time).all():
            rows, types[name] = rows.with_columns(start_time.dt.date().alias(name)), time_type
    if name == "time":
        if _FACT_NAMES.issubset(rows.columns):
            rows = rows.with_columns(
                pl.when(_IMPLIED_LOCAL_TIME.ne_missing(pl.col("local_time"))).then("local_time")
            )
        write_table(path, rows, types)
    else:
        write_table(path, rows.drop("time_kind"), types, footer_entries=encode_label_kinds(rows))


def concatenate_rows(stored: pl.DataFrame, added: pl.DataFrame) -> pl.DataFrame:
    """Keep the nanoseconds of `stored`, if their range holds the `added` times."""
    name = get_time_column(added.columns)
    if name in stored and added[name].is_between(*_NANOSECOND_RANGE).all():
        added = added.cast({name: stored[name].dtype})
    return pl.concat([stored, added], how="diagonal_relaxed")


class ShardSet:
    """The files under the directory `name`, such as `data` or `labels/sepsis`, as `update` changes them."""

    def __init__(self, update: Update, name: str, *, is_read_only: bool = False) -> None:
        self.name, self._update = name, update
        self._time_column = "time" if name == EVENTS_DIRECTORY else "prediction_time"
        self._index_name = f"{INDEX_DIRECTORY}/{name}.parquet"
        paths = list_parquet_files(update.directory / name)
        if not is_read_only:
            self._refuse_table_formats(paths)
        names = [path.relative_to(update.directory).as_posix() for path in paths]
        self._names = {name for name in names if update.find_file(name)}
        self._stored_index = _INDEX_SCHEMA.to_frame()
        if path := update.find_file(self._index_name):
            try:
                self._stored_index = read_table(path, _INDEX_SCHEMA)
            except DataError:
                update.remove_file(self._index_name)
        self.index = self._refresh_index(self._stored_index)
        """One row of `_INDEX_SCHEMA` for each subject of each shard, before the update."""
        self._written_entries: dict[str, pl.DataFrame] = {}
        zones = self.index.filter("has_times")["zone"].drop_nulls().unique(maintain_order=True)
        self.zone: str | None = min(zones, key=lambda zone: zone == "UTC", default=None)
        """The time zone of the stored time columns, and so of a new shard."""

    def assign_shards(self, row_counts: pl.DataFrame) -> pl.DataFrame:
        """Return the `name`, stored `row_count` and `is_primary` of the shards of each `subject_id`.

        A stored subject keeps its shards, and its new rows go to the primary one. New subjects fill the
        last numbered shard and then new ones, in the order of `row_counts`.
        """
        last_number = self._find_last_number()
        last_entries = self.index.filter(name=f"{self.name}/{last_number}.parquet")
        start = min(next(iter(last_entries["row_count"]), 0), SHARD_ROW_COUNT)
        number = last_number + _select_shard_offset(start)
        new_subjects = row_counts.join(self.index, "subject_id", "anti", maintain_order="left").select(
            "subject_id", name=pl.concat_str(pl.lit(f"{self.name}/"), number, pl.lit(".parquet"))
        )
        stored_counts = self.index.select("name", "row_count").unique()
        stored_subjects = self.index.join(row_counts, "subject_id", "semi", maintain_order="left")
        return (
            pl.concat([stored_subjects.select(new_subjects.columns), new_subjects])
            .join(stored_counts, "name", "left", maintain_order="left")
            .with_columns(
                pl.col("row_count").fill_null(0), is_primary=pl.col("subject_id").is_first_distinct()
            )
        )

    def get_last_batch(self) -> int:
        """Return the highest batch number of a stored event, whether or not that batch has its record."""
        return int(self.index.select(pl.max("last_batch").fill_null(0)).item())

    def split_large_shards(self) -> None:
        """Split the numbered shards of an earlier release. No batch may refer to their rows."""
        next_number = self._find_last_number() + 1
        large = self.index.filter(pl.col("row_count") > 2 * SHARD_ROW_COUNT)["name"].unique().sort()
        for name in (name for name in large if self._get_number(name) is not None):
            shard = self.read_shard(name)
            counts = shard.rows.group_by("subject_id").agg(pl.max(self._time_column), row_count=pl.len())
            parts = counts.sort(self._time_column, "subject_id").select(
                "subject_id", shard_part=_select_shard_offset(0)
            )
            rows = shard.rows.join(parts, "subject_id", nulls_equal=True, maintain_order="left")
            for index, part in enumerate(rows.partition_by("shard_part", include_key=False)):
                part_name = f"{self.name}/{next_number}.parquet" if index else name
                next_number += bool(index)
                self.write_shard(part_name, Shard(part, shard.column_types))
                self._names.add(part_name)
        self.index, self._written_entries = self._merge_index(), {}

    def read_shard(self, name: str) -> Shard:
        if (path := self._update.find_file(name)) and (ParquetReader(path).row_count):
            shard = read_shard(path)
            has_timestamps = pa.types.is_timestamp(shard.column_types[self._time_column])
            if shard.zone or not self.zone or (has_timestamps and shard.rows[self._time_column].count()):
                return shard
            return Shard(shard.rows, {**shard.column_types, **self._create_time_types()})
        return Shard(pl.DataFrame(schema={"subject_id": pl.Int64}), self._create_time_types())

    def write_shard(self, name: str, shard: Shard) -> None:
        """Stage `shard`, or the removal of its file if it has no rows. Threads may write different shards."""
        if not shard.rows.height:
            self._update.remove_file(name)
            self._written_entries[name] = _INDEX_SCHEMA.to_frame()
            return
        write_shard(self._update.stage_file(name), shard)
        self._written_entries[name] = self._describe_shard(name, shard.rows, shard.zone)

    def write_index(self) -> None:
        index = self._merge_index()
        if not index.height:
            self._update.remove_file(self._index_name)
        elif not index.equals(self._stored_index):
            write_table(self._update.stage_file(self._index_name), index)

    def _merge_index(self) -> pl.DataFrame:
        kept = self.index.remove(pl.col("name").is_in(list(self._written_entries)))
        return pl.concat([kept, *(entries for _, entries in sorted(self._written_entries.items()))])

    def _get_number(self, name: str) -> int | None:
        stem = name.removeprefix(f"{self.name}/").removesuffix(".parquet")
        return int(stem) if stem.isdecimal() else None

    def _find_last_number(self) -> int:
        return max((self._get_number(name) or 0 for name in self._names), default=0)

    def _create_time_types(self) -> dict[str, pa.DataType]:
        return {self._time_column: pa.timestamp("us", self.zone)}

    def _refuse_table_formats(self, paths: list[Path]) -> None:
        directory = self._update.directory / self.name
        files = [ParquetReader(path) for path in {path.parent: path for path in paths}.values()]
        if (directory / "_delta_log").exists() or any(file.is_in_delta_table for file in files):
            raise DataError(f"{directory} is a Delta Lake table; change its rows with a Delta Lake tool")
        # A rewritten file has its status as a column, which overrides the path.
        if file := next(
            (file for file in files if not all(map(is_status_name, file.partition_values))), None
        ):
            raise DataError(
                f"{directory} is partitioned by {', '.join(file.partition_values)}; change its rows with the "
                "tool that wrote it"
            )

    def _refresh_index(self, index: pl.DataFrame) -> pl.DataFrame:
        files = pl.DataFrame(map(self._describe_file, sorted(self._names)), _FILE_SCHEMA, orient="row")
        entries = index.filter(pl.col("name").ne_missing(pl.col("name").shift()))
        current_names = entries.join(files, files.columns, "semi")["name"]
        is_current = pl.col("name").is_in(current_names.implode())
        tables = [index if len(current_names) == entries.height else index.filter(is_current)]
        names = sorted(self._names - set(current_names))
        results = track_progress(f"Indexing {self.name}", map_ahead(self._index_shard, names), len(names))
        return pl.concat([*tables, *results])

    def _index_shard(self, name: str) -> pl.DataFrame:
        file = ParquetReader(self._update.find_file(name) or Path(name))
        if not file.row_count:
            return _INDEX_SCHEMA.to_frame()
        names = ["time_kind", "batch"] if "time_kind" in file.column_types else []
        batches = (
            rows.with_columns(select_batch(rows.columns))
            .drop_nulls("subject_id")
            .group_by("subject_id")
            .agg(pl.max(self._time_column, "batch"), time_kind=pl.lit(INSTANT))
            for rows in file.iterate_batches(["subject_id", self._time_column], names)
        )
        entries = self._describe_shard(name, pl.concat(batches), file.get_zone(self._time_column))
        return entries.with_columns(row_count=pl.lit(file.row_count, pl.Int64))

    def collect_distinct(self, read_rows: Callable[[str], pl.DataFrame], schema: pl.Schema) -> pl.DataFrame:
        """Return the distinct rows of the results of `read_rows` for the names of all stored shards."""
        names, totals = self.index["name"].unique().sort().to_list(), Totals(schema.names())
        totals.add_table(schema.to_frame())
        for table in track_progress(f"Indexing {self.name}", map_ahead(read_rows, names), len(names)):
            totals.add_table(table)
        return totals.merge_tables()

    def _describe_file(self, name: str) -> tuple[str, int, int]:
        status = (self._update.find_file(name) or Path(name)).stat()
        return name, status.st_size, status.st_mtime_ns

    def _describe_shard(self, name: str, rows: pl.DataFrame, zone: str | None) -> pl.DataFrame:
        has_times = bool(rows[self._time_column].count())
        last_batch = rows.select(select_batch(rows.columns).max()).item()
        values = (*self._describe_file(name), rows.height, has_times, zone, last_batch)
        entry = pl.DataFrame([(*values, 0)], _INDEX_SCHEMA, orient="row").drop("subject_id")
        return entry.join(rows.select(pl.col("subject_id").drop_nulls().unique().sort()), how="cross")


def _select_shard_offset(start_row_count: int) -> pl.Expr:
    """Number the shards that subjects with `row_count` fill. The first already has `start_row_count` rows."""
    count = pl.col("row_count").cast(pl.Int64)
    return (count.cum_sum() - count + start_row_count) // SHARD_ROW_COUNT
