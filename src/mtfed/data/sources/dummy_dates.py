"""Refusing times that all have one date, which the column `date` lacks. Programs add one to a clock."""

import contextlib
from datetime import date

import polars as pl

from mtfed.data.sources.csv.times import parse_time
from mtfed.data.sources.event_layouts import select_cell
from mtfed.data.sources.tables import SourceTable
from mtfed.data.sources.time_columns import has_date
from mtfed.protocol.errors import DataError


class DummyDateCheck:
    def __init__(self, table: SourceTable, *, is_enabled: bool) -> None:
        self._path, self._date_index = table.path, table.find_column("date") if is_enabled else None
        self._clock = select_cell(table.find_column("time"))
        self._time_dates: set[tuple[date | None, ...]] = set()
        """Both readings of the first dates in the column `time`."""
        self._date_lines: dict[str, int] = {}
        """The first line of each cell in the column `date`."""
        self._has_offset = False

    def observe_rows(self, frame: pl.DataFrame) -> None:
        """`frame` has the table's cells, and the parsed column `time`."""
        if self._date_index is None or len(self._time_dates) > 1:
            return
        timed = frame.filter(pl.coalesce("time_0", "time_1").is_not_null())
        self._has_offset |= bool(timed["time_offset"].count())
        self._time_dates.update(timed.select(pl.col("time_0", "time_1").dt.date()).unique().head(2).rows())
        lines = timed.group_by(select_cell(self._date_index)).agg(pl.min("line"))
        self._date_lines = dict(lines.rows()) | self._date_lines
        if timed.remove(has_date(self._clock)).height:
            self._date_index = None

    def check_dates(self) -> None:
        if self._date_index is None or len(self._time_dates) != 1:
            return
        (time_dates,), cells = self._time_dates, []
        shifts = (-1, 0, 1) if self._has_offset else (0,)  # A local date may differ from that in UTC.
        ordinals = {day.toordinal() + shift for day in time_dates if day for shift in shifts}
        for text, line_number in self._date_lines.items():
            with contextlib.suppress(ValueError):
                readings = parse_time(text, has_date_order=True).readings
                if any(reading and reading.toordinal() in ordinals for reading in readings):
                    return
                cells.append((line_number, text))
        if cells:
            line_number, text = min(cells)
            raise DataError(
                f"{self._path}, line {line_number} has {text!r} in column date, but all cells of column time "
                "have one other date. If that is a dummy date, export only the time of day; otherwise pass "
                "--rename date="
            )
