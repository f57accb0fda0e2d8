"""Parsing a table's identifiers and values. Each distinct text of a frame is parsed once.

A number keeps a reading for each decimal mark until the end of the table has shown which one applies.
"""

from collections.abc import Callable
from pathlib import Path

import polars as pl

from mtfed.data.importing.records import FileSummary, RowDiagnostic
from mtfed.data.meds.identifiers import map_identifier
from mtfed.data.sources.csv.decimal_marks import DecimalMarkResolver
from mtfed.data.sources.csv.numbers import parse_number, split_result
from mtfed.data.sources.csv.table import MISSING_MARKERS
from mtfed.protocol.errors import DataError

CellParser = Callable[[str], tuple[object, ...]]

_VALUE_SCHEMA = pl.Schema(
    {
        "number_0": pl.Float64,
        "number_1": pl.Float64,
        "is_bound": pl.Boolean,
        "is_flagged": pl.Boolean,
        "value_unit": pl.String,
    }
)


def is_missing(cell: pl.Expr) -> pl.Expr:
    return cell.str.to_lowercase().is_in(list(MISSING_MARKERS))


def drop_missing(cell: pl.Expr) -> pl.Expr:
    return pl.when(~is_missing(cell)).then(cell)


def record_remark(summary: FileSummary, description: str, rows: pl.DataFrame, example_field: str) -> None:
    if rows.height:
        first_line, example = rows.select("line", example_field).row(rows["line"].arg_min())
        diagnostic = summary.diagnostics.setdefault(description, RowDiagnostic(0, first_line, example))
        diagnostic.row_count += rows.height
        if first_line < diagnostic.first_line:
            diagnostic.first_line, diagnostic.example = first_line, example


def skip_rows(
    summary: FileSummary, frame: pl.DataFrame, condition: pl.Expr, reason: str, example_field: str
) -> pl.DataFrame:
    skipped = frame.filter(condition)
    record_remark(summary, f"skipped: {reason}", skipped, example_field)
    return frame.remove(condition) if skipped.height else frame


def parse_result(text: str) -> tuple[object, ...]:
    """Return a row of `_VALUE_SCHEMA`."""
    cell = split_result(text)
    if (readings := parse_number(cell.number)) == (None, None):
        return None, None, False, False, None
    return *readings, cell.is_bound, cell.is_flagged, cell.unit


def parse_identifiers(path: Path, frame: pl.DataFrame) -> pl.DataFrame:
    """Add the `subject_id` of each `identifier`."""
    schema = pl.Schema({"subject_id": pl.Int64})
    return _parse_column(
        path, frame, "identifier", "subject_id", lambda text: (map_identifier(text),), schema
    )


def _parse_column(
    path: Path, frame: pl.DataFrame, field: str, name: str, parse_cell: CellParser, schema: pl.Schema
) -> pl.DataFrame:
    distinct = frame.select("line", field).unique(field, keep="first", maintain_order=True)
    results = []
    for line_number, text in distinct.iter_rows():
        try:
            results.append(parse_cell(text))
        except ValueError as error:
            raise DataError(f"{path}, line {line_number}: {name} {text[:100]!r} {error}") from error
    parsed = pl.DataFrame(results, schema, orient="row").with_columns(distinct[field])
    return frame.join(parsed, on=field, how="left", maintain_order="left")


class ValueParser:
    """Parses the column `value`. The column `name` has its code or task."""

    def __init__(self, path: Path, separator: str, number_format: str | None, advice: str) -> None:
        self._path, self._number_format = path, number_format
        self._kinds = pl.Series("kind", dtype=pl.UInt64)
        """A hash of each code and form of a number that the resolver has seen."""
        self._marks = DecimalMarkResolver(path, separator, number_format, advice)

    def parse_values(self, frame: pl.DataFrame, name: str, parse_cell: CellParser) -> pl.DataFrame:
        """Add the columns of `_VALUE_SCHEMA`."""
        return _parse_column(self._path, frame, "value", name, parse_cell, _VALUE_SCHEMA)

    def observe_values(self, summary: FileSummary, frame: pl.DataFrame) -> None:
        first, second, value = map(pl.col, ("number_0", "number_1", "value"))
        marks = (value.str.contains(mark, literal=True).alias(mark) for mark in ".,")
        kind = pl.struct("name", first.is_null(), second.is_null(), *marks).hash().alias("kind")
        cells = frame.filter(first.ne_missing(second)).select("line", value, "name", first, second, kind)
        cells = cells.filter(pl.col("kind").is_first_distinct(), ~pl.col("kind").is_in(self._kinds.implode()))
        self._kinds = pl.concat([self._kinds, cells["kind"]], rechunk=True)
        for line_number, text, code, *readings in cells.rows():
            self._marks.observe_cell(line_number, text, (readings[0], readings[1]), code)
        record_remark(summary, "value read as its bound", frame.filter("is_bound"), "value")
        record_remark(summary, "value read without its flag", frame.filter("is_flagged"), "value")

    def select_number(self, is_read: Callable[[str], bool] = lambda _: True) -> pl.Expr:
        """Return each row's number, after the last frame. It may be ambiguous unless its code `is_read`."""
        self._marks.retain_ambiguous_cells(is_read)
        index = self._marks.resolve_index()
        other_reading = pl.col(f"number_{1 - index}")
        if self._number_format:  # A code that has only cells with the other mark holds lists.
            other_reading = pl.when(pl.col("name").is_in(self._marks.list_codes(index))).then(other_reading)
        return pl.coalesce(f"number_{index}", other_reading).cast(pl.Float32)
