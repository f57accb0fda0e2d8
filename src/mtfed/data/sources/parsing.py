"""Turning the text cells of a CSV file into typed columns, one batch at a time.

Each distinct text of a batch is parsed once. Times and numbers keep a reading for each convention
until the end of the file has shown which one applies.
"""

import itertools
from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from typing import Any

import polars as pl

from mtfed.data.importing.records import FileSummary, ImportOptions, RowDiagnostic
from mtfed.data.importing.zones import ZoneTracker
from mtfed.data.meds.identifiers import map_identifier
from mtfed.data.meds.reader import TIME_TYPE
from mtfed.data.rules.dates import END_OF_DAY
from mtfed.data.rules.placeholders import EPOCH_YEARS, is_maximum_date
from mtfed.data.rules.result_words import BOOLEAN_WORDS
from mtfed.data.scaling import SENTINELS
from mtfed.data.sources.csv.date_order import DateOrderResolver
from mtfed.data.sources.csv.decimal_marks import DecimalMarkResolver
from mtfed.data.sources.csv.numbers import PAIR_PATTERN, parse_number, split_result
from mtfed.data.sources.csv.table import MISSING_MARKERS, CsvTable
from mtfed.data.sources.csv.times import parse_offset, parse_time
from mtfed.data.sources.layouts import RowSource
from mtfed.data.sources.other_columns import OtherColumnCheck
from mtfed.data.sources.truncation import check_last_cell, mark_unterminated_value
from mtfed.protocol.errors import DataError

BATCH_ROW_COUNT = 200_000

_EPOCH = datetime(1970, 1, 1)
_UTC_EPOCH = _EPOCH.replace(tzinfo=UTC)
_FIRST_STANDARD_YEAR = 1972
_MICROSECOND = timedelta(microseconds=1)
_EVENT_COLUMNS = {"identifier": "subject_id", "time": "time", "name": "code", "value": "numeric_value"}
_LABEL_COLUMNS = {"identifier": "subject_id", "time": "prediction_time", "name": "task", "value": "label"}
_FIELDS = ("identifier", "time", "name", "value", "text", "unit", "value_column")
_TIME_SCHEMA = {
    **dict.fromkeys(["time_0", "time_1", "offset"], pl.Int64),
    **dict.fromkeys(["is_date", "has_century"], pl.Boolean),
}
_VALUE_SCHEMA = {
    **dict.fromkeys(["number_0", "number_1"], pl.Float64),
    **dict.fromkeys(["is_bound", "is_flagged"], pl.Boolean),
    "value_unit": pl.String,
}


def is_placeholder(*time_columns: str) -> pl.Expr:
    """Select the rows whose first non-null time is a date that software writes for an unknown time."""
    day = pl.coalesce(time_columns).cast(TIME_TYPE).dt.date()
    is_epoch = day.is_in([date(year, 1, 1) for year in EPOCH_YEARS])
    return (day <= date(1904, 1, 1)) | is_epoch | is_maximum_date(day)


def format_path(path: Path) -> str:
    """Escape the bytes of a name that is not UTF-8, which a Polars string cannot hold."""
    return str(path).encode(errors="backslashreplace").decode()


def is_missing(field: str) -> pl.Expr:
    return pl.col(field).str.to_lowercase().is_in(list(MISSING_MARKERS))


def record_remark(summary: FileSummary, description: str, rows: pl.DataFrame, example_field: str) -> None:
    if rows.height:
        first_line, example = rows.select("line", example_field).row(rows["line"].arg_min())
        diagnostic = summary.diagnostics.setdefault(description, RowDiagnostic(0, first_line, example))
        diagnostic.row_count += rows.height
        if first_line < diagnostic.first_line:
            diagnostic.first_line, diagnostic.example = first_line, example


class FileParser:
    def __init__(
        self, table: CsvTable, options: ImportOptions, zones: ZoneTracker, *, has_labels: bool
    ) -> None:
        self._table, self._options, self._zones, self._has_labels = table, options, zones, has_labels
        self._column_names = _LABEL_COLUMNS if has_labels else _EVENT_COLUMNS
        self._zone_kinds: set[bool] = set()
        self._dates = DateOrderResolver(table.path, options.date_order)
        self._numbers = DecimalMarkResolver(table, options.number_format, "pass --number-format")
        self._other_columns = OtherColumnCheck(table.path)
        self.summary = FileSummary(table.path)
        self._latest_times_us = [0, 0]
        """For each date order."""

    @property
    def latest_time_us(self) -> int:
        """It is valid after the last batch."""
        return self._latest_times_us[self._dates.resolve_index()]

    def iterate_batches(self, source: RowSource) -> Iterator[pl.DataFrame]:
        """Yield batches that have the same columns for every layout of a file."""
        last_line_number, last_batches = 0, list[pl.DataFrame]()
        while True:
            lines: list[int] = []
            cells: list[str] = []
            for line_number, row in itertools.islice(source.rows, BATCH_ROW_COUNT):
                lines.append(line_number)
                cells += row
            self.summary.empty_row_count = self._table.empty_row_count
            if not lines:
                self._table.check_complete_row(last_line_number)
                self._other_columns.check_letters()
                if not self._options.time_unit:
                    self._other_columns.check_dates()
                if last_batches:
                    check_last_cell(pl.concat(last_batches), self._table)
                return
            columns = {name: cells[index :: len(source.fields)] for index, name in enumerate(source.fields)}
            defaults = {name: pl.lit("") for name in _FIELDS if name not in columns}
            batch = self._parse_batch(pl.DataFrame({"line": lines, **columns}).with_columns(**defaults))
            last_line_number = batch.select(pl.max("line")).item() or last_line_number
            batch = batch.select("line", *_FIELDS, "subject_id", *_TIME_SCHEMA, *_VALUE_SCHEMA)
            last_batches = [*last_batches[-1:], batch]
            yield mark_unterminated_value(batch, self._table)

    def add_times(self, batch: pl.DataFrame, is_end_of_day: pl.Expr) -> pl.DataFrame:
        """Set each row's `time` and `local_time`. Call it after the last batch of the last file.

        A date without a time of day gives the start of that day, or its end where `is_end_of_day` holds.
        """
        index, is_end = self._dates.resolve_index(), pl.col("is_date") & is_end_of_day
        time_of_day = pl.when(is_end).then(END_OF_DAY // _MICROSECOND).otherwise(0)
        time = (_select_time(index) + time_of_day).cast(TIME_TYPE)
        default_offset = self._zones.select_offset(time, is_end)
        return batch.with_columns(
            time=time
            - pl.duration(seconds=pl.when(pl.col("offset").is_null()).then(default_offset).otherwise(0)),
            local_time=time + pl.duration(seconds=pl.col("offset").fill_null(0)),
        )

    def select_number(self) -> pl.Expr:
        """Return each row's number. Call it after the last batch."""
        index = self._numbers.resolve_index()
        other_reading = pl.col(f"number_{1 - index}")
        if self._options.number_format:  # A code that has only cells with the other mark holds lists.
            other_reading = pl.when(pl.col("name").is_in(self._numbers.list_codes(index))).then(other_reading)
        return pl.coalesce(f"number_{index}", other_reading).cast(pl.Float32)

    def skip_rows(self, batch: pl.DataFrame, condition: pl.Expr, reason: str, field: str) -> pl.DataFrame:
        record_remark(self.summary, f"skipped: {reason}", batch.filter(condition), field)
        return batch.filter(~condition)

    def _parse_batch(self, batch: pl.DataFrame) -> pl.DataFrame:
        # Fixed-width exports pad with NUL, and concatenated files have a byte-order mark inside.
        batch = batch.with_columns(pl.col(pl.String).str.strip_chars("\0 \ufeff\u200b"))
        if "date" in batch:  # Where `time` has no date of its own, the column `date` completes it.
            has_date = pl.col("time").str.contains(r"\d{4}[-/.年]|[-/.\s[:alpha:]]\d{4}\b|^\d{8}|[-/]\w+[-/]")
            clock = pl.when(~is_missing("time")).then("time")
            joined = pl.concat_str("date", clock, separator=" ", ignore_nulls=True)
            batch = batch.with_columns(pl.when(has_date | is_missing("date")).then("time").otherwise(joined))
        if has_texts := (batch["text"] != "").any():
            first_number = pl.col("text").str.extract(f"(?i)^{PAIR_PATTERN}$", 1).cast(pl.Float64)
            bound = pl.col("text").str.extract(r"^[<>≤≥]=?\s*(-?[\d.]+)$").cast(pl.Float64, strict=False)
            # Without its text, a bound such as >999 would be a sentinel.
            text_number = pl.coalesce(
                first_number, pl.when(bound.is_in(list(map(float, SENTINELS)))).then(bound)
            )
            needs_text = (text_number == pl.col("value").cast(pl.Float64, strict=False)).fill_null(False)
            has_text = (is_missing("value") & (pl.col("text") != "")) | needs_text
            batch = batch.with_columns(
                value=pl.when(has_text).then("text").otherwise("value"),
                value_column=pl.when(has_text).then(pl.lit("text_value")).otherwise("value_column"),
            )
        conditions = {
            "identifier": is_missing("identifier"),
            "name": pl.col("name").is_in(["", "NULL", "\\N"]),
        } | {field: is_missing(field) for field in ("time", "value") if self._has_labels}
        for field, condition in conditions.items():
            batch = self.skip_rows(batch, condition, f"no {self._column_names[field]}", "identifier")
        batch = self._parse_column(
            batch, "identifier", lambda _, text: (map_identifier(text),), {"subject_id": pl.Int64}
        )
        batch = self._parse_column(batch, "time", self._parse_time, _TIME_SCHEMA)
        self._other_columns.observe_batch(batch)
        times = batch.remove(is_placeholder("time_0", "time_1"))
        for index, latest_time in enumerate(self._latest_times_us):
            self._latest_times_us[index] = max(
                latest_time, times.select(_select_time(index).max()).item() or 0
            )
        parse_value = _parse_label if self._has_labels else _parse_result
        batch = self._parse_column(batch, "value", lambda _, text: parse_value(text), _VALUE_SCHEMA)
        if has_texts:  # A text such as 0389 is a code.
            is_code = (pl.col("value") == pl.col("text")) & pl.col("text").str.contains(r"^0\d")
            batch = batch.with_columns(pl.when(~is_code).then(pl.col("number_0", "number_1")))
        self._observe_values(batch)
        record_remark(self.summary, "value read as its bound", batch.filter("is_bound"), "value")
        record_remark(self.summary, "value read without its flag", batch.filter("is_flagged"), "value")
        return batch

    def _observe_values(self, batch: pl.DataFrame) -> None:
        first, second, value = map(pl.col, ("number_0", "number_1", "value"))
        marks = (value.str.contains(mark, literal=True).alias(mark) for mark in ".,")
        kind = pl.struct("name", first.is_null(), second.is_null(), *marks)
        cells = batch.filter(first.ne_missing(second)).filter(kind.is_first_distinct())
        for line_number, text, code, *readings in cells.select("line", value, "name", first, second).rows():
            self._numbers.observe_cell(line_number, text, (readings[0], readings[1]), code)

    def _parse_column(
        self,
        batch: pl.DataFrame,
        field: str,
        parse_cell: Callable[[int, str], tuple[object, ...]],
        schema: dict[str, Any],
    ) -> pl.DataFrame:
        distinct = batch.select("line", field).unique(field, keep="first", maintain_order=True)
        results = []
        for line_number, text in distinct.iter_rows():
            try:
                results.append(parse_cell(line_number, text))
            except ValueError as error:
                location = f"{self._table.path}, line {line_number}"
                raise DataError(f"{location}: {self._column_names[field]} {text[:100]!r} {error}") from error
        parsed = pl.DataFrame(results, schema, orient="row").with_columns(distinct[field])
        return batch.join(parsed, on=field, how="left", maintain_order="left")

    def _parse_time(self, line_number: int, text: str) -> tuple[object, ...]:
        if text.lower() in MISSING_MARKERS:
            return None, None, None, False, True
        if self._options.time_unit:
            cell = parse_offset(text, self._options.time_unit)
        else:
            cell = parse_time(text, has_date_order=self._options.date_order is not None)
        first, second = cell.readings
        time = first or second
        offset = time.utcoffset() if time else None
        has_zone = offset is not None
        if has_zone not in self._zone_kinds and (has_zone or cell.has_time_of_day):
            self._zone_kinds.add(has_zone)
            column = f"column {self._column_names['time']} of {self._table.path}"
            self._zones.observe_zone(f"{column} (line {line_number}: {text!r})", has_zone=has_zone)
        seconds = None if offset is None else int(offset.total_seconds())
        # Before standard time, a zone's offset was the local mean time, as on a placeholder date.
        for reading in filter(None, cell.readings if seconds is not None else ()):
            if _FIRST_STANDARD_YEAR <= reading.year < 9999:
                self._zones.observe_offset(reading.date(), seconds or 0, is_label=self._has_labels)
        if first == second:
            second = None
        else:
            self._dates.observe_cell(line_number, text, cell.readings)
        flags = seconds, not cell.has_time_of_day, cell.has_century
        return _count_microseconds(first), _count_microseconds(second), *flags


def _select_time(date_order_index: int) -> pl.Expr:
    return pl.coalesce(f"time_{date_order_index}", f"time_{1 - date_order_index}")


def _parse_result(text: str) -> tuple[object, ...]:
    cell = split_result(text)
    if (readings := parse_number(cell.number)) == (None, None):
        return None, None, False, False, None
    return *readings, cell.is_bound, cell.is_flagged, cell.unit


def _parse_label(text: str) -> tuple[object, ...]:
    if (value := BOOLEAN_WORDS.get(text.casefold())) is not None:
        return value, value, False, False, None
    result = _parse_result(text)
    if result[:2] == (None, None) or result[-1] or "/" in text:
        raise ValueError("is not a number, true, false, yes or no")
    return result


def _count_microseconds(time: datetime | None) -> int | None:
    return None if time is None else (time - (_UTC_EPOCH if time.tzinfo else _EPOCH)) // _MICROSECOND
