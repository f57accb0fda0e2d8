"""Importing event files. Memory holds one batch or one shard, and the repeats in subjects' further shards."""

import io
from collections.abc import Iterable
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl

from mtfed.data.importing.corrections import RESULT_KEY, create_event_key
from mtfed.data.importing.exports import ExportHistory
from mtfed.data.importing.records import FileSummary, ImportOptions
from mtfed.data.importing.repeats import complete_repeated_rows
from mtfed.data.importing.shards import ShardSet, convert_stored_rows
from mtfed.data.importing.units import LITER_PATTERN
from mtfed.data.importing.zones import ZoneTracker
from mtfed.data.meds.reader import TIME_TYPE
from mtfed.data.rules.codes import list_birth_codes
from mtfed.data.rules.dates import is_birth
from mtfed.data.rules.local_times import OFFSET_COLUMN, localize_times, select_local_time
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.placeholders import SubjectSpans, is_placeholder_birth
from mtfed.data.rules.result_words import ResultWords, is_result_word, select_word_number
from mtfed.data.rules.text_results import UNPADDED_CODE_PATTERN, list_terminology_fields
from mtfed.data.rules.unit_names import is_volume_unit
from mtfed.data.sources.layouts import open_export, read_event_rows
from mtfed.data.sources.parsing import FileParser, format_path, is_missing, is_placeholder, record_remark
from mtfed.data.sources.truncation import check_cut_corrections
from mtfed.data.vocabulary import normalize_code
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import ProgressCallback
from mtfed.storage.files import translate_write_errors

_COLUMNS = ["subject_id", "time", "code", "numeric_value", "text_value", "unit"]
_LOOKUP_COLUMNS = [*_COLUMNS, "local_time", "is_birth"]
_ROW_GROUP_SIZE = 8192
_MAY_BE_LITERS = pl.col("is_flagged") & pl.col("unit").is_null() & pl.col("value").str.contains(LITER_PATTERN)


class EventImporter:
    def __init__(
        self,
        scratch_directory: Path,
        options: ImportOptions,
        zones: ZoneTracker,
        history: ExportHistory,
        report_progress: ProgressCallback,
        *,
        is_imported: bool,
    ) -> None:
        """`is_imported` states that `mtfed` created the directory."""
        self._is_imported = is_imported
        self._scratch_directory, self._options, self._zones = scratch_directory, options, zones
        self._history, self._report_progress = history, report_progress
        self._outdated_codes: dict[FileParser, list[str]] = {}
        self._batches: list[tuple[FileParser, Path]] = []
        self.subjects = pl.DataFrame(
            schema={"identifier": pl.String, "subject_id": pl.Int64, "row_count": pl.get_index_type()}
        )
        self._words = ResultWords()
        self._liter_locations: dict[str, str] = {}
        """Where each code first has a result such as `1.5 L`, which is in liters or flagged as low."""
        self._liter_codes: list[str] = []
        self.codes: set[str] = set()
        self._valued_codes: set[str] = set()
        self.word_codes: set[str] = set()
        """The codes for whose words `write_shards` has stored a number."""
        self.all_word_codes: set[str] = set()
        """It also has the codes whose words got no number."""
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

    def resolve_liters(self, stored_units: Iterable[tuple[str, str]]) -> None:
        """Read `1.5 L` as liters if the code has other volumes. `stored_units` are pairs of code and unit."""
        pairs = [*stored_units, *self.unit_locations]
        volume_codes = {normalize_code(code) for code, unit in pairs if is_volume_unit(unit)}
        self._liter_codes = [code for code in self._liter_locations if normalize_code(code) in volume_codes]
        for code, location in self._liter_locations.items():
            self.unit_locations.setdefault((code, "L" if code in self._liter_codes else ""), location)

    def write_shards(self, shards: ShardSet, subjects: pl.DataFrame, mapping: CodeMapping) -> None:
        """Merge the staged events into `shards`. `subjects` has the `subject_id` of each `identifier`."""
        row_counts = self.subjects.drop("subject_id").join(subjects, on="identifier")
        assignments = shards.assign_shards(row_counts.group_by("subject_id").agg(pl.sum("row_count")))
        for batch in shards.iterate_batches(["code", "numeric_value"]):
            self._words.observe_results(batch, "code", pl.col("numeric_value"), pl.lit(""))
        for batch in shards.iterate_batches(["code", "text_value"]):
            self._words.observe_results(batch, "code", pl.lit(None), pl.col("text_value").cast(pl.String))
        self._resolve_batches(subjects.join(assignments, on="subject_id"), mapping)
        indexes = assignments["shard_index"].unique()
        secondary_tables = [
            self._read_secondary_events(shards, index, mapping)
            for index in assignments.filter(is_primary=False)["shard_index"].unique()
        ]
        for completed_count, index in enumerate(indexes, 1):
            rows = self._scan_batches().filter(shard_index=index).collect()
            self._merge_shard(shards, index, rows, mapping, secondary_tables)
            self._report_progress("Writing shards", completed_count, len(indexes))

    def list_mixed_codes(self) -> list[str]:
        """Cover the staged events and the stored ones, also those replaced. Call it after `write_shards`."""
        return self._words.list_mixed_codes()

    def measure_spans(self, shards: ShardSet) -> SubjectSpans:
        """Cover the stored and the staged events. Call it before `write_shards`."""
        spans = SubjectSpans()
        for batch in shards.iterate_batches(_COLUMNS[:3]):
            spans.observe_events(batch.cast({"time": TIME_TYPE, "code": pl.String}))
        for _, path in self._batches:
            batch = pl.read_parquet(path.read_bytes())
            time = pl.coalesce("time_0", "time_1").cast(TIME_TYPE)
            spans.observe_events(batch.select("subject_id", time=time, code="name"))
        return spans

    def _read_shard(
        self, shards: ShardSet, index: int, schema: pl.Schema, mapping: CodeMapping
    ) -> tuple[pl.DataFrame, pl.DataFrame]:
        """Return the stored events, and a copy with the types of `schema`, `local_time` and `is_birth`."""
        stored = shards.read_shard(index, pl.Schema({**schema, OFFSET_COLUMN: pl.Int32()}))
        comparable = convert_stored_rows(stored, schema)
        local_time = select_local_time(comparable, shards.get_zone(index), self._zones.utc_offset)
        return stored, _mark_births(comparable.with_columns(local_time=local_time), mapping)

    def _read_secondary_events(self, shards: ShardSet, index: int, mapping: CodeMapping) -> pl.DataFrame:
        """Return the births and the possibly repeated events of the subjects with another primary shard."""
        rows = self._scan_batches().filter(shard_index=index, is_primary=False).collect()
        _, events = self._read_shard(shards, index, rows.select(_COLUMNS).schema, mapping)
        key = ["subject_id", "code", "numeric_value"]
        events = events.select(_LOOKUP_COLUMNS)
        return pl.concat([events.filter("is_birth"), events.join(rows, key, "semi", nulls_equal=True)])

    def _merge_shard(
        self,
        shards: ShardSet,
        index: int,
        rows: pl.DataFrame,
        mapping: CodeMapping,
        secondary_tables: list[pl.DataFrame],
    ) -> None:
        zone, utc_offset = shards.get_zone(index), self._zones.utc_offset
        stored, comparable = self._read_shard(shards, index, rows.select(_COLUMNS).schema, mapping)
        known_events = pl.concat([comparable.select(_LOOKUP_COLUMNS), *secondary_tables])
        has_other_offset = pl.col("local_time") != localize_times(rows["time"], zone, utc_offset)
        if self._zones.is_stated:  # Without its offset, such a time would count as written in UTC.
            has_other_offset |= ~pl.col("is_date") & (pl.col("local_time") != pl.col("time"))
        offset = (pl.col("local_time") - pl.col("time")).dt.total_seconds().cast(pl.Int32)
        rows = rows.with_columns(pl.when(has_other_offset).then(offset).alias(OFFSET_COLUMN))
        rows = self._correct_births(_mark_births(rows, mapping), comparable)
        rows = self._skip_epoch_births(rows, known_events)
        rows = rows.with_columns(local_time=select_local_time(rows, zone, utc_offset))
        rows = complete_repeated_rows(rows, known_events, is_imported=self._is_imported)
        key = create_event_key(comparable, rows, mapping, self._options.dated_results)
        check_cut_corrections(rows, comparable, key, "numeric_value")
        corrections = shards.merge_rows(index, stored, comparable, rows, _COLUMNS, key, RESULT_KEY)
        self._history.check_corrections(corrections)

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
        self._valued_codes.update(batch.filter(number.is_not_null())["name"].unique())
        results = batch.remove(_MAY_BE_LITERS).select("name", pl.col("unit").fill_null(""), "line", number)
        results = results.drop_nulls()
        for code, unit, line_number, _ in results.unique(
            ["name", "unit"], keep="first", maintain_order=True
        ).iter_rows():
            self.unit_locations.setdefault((code, unit), f"{summary.path}, line {line_number}")
        for code, line_number in (
            batch.filter(_MAY_BE_LITERS).unique("name", keep="first")["name", "line"].rows()
        ):
            self._liter_locations.setdefault(code, f"{summary.path}, line {line_number}")
        may_be_real = is_birth("name") & ~is_placeholder_birth(
            pl.coalesce("time_0", "time_1").cast(TIME_TYPE)
        )
        placeholders = batch.filter(is_placeholder("time_0", "time_1"), ~may_be_real)
        dates = batch.filter("is_date", ~is_birth("name"))
        record_remark(summary, "no time, imported as static", batch.filter(is_missing("time")), "name")
        record_remark(summary, "no time of day, read as the end of that day", dates, "time")
        record_remark(summary, "placeholder date, which stands for an unknown time", placeholders, "time")

    def _resolve_batches(self, assignments: pl.DataFrame, mapping: CodeMapping) -> None:
        """Rewrite each batch with its final values, sorted by shard so that a shard reads few row groups."""
        is_text = pl.col("numeric_value").is_null() & ~is_missing("value")
        is_terminology_field = pl.col("name").is_in(list_terminology_fields(self.codes, mapping))
        code_text = pl.col("value").str.normalize("NFKC").str.replace(",", ".", literal=True)
        # The text is kept unless the number says all of it.
        has_text = pl.any_horizontal(
            "is_bound",
            "is_flagged",
            pl.col("value_unit").is_not_null(),
            pl.col("value").str.contains("/"),
            pl.coalesce("number_0", "number_1").is_null(),
            (is_terminology_field | (pl.col("value_column") == "text_value"))
            & pl.col("value").str.contains(UNPADDED_CODE_PATTERN),
            is_text,
        ) & ~is_missing("value")
        numbers = self._words.list_numbers()
        boolean = select_word_number(numbers, "name", pl.col("value"))
        # A schema may make `none` 0. A privacy budget undoes the 0 that other results give to `None`.
        may_be_zero = (
            pl.when(pl.col("value") == "None")
            .then(boolean.is_not_null())
            .otherwise(pl.col("name").is_in(list(numbers)))
        )
        has_text |= (pl.col("value").str.to_lowercase() == "none") & may_be_zero
        for batch_index, (parser, path) in enumerate(self._batches):
            number = pl.coalesce(parser.select_number(), boolean)
            batch = pl.read_parquet(path.read_bytes()).with_columns(numeric_value=number)
            self.word_codes.update(batch.filter(boolean.is_not_null())["name"].unique())
            self.all_word_codes.update(batch.filter(is_result_word(pl.col("value")))["name"].unique())
            if batch.select(is_terminology_field.any()).item():  # A spreadsheet may write 428.0 as 428,0.
                is_code = is_terminology_field & code_text.str.contains(UNPADDED_CODE_PATTERN)
                batch = batch.with_columns(value=pl.when(is_code).then(code_text).otherwise("value"))
            is_in_liters = _MAY_BE_LITERS & pl.col("name").is_in(self._liter_codes)
            batch = batch.with_columns(unit=pl.when(is_in_liters).then(pl.lit("L")).otherwise("unit"))
            description = "value is not a number, kept only as text_value"
            record_remark(parser.summary, description, batch.filter(is_text), "value")
            lacks_value = is_missing("value") & pl.col("name").is_in(list(self._valued_codes))
            description = "no value, counted as a measurement; omit the rows that were not measured"
            record_remark(parser.summary, description, batch.filter(lacks_value, number.is_null()), "name")
            batch = parser.add_times(batch, ~is_birth("name")).select(
                "identifier",
                "time",
                "local_time",
                "numeric_value",
                "unit",
                "text",
                "value_column",
                "has_century",
                "is_date",
                "line",
                "unterminated_value",
                batch_index=batch_index,
                path=pl.lit(format_path(parser.summary.path), pl.Categorical),
                is_outdated=pl.col("name").is_in(self._outdated_codes[parser]),
                code="name",
                text_value=pl.when(has_text).then("value"),
            )
            batch = batch.join(assignments, on="identifier", maintain_order="left").drop("identifier")
            _write_batch(path, batch.sort("shard_index", maintain_order=True))

    def _skip_epoch_births(self, rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
        """A birth on 1970-01-01 may be real, but beside another stored one it is a placeholder."""
        subject_ids = stored.filter("is_birth", ~is_placeholder("time"))["subject_id"].implode()
        is_skipped = (
            pl.col("is_birth") & pl.col("subject_id").is_in(subject_ids) & is_placeholder("local_time")
        )
        is_skipped &= ~is_placeholder_birth(pl.col("time"))
        for (batch_index,), group in rows.filter(is_skipped).group_by("batch_index"):
            description = "skipped: placeholder date beside a stored birth"
            record_remark(self._batches[batch_index][0].summary, description, group, "code")
        return rows.remove(is_skipped)

    def _correct_births(self, rows: pl.DataFrame, stored: pl.DataFrame) -> pl.DataFrame:
        """Report births in the future or after most other events, and move those with a two-digit year."""
        births = rows.with_row_index().filter("is_birth")
        if not births.height:
            return rows
        tables = [table.filter(is_birth=False).select(_COLUMNS[:3]) for table in (rows, stored)]
        events = pl.concat(tables, how="vertical_relaxed").filter(~is_placeholder("time"))
        medians = events.group_by("subject_id").agg(median=pl.median("time"))
        is_late = pl.col("time") > pl.col("median") + timedelta(days=1)
        births = births.join(medians, "subject_id", "left").filter(
            is_late | (pl.col("time") > datetime.now())
        )
        for (batch_index, has_century), group in births.group_by("batch_index", "has_century"):
            description = "birth is in the future or follows the subject's other events"
            description += "" if has_century else ", read as a century earlier"
            examples = group.with_columns(pl.col("time").dt.date().cast(pl.String))
            record_remark(self._batches[batch_index][0].summary, description, examples, "time")
        is_moved = pl.int_range(pl.len()).is_in(births.filter(has_century=False)["index"].implode())
        return rows.with_columns(
            pl.when(is_moved).then(pl.col("time").dt.offset_by("-100y")).otherwise("time")
        )


def _mark_births(events: pl.DataFrame, mapping: CodeMapping) -> pl.DataFrame:
    """Add `is_birth`, which also covers the local codes that `mapping` renames to a birth."""
    birth_codes = list_birth_codes(events["code"].drop_nulls().unique(), mapping)
    return events.with_columns(is_birth=pl.col("code").is_in(birth_codes).fill_null(False))


def _write_batch(path: Path, batch: pl.DataFrame) -> None:
    """Polars would report a full disk as an error of its own, without the path."""
    content = io.BytesIO()
    batch.write_parquet(content, compression="lz4", row_group_size=_ROW_GROUP_SIZE)
    with translate_write_errors(path):
        path.write_bytes(content.getbuffer())
