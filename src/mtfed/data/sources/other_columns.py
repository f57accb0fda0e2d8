"""Refusing an event file whose unused columns contradict the way in which it is read."""

import contextlib
import re
from collections import defaultdict
from datetime import date
from pathlib import Path
from typing import NoReturn

import polars as pl

from mtfed.data.rules.unit_names import is_known_unit, normalize_unit
from mtfed.data.sources.csv.times import parse_time
from mtfed.protocol.errors import DataError

OTHER_UNIT_PREFIX = "other_unit/"
"""It precedes the name of a column that may hold the units, in a file without a column `unit`."""
_WARD_NAME = re.compile(
    "^(?!.*(?:uom|measure|value|result|lab|dose))"
    ".*(?:nurs|care|ward|icu|hosp|dep(?:t|art)|admi[st]|discharge|patient|stay|location|pflege|护理)",
    re.IGNORECASE,
)


class OtherColumnCheck:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._units: defaultdict[tuple[str, str], dict[str, tuple[int, str]]] = defaultdict(dict)
        """By column and code, the first line and spelling of each unit."""
        self._ward_keys: set[tuple[str, str]] = set()
        """Each column and code with a cell that is no unit."""
        self._ward_columns: set[str] = set()
        """The columns with a single letter that is no unit."""
        self._time_dates: set[tuple[date | None, ...]] = set()
        """Both readings of the first dates in the column `time`."""
        self._date_lines: dict[str, int] = {}
        """The first line of each cell in the column `date`."""
        self._has_offset = self._has_completed_time = False

    def observe_batch(self, batch: pl.DataFrame) -> None:
        """`batch` has the cells of a `RowSource`, and the parsed times."""
        for field in (name for name in batch.columns if name.startswith(OTHER_UNIT_PREFIX)):
            self._check_units(batch, field)
        if "date" in batch and len(self._time_dates) < 2:
            local_times = pl.col("time_0", "time_1") + 1_000_000 * pl.col("offset").fill_null(0)
            timed = batch.filter(pl.coalesce("time_0", "time_1").is_not_null())
            self._has_offset |= bool(timed["offset"].count())
            self._has_completed_time |= not timed.filter(
                pl.col("date") != "", pl.col("time").str.starts_with(pl.col("date"))
            ).is_empty()
            dates = timed.select(local_times.cast(pl.Datetime("us")).dt.date())
            self._time_dates.update(dates.unique().head(2).rows())
            self._date_lines = dict(timed.group_by("date").agg(pl.min("line")).rows()) | self._date_lines

    def check_dates(self) -> None:
        """Refuse times that all have one date, which the column `date` lacks. Programs add one to a clock."""
        if len(self._time_dates) != 1 or self._has_completed_time:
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

    def check_letters(self) -> None:
        """Refuse two units such as C and F, unless other cells show that they are wards."""
        for key, units in self._units.items():
            if len(units) > 1 and key not in self._ward_keys and key[0] not in self._ward_columns:
                self._refuse_units(key, list(units.values()))

    def _check_units(self, batch: pl.DataFrame, field: str) -> None:
        column, cells = field.removeprefix(OTHER_UNIT_PREFIX), batch[field].unique()
        if _WARD_NAME.search(column):  # CC and MS may be wards, but mg/dL is none.
            cells = cells.filter(cells.str.contains("[/%]"))
        is_unit = pl.col(field).is_in(list(filter(is_known_unit, cells)))
        others = batch.filter(~is_unit, pl.col(field).is_in(list(filter(normalize_unit, cells))))
        self._ward_keys.update((column, code) for code in others["name"].unique())
        if others[field].str.contains("^[A-Za-z]$").any():
            self._ward_columns.add(column)
        rows = batch.filter(is_unit).unique(["name", field], keep="first", maintain_order=True)
        for line_number, code, unit in rows.select("line", "name", field).rows():
            (units := self._units[column, code]).setdefault(normalize_unit(unit), (line_number, unit))
            if len(long_units := [entry for entry in units.values() if len(entry[1]) > 1]) > 1:
                self._refuse_units((column, code), long_units)

    def _refuse_units(self, key: tuple[str, str], units: list[tuple[int, str]]) -> NoReturn:
        (column, code), ((_, first), (line_number, second), *_) = key, units
        raise DataError(
            f"{self._path}, line {line_number}: code {code!r} has {first!r} and {second!r} in column "
            f"{column!r}. Pass --rename '{column}=unit' if that column holds the units, or "
            f"--rename '{column}=' to ignore it"
        )
