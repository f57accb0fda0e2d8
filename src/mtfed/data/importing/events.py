"""Importing event files. Memory holds one batch or one shard."""

import io
from datetime import timedelta
from pathlib import Path

import polars as pl

from mtfed.data.dates import is_birth
from mtfed.data.importing.corrections import create_event_key
from mtfed.data.importing.exports import ExportHistory
from mtfed.data.importing.layouts import open_export, read_event_rows
from mtfed.data.importing.parsing import FileParser, format_path, is_missing, is_placeholder, record_remark
from mtfed.data.importing.records import FileSummary, ImportOptions
from mtfed.data.importing.shards import ShardSet, convert_stored_rows
from mtfed.data.importing.zones import ZoneTracker
from mtfed.data.local_times import OFFSET_COLUMN, localize_times, select_local_time
from mtfed.data.result_words import ResultWords, select_word_number
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import ProgressCallback
from mtfed.storage.files import translate_write_errors

_COLUMNS = ["subject_id", "time", "code", "numeric_value", "text_value", "unit"]
_ROW_GROUP_SIZE = 8192


class EventImporter:
    def __init__(
        self,
        scratch_directory: Path,
        options: ImportOptions,
        zones: ZoneTracker,
        history: ExportHistory,
        report_progress: ProgressCallback,
    ) -> None:
        self._scratch_directory, self._options, self._zones = scratch_directory, options, zones
        self._history, self._report_progress = history, report_progress
        self._outdated_codes: dict[FileParser, list[str]] = {}
        self._batches: list[tuple[FileParser, Path]] = []
        self.subjects = pl.DataFrame(
            schema={"identifier": pl.String, "subject_id": pl.Int64, "row_count": pl.get_index_type()}
        )
        self._words = ResultWords()
        self.codes: set[str] = set()
        self.unit_locations: dict[tuple[str, str], str] = {}
        """Where each code first has a number in each unit. An empty unit stands for none."""

    def read_files(self, paths: list[Path]) -> list[FileSummary]:
        """Stage the files as Parquet batches, and collect their subjects, codes and units."""
        summaries = [self._stage_file(path) for path in paths]
        if self._batches:
            self.subjects = (
                self._scan_batches()
                .group_by("identifier", "subject_id")
                .len("row_count")
                .collect(engine="streaming")
            )
        return summaries

    def write_shards(self, shards: ShardSet, subjects: pl.DataFrame) -> None:
        """Merge the staged events into `shards`. `subjects` has the `subject_id` of each `identifier`."""
        row_counts = self.subjects.drop("subject_id").join(subjects, on="identifier")
        assignments = shards.assign_shards(row_counts.group_by("subject_id").agg(pl.sum("row_count")))
        for batch in shards.iterate_batches(["code", "numeric_value"]):
            self._words.observe_results(batch, "code", pl.col("numeric_value"), pl.lit(""))
        for batch in shards.iterate_batches(["code", "text_value"]):
            self._words.observe_results(batch, "code", pl.lit(None), pl.col("text_value").cast(pl.String))
        self._resolve_batches(subjects.join(assignments, on="subject_id"))
        indexes = assignments["shard_index"].unique()
        for completed_count, index in enumerate(indexes, 1):
            rows = self._scan_batches().filter(shard_index=index).collect()
            self._merge_shard(shards, index, rows)
            self._report_progress("Writing shards", completed_count, len(indexes))

    def _merge_shard(self, shards: ShardSet, index: int, rows: pl.DataFrame) -> None:
        schema, zone, utc_offset = (
            rows.select(_COLUMNS).schema,
            shards.get_zone(index),
            self._zones.utc_offset,
        )
        stored = shards.read_shard(index, pl.Schema({**schema, OFFSET_COLUMN: pl.Int32()}))
        comparable = convert_stored_rows(stored, schema)
        comparable = comparable.with_columns(local_time=select_local_time(comparable, zone, utc_offset))
        has_other_offset = pl.col("local_time") != localize_times(rows["time"], zone, utc_offset)
        offset = (pl.col("local_time") - pl.col("time")).dt.total_seconds().cast(pl.Int32)
        rows = rows.with_columns(pl.when(has_other_offset).then(offset).alias(OFFSET_COLUMN))
        rows = _complete_units(self._correct_births(rows, comparable), comparable)
        rows = rows.with_columns(local_time=select_local_time(rows, zone, utc_offset))
        key = create_event_key(comparable, rows, self._options.dated_results)
        self._history.check_corrections(shards.merge_rows(index, stored, comparable, rows, _COLUMNS, key))

    def _scan_batches(self) -> pl.LazyFrame:
        return pl.scan_parquet([path for _, path in self._batches], glob=False)

    def _stage_file(self, path: Path) -> FileSummary:
        required_columns = ["subject_id", "time"] + ([] if self._options.is_wide else ["code"])
        with open_export(path, required_columns, self._options) as (table, file):
            parser = FileParser(table, self._options, self._zones, has_labels=False)
            codes: set[str] = set()
            for batch in parser.iterate_batches(read_event_rows(table)):
                batch = batch.with_columns(
                    unit=pl.coalesce("value_unit", pl.when(~is_missing("unit")).then("unit"))
                )
                self._summarize_batch(parser.summary, batch)
                batch_path = self._scratch_directory / f"{len(self._batches)}.parquet"
                _write_batch(batch_path, batch)
                codes.update(batch["name"].unique())
                self._batches.append((parser, batch_path))
                if file.seekable():
                    self._report_progress(f"Reading {path.name}", file.tell(), path.stat().st_size)
        if not parser.summary.imported_row_count and (
            parser.summary.diagnostics or not self._options.is_append
        ):
            raise DataError(f"{path} has no row with a subject_id and a code")
        self.codes |= codes
        self._outdated_codes[parser] = self._history.add_file(
            path, codes, parser.latest_time_us, is_label=False
        )
        return parser.summary

    def _summarize_batch(self, summary: FileSummary, batch: pl.DataFrame) -> None:
        summary.imported_row_count += batch.height
        number = pl.coalesce("number_0", "number_1")
        self._words.observe_results(batch, "name", number, pl.col("value"))
        results = batch.select("name", pl.col("unit").fill_null(""), "line", number).drop_nulls()
        for code, unit, line_number, _ in results.unique(
            ["name", "unit"], keep="first", maintain_order=True
        ).iter_rows():
            self.unit_locations.setdefault((code, unit), f"{summary.path}, line {line_number}")
        placeholders = batch.filter(is_placeholder("time_0", "time_1"), ~is_birth("name"))
        dates = batch.filter("is_date", ~is_birth("name"))
        record_remark(summary, "no time, imported as static", batch.filter(is_missing("time")), "name")
        record_remark(summary, "no time of day, read as the end of that day", dates, "time")
        record_remark(summary, "placeholder date, which stands for an unknown time", placeholders, "time")

    def _resolve_batches(self, assignments: pl.DataFrame) -> None:
        """Rewrite each batch with its final values, sorted by shard so that a shard reads few row groups."""
        is_text = pl.col("numeric_value").is_null() & ~is_missing("value")
        # The text is kept unless the number says all of it.
        has_text = pl.any_horizontal(
            "is_bound",
            "is_flagged",
            pl.col("value_unit").is_not_null(),
            pl.col("value").str.contains("/"),
            pl.coalesce("number_0", "number_1").is_null(),
            is_text,
        ) & ~is_missing("value")
        boolean = select_word_number(self._words.list_numbers(), "name", pl.col("value"))
        for batch_index, (parser, path) in enumerate(self._batches):
            number = pl.coalesce(parser.select_number(), boolean)
            batch = pl.read_parquet(path.read_bytes()).with_columns(numeric_value=number)
            description = "value is not a number, kept only as text_value"
            record_remark(parser.summary, description, batch.filter(is_text), "value")
            batch = parser.add_times(batch, ~is_birth("name")).select(
                "identifier",
                "time",
                "local_time",
                "numeric_value",
                "unit",
                "has_century",
                "line",
                batch_index=batch_index,
                path=pl.lit(format_path(parser.summary.path), pl.Categorical),
                is_outdated=pl.col("name").is_in(self._outdated_codes[parser]),
                code="name",
                text_value=pl.when(has_text).then("value"),
            )
            batch = batch.join(assignments, on="identifier", maintain_order="left").drop("identifier")
            _write_batch(path, batch.sort("shard_index", maintain_order=True))

    def _correct_births(self, rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
        """Report births after most of the subject's events, and move those with a two-digit year."""
        births = rows.with_row_index().filter(is_birth("code"))
        if not births.height:
            return rows
        events = pl.concat([table.select(_COLUMNS[:3]) for table in (rows, stored)], how="vertical_relaxed")
        events = events.filter(~is_birth("code"), ~is_placeholder("time"))
        medians = events.group_by("subject_id").agg(median=pl.median("time"))
        births = births.join(medians, "subject_id").filter(
            pl.col("time") > pl.col("median") + timedelta(days=1)
        )
        for (batch_index, has_century), group in births.group_by("batch_index", "has_century"):
            description = "birth follows the subject's other events"
            description += "" if has_century else ", read as a century earlier"
            examples = group.with_columns(pl.col("time").dt.date().cast(pl.String))
            record_remark(self._batches[batch_index][0].summary, description, examples, "time")
        is_moved = pl.int_range(pl.len()).is_in(births.filter(has_century=False)["index"].implode())
        return rows.with_columns(
            pl.when(is_moved).then(pl.col("time").dt.offset_by("-100y")).otherwise("time")
        )


def _write_batch(path: Path, batch: pl.DataFrame) -> None:
    """Polars would report a full disk as an error of its own, without the path."""
    content = io.BytesIO()
    batch.write_parquet(content, compression="lz4", row_group_size=_ROW_GROUP_SIZE)
    with translate_write_errors(path):
        path.write_bytes(content.getbuffer())


def _complete_units(rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
    """Give a result without a unit the unit of the equal stored result, which it would otherwise erase."""
    key = _COLUMNS[:4]
    units = stored.select(_COLUMNS).drop_nulls("unit")
    units = units.select(*key, stored_unit="unit").unique(key, keep="first")
    rows = rows.join(units, key, "left", nulls_equal=True, maintain_order="left")
    return rows.with_columns(unit=pl.coalesce("unit", "stored_unit")).drop("stored_unit")
