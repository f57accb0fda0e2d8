"""CSV and Parquet tables of events, as an `EventSource`. Memory holds one frame of a file."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import polars as pl

from mtfed.data.importing.records import FileSummary
from mtfed.data.sources.event_layouts import EventLayout
from mtfed.data.sources.event_parser import HAS_NUMBER, EventParser
from mtfed.data.sources.files import SourceContext, SourceFile, format_path
from mtfed.data.sources.result_cells import FLAG_OR_LITERS, list_liter_codes, select_result_facts, select_unit
from mtfed.data.sources.roles import ColumnRoles
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, RECORD_COLUMNS, REPORT_CODE, StandardTable
from mtfed.data.sources.tables import SourceTable, open_source_table
from mtfed.data.sources.time_columns import select_instant, select_local_time
from mtfed.protocol.errors import DataError

UNIT_SCHEMA = pl.Schema({"code": pl.String, "unit": pl.String})

_RECORD_COLUMNS = f"^(?:{'|'.join(RECORD_COLUMNS)})$"
_STAGED_COLUMNS = (
    *("line", "identifier", "subject_id", "name", "value", "text", "unit", "status", "modifier", "result_id"),
    *("number_0", "number_1", "is_plain", r"^(?:time|known\d+)_(?:0|1|offset|kind)$", "time_has_century"),
    *("has_end_time", "has_retraction_column", _RECORD_COLUMNS),
)


class EventFiles:
    def __init__(self, context: SourceContext) -> None:
        self._context, options = context, context.options
        self._roles = ColumnRoles("events", options.renames, context.rules.columns, options.is_static)
        self.files: list[SourceFile] = []
        self.codes = pl.Series("code", dtype=pl.String)
        self.units = UNIT_SCHEMA.to_frame().with_columns(location=pl.lit(""))
        """The `location` at which each `code` first has a number in each `unit`. An empty unit is none."""
        self._liter_codes: list[str] = []

    def read_file(self, path: Path) -> FileSummary:
        """Parse and stage the file, or raise `DataError`."""
        options = self._context.options
        required_columns = ["subject_id", "time"] + ([] if options.is_wide else ["code"])
        with open_source_table(path, required_columns, self._roles, options) as table:
            summary = self.read_table(table)
        if not summary.imported_row_count and (summary.diagnostics or not options.is_append):
            raise DataError(f"{path} has no row with a subject_id and a code")
        return summary

    def read_table(self, table: SourceTable) -> FileSummary:
        layout = EventLayout(table)
        self.files.append(file := SourceFile(self._context, table, layout.value_indexes))
        parser = EventParser(self._context, table, layout, file)
        for cells in table.iterate_frames(layout.used_indexes, layout.other_indexes):
            frame = parser.parse_frame(cells)
            events = frame.remove(pl.col("name").is_in([REPORT_CODE, EMPTY_RECORD_CODE]))
            self._observe_codes(file, events)
            file.stage_frame(frame.select(_STAGED_COLUMNS))
            file.summary.imported_row_count -= frame.height - events.height
        if isinstance(table, StandardTable):
            file.summary.diagnostics |= table.report.summary.diagnostics
        file.finish_reading()
        parser.raise_questions()
        file.summary.unused_columns = [table.header[index] for index in layout.other_indexes]
        return file.summary

    def resolve_liters(self, stored_units: Iterable[tuple[str, str]]) -> None:
        """Read `1.5 L` as liters if the code has other volumes. `stored_units` are pairs of code and unit."""
        if (candidates := self.units.filter(unit=FLAG_OR_LITERS)["code"]).len():
            pairs = [*stored_units, *self.units.select("code", "unit").rows()]
            self._liter_codes = list_liter_codes(candidates, pairs)
            unit = select_unit("code", self._liter_codes, otherwise=FLAG_OR_LITERS)
            self.units = self.units.with_columns(unit=unit)

    def iterate_events(self) -> Iterator[pl.DataFrame]:
        """A frame also has some `SOURCE_FACTS`, and `has_century`, which is false for a two-digit year."""
        for file in self.files:
            order_index, number = file.times.dates.resolve_index(), file.values.select_number()
            for frame in file.iterate_frames():
                yield frame.select(
                    "subject_id",
                    "status",
                    "modifier",
                    "result_id",
                    "has_end_time",
                    "has_retraction_column",
                    _RECORD_COLUMNS,
                    *_select_known_time(frame, order_index),
                    code="name",
                    local_time=select_local_time("time", order_index),
                    time_kind="time_kind",
                    utc_offset_seconds="time_offset",
                    **select_result_facts(number, self._liter_codes),
                    source_index=file.index,
                    source_line="line",
                    has_century="time_has_century",
                )

    def _observe_codes(self, file: SourceFile, frame: pl.DataFrame) -> None:
        self.codes = pl.concat([self.codes, frame["name"].unique().alias("code")]).unique()
        results = frame.filter(HAS_NUMBER, ~pl.col("is_excluded")).select(
            "line", pl.col("unit").fill_null(""), code="name"
        )
        added = results.unique(UNIT_SCHEMA.names(), keep="first", maintain_order=True).join(
            self.units, UNIT_SCHEMA.names(), "anti", maintain_order="left"
        )
        location = pl.concat_str(pl.lit(f"{format_path(file.path)}, line "), "line")
        self.units = pl.concat([self.units, added.select(*UNIT_SCHEMA, location=location)], rechunk=True)


def _select_known_time(frame: pl.DataFrame, order_index: int) -> list[pl.Expr]:
    """Return the facts of the staged time column that ends last."""
    prefixes = [
        name.removesuffix("_kind")
        for name in frame.columns
        if name.startswith("known") and name.endswith("_kind")
    ]
    if not prefixes:
        return []
    ends = {prefix: select_instant(prefix, order_index, is_end=True) for prefix in prefixes}
    latest = pl.max_horizontal(ends.values())
    facts = {
        "known_time": [select_local_time(prefix, order_index) for prefix in prefixes],
        "known_time_kind": [pl.col(f"{prefix}_kind") for prefix in prefixes],
        "known_utc_offset_seconds": [pl.col(f"{prefix}_offset") for prefix in prefixes],
    }
    return [
        pl.coalesce(
            pl.when(end == latest).then(value) for end, value in zip(ends.values(), values, strict=True)
        ).alias(name)
        for name, values in facts.items()
    ]
