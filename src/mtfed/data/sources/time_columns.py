"""Parsing a table's time columns. Each keeps two readings until the table has shown its date order."""

import re
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import polars as pl

from mtfed.data.importing.records import ImportOptions
from mtfed.data.rules.calendar import is_placeholder_date
from mtfed.data.sources.cells import is_missing
from mtfed.data.sources.csv.date_order import DateOrderResolver
from mtfed.data.sources.csv.table import MISSING_MARKERS, normalize_column_name
from mtfed.data.sources.csv.times import TimeCell, parse_offset, parse_time
from mtfed.data.store.facts import (
    DATE,
    INSTANT,
    NO_TIME,
    OFFSET,
    TIME_TYPE,
    select_period_end,
    subtract_offset,
)
from mtfed.protocol.errors import DataError

_ISO_TIME = (
    r"^(?<date>[1-9]\d{3}-\d\d-\d\d)[T ](?<clock>\d\d:\d\d)(?<seconds>:[0-5]\d(?:\.\d{1,6})?)?"
    r"(?<zone>Z|[-+][01]\d:[0-5]\d)?$"
)
_DATE_PATTERN = r"\d{4}[-/.年]|[-/.\s[:alpha:]]\d{4}\b|^\d{8}|[-/]\w+[-/]|^\d\d?\.\d\d?\.\d\d\s"
_CLOCK_PATTERN = r"(?i)^\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m)?$"
_DATE_NAME = re.compile(r".*(?:date|日期)")
_SCHEMA = pl.Schema(
    {"0": TIME_TYPE, "1": TIME_TYPE, "offset": pl.Int32(), "kind": pl.String(), "has_century": pl.Boolean()}
)


class OffsetCheck:
    """Refuses a mixture of times of day with and without a UTC offset, which cannot be ordered."""

    def __init__(self) -> None:
        self.descriptions: dict[bool, str] = {}
        """By whether they have an offset, the first such times."""
        self.first_seconds: int | None = None
        """The first offset of an event other than 0, which is how programs write times in any zone."""
        self.advice = "give both a time zone, or neither"

    def observe_times(self, description: str, *, has_offset: bool) -> None:
        self.descriptions.setdefault(has_offset, description)
        if len(self.descriptions) > 1:
            raise DataError(
                f"{self.descriptions[True]} has a time zone, but {self.descriptions[False]} has none; "
                f"{self.advice}"
            )


def has_date(text: pl.Expr) -> pl.Expr:
    return text.str.contains(_DATE_PATTERN)


def is_clock_time(text: pl.Expr) -> pl.Expr:
    return text.str.contains(_CLOCK_PATTERN)


def is_date_name(name: str) -> bool:
    return bool(_DATE_NAME.fullmatch(normalize_column_name(name)))


def join_date(date: pl.Expr, time: pl.Expr) -> pl.Expr:
    """Complete a cell of `time` that has no date. A database writes the cell of `date` with 00:00."""
    day = date.str.replace(r"[T ]00:00(?::00(?:\.0+)?)?$", "")
    joined = pl.concat_str(day, pl.when(~is_missing(time)).then(time), separator=" ", ignore_nulls=True)
    return pl.when(has_date(time) | is_missing(date)).then(time).otherwise(joined)


def select_local_time(prefix: str, order_index: int) -> pl.Expr:
    return pl.coalesce(f"{prefix}_{order_index}", f"{prefix}_{1 - order_index}")


def select_instant(prefix: str, order_index: int, *, is_end: bool) -> pl.Expr:
    """Return the start or the end of the period of the parsed column `prefix`."""
    time = select_local_time(prefix, order_index)
    time = select_period_end(time, pl.col(f"{prefix}_kind")) if is_end else time
    return subtract_offset(time, pl.col(f"{prefix}_offset"))


class TimeParser:
    def __init__(self, path: Path, options: ImportOptions, offsets: OffsetCheck) -> None:
        self._path, self._options, self._offsets = path, options, offsets
        self.dates = DateOrderResolver(path, options.date_order)
        self.has_offsets: bool | None = None

    def parse_column(
        self, frame: pl.DataFrame, prefix: str, *, name: str | None, advice: str = ""
    ) -> pl.DataFrame:
        """Add the columns of `_SCHEMA` for the text column `prefix`, as `{prefix}_0` and so on.

        `name` is the column's name in an error. Without it, a cell that is no time is missing.
        """
        cells = frame.select("line", text=prefix).unique("text", keep="first", maintain_order=True)
        parsed = cells.clear() if self._options.time_unit else _parse_iso_times(cells)
        others = cells.join(parsed, "text", "anti", maintain_order="left")
        rows = [self.parse_cell(line, text, name, advice) for line, text in others.iter_rows()]
        others = others.hstack(pl.DataFrame(rows, _SCHEMA, orient="row"))
        parsed = pl.concat([parsed, others], how="diagonal")
        if name:
            self._observe_offsets(parsed, name)
        parsed = parsed.select(
            pl.col("text").alias(prefix), pl.col(_SCHEMA.names()).name.prefix(f"{prefix}_")
        )
        return frame.join(parsed, prefix, "left", maintain_order="left")

    def parse_later_column(
        self, frame: pl.DataFrame, prefix: str, cell: pl.Expr, *, name: str, advice: str
    ) -> pl.DataFrame:
        """Parse `cell` as `prefix`. A time of day without a date is the next from the row's `time`."""
        is_clock = is_clock_time(cell)
        frame = frame.with_columns(pl.when(is_clock).then(pl.lit("")).otherwise(cell).alias(prefix))
        frame = self.parse_column(frame, prefix, name=name, advice=advice)
        if not frame.select(is_clock.any()).item():
            return frame
        frame = frame.with_columns(clock=pl.when(is_clock).then("2000-01-01 " + cell).otherwise(pl.lit("")))
        frame = self.parse_column(frame, "clock", name=None)
        times = {}
        for index in (0, 1):
            start_time = pl.col(f"time_{index}")
            time = start_time.dt.truncate("1d") + (pl.col("clock_0") - datetime(2000, 1, 1))
            times[str(index)] = pl.when(time < start_time).then(time + timedelta(days=1)).otherwise(time)
        facts = times | {"offset": pl.col("time_offset"), "kind": pl.lit(INSTANT)}
        return frame.with_columns(
            pl.when(is_clock).then(fact).otherwise(f"{prefix}_{key}").alias(f"{prefix}_{key}")
            for key, fact in facts.items()
        ).drop("^clock.*$")

    def _observe_offsets(self, parsed: pl.DataFrame, name: str) -> None:
        has_offset = pl.col("offset").is_not_null()
        if name == "time" and self._offsets.first_seconds is None:
            recent = parsed.filter(pl.col("offset") != 0, ~is_placeholder_date(pl.col("0")))
            self._offsets.first_seconds = next(iter(recent["offset"]), None)
        times = parsed.filter(has_offset | pl.col("kind").is_in([INSTANT, OFFSET])).sort("line")
        for line, text, self.has_offsets in (
            times.filter(has_offset.is_first_distinct()).select("line", "text", has_offset).rows()
        ):
            description = f"column {name} of {self._path} (line {line}: {text!r})"
            self._offsets.observe_times(description, has_offset=bool(self.has_offsets))

    def parse_cell(self, line: int, text: str, name: str | None, advice: str = "") -> tuple[Any, ...]:
        """Return a row of `_SCHEMA`."""
        try:
            cell = self._read_text(text)
        except ValueError as error:
            if name:
                raise DataError(
                    f"{self._path}, line {line}: {name} {text[:100]!r} {error}{advice}"
                ) from error
            cell = None
        if cell is None:
            return None, None, None, NO_TIME, True
        first, second = cell.readings
        if name and first != second:
            self.dates.observe_cell(line, text, cell.readings)
        offset = (first or second or datetime.min).utcoffset()
        kind = OFFSET if self._options.time_unit else INSTANT if cell.has_time_of_day else cell.period or DATE
        readings = (
            time and time.replace(tzinfo=None) for time in (first, None if first == second else second)
        )
        return *readings, None if offset is None else offset // timedelta(seconds=1), kind, cell.has_century

    def _read_text(self, text: str) -> TimeCell | None:
        if text.lower() in MISSING_MARKERS:
            return None
        if self._options.time_unit:
            return parse_offset(text, self._options.time_unit)
        return parse_time(text, has_date_order=self._options.date_order is not None)


def _parse_iso_times(cells: pl.DataFrame) -> pl.DataFrame:
    """Return those `cells` that are ISO 8601 times. Most are, and Python needs 20 times as long for one."""
    parts = cells.with_columns(pl.col("text").str.extract_groups(_ISO_TIME).struct.unnest()).drop_nulls(
        "date"
    )
    clock = pl.concat_str("date", pl.lit(" "), "clock", pl.col("seconds").fill_null(":00"))
    zone = pl.col("zone").replace("Z", "+00:00")
    minutes = 60 * zone.str.slice(1, 2).cast(pl.Int32) + zone.str.slice(4, 2).cast(pl.Int32)
    return parts.select(
        "line",
        "text",
        clock.str.to_datetime("%Y-%m-%d %H:%M:%S%.f", time_unit="us", strict=False).alias("0"),
        offset=pl.when(zone.str.starts_with("-")).then(-minutes).otherwise(minutes) * 60,
        kind=pl.lit(INSTANT),
        has_century=True,
    ).drop_nulls("0")
