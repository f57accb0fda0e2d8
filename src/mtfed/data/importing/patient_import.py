"""Importing one patient's rows into memory. Each step is the import's own, without its files and reports.

A step runs only on the rows that it can change, because a request has milliseconds.
"""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import polars as pl

from mtfed.data.importing.records import FileSummary, ImportOptions
from mtfed.data.importing.result_ids import remove_superseded_rows, resolve_reentered_rows
from mtfed.data.importing.units import UNITS_FILE
from mtfed.data.meds.events import TIME_RANGE
from mtfed.data.meds.parquet import read_table
from mtfed.data.meds.reader import has_imported_offsets
from mtfed.data.patient import StoredPatient
from mtfed.data.rules.arrays import NULL_TIME, TextCache, create_series
from mtfed.data.rules.proposals import list_new_zones, list_offsets
from mtfed.data.rules.records import RULES_FILE, DataRules
from mtfed.data.rules.selection import read_directory_rules
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.sources.cells import ValueParser
from mtfed.data.sources.csv.table import MISSING_MARKERS
from mtfed.data.sources.event_files import UNIT_SCHEMA
from mtfed.data.sources.result_cells import (
    FLAG_OR_LITERS,
    list_liter_codes,
    parse_results,
    select_result_facts,
)
from mtfed.data.sources.tables import PADDING
from mtfed.data.sources.time_columns import OffsetCheck, TimeParser
from mtfed.data.store.batches import list_batch_numbers, read_batch_record
from mtfed.data.store.facts import INSTANT, PERIOD_LENGTHS, complete_event_rows, is_birth, select_event_time
from mtfed.data.store.statuses import list_excluded_statuses, list_unknown_statuses
from mtfed.protocol.errors import DataError

_PATH = Path("events")
"""In messages. A `line` is the number of an event, from 1."""
_EPOCH, _MICROSECOND = datetime(1970, 1, 1), timedelta(microseconds=1)
_NULL_MICROSECONDS = int(NULL_TIME.view(np.int64))
_TIME_RANGE = np.array(TIME_RANGE, "M8[us]")
_TIME_COLUMNS = ("local_time", "time_kind", "utc_offset_seconds", "time")
_KNOWN_TIME_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_TIME_ADVICE = "must be in ISO 8601, such as 2024-01-31T08:15:00+08:00"


@dataclass(frozen=True)
class SourcePatient:
    original_id: str
    prediction_time: str
    cells: Mapping[str, Sequence[Any]]
    """`code`, `time`, `known_time`, `numeric_value`, `text_value`, `unit`, `status` and `modifier`."""


class _Time(NamedTuple):
    local_time: datetime | None
    kind: str
    offset_seconds: int | None


class PatientImporter:
    """Keep it between patients, in one thread at a time."""

    def __init__(
        self, rules: DataRules, directory: Path | None, list_read_codes: Callable[[pl.DataFrame], set[str]]
    ) -> None:
        """What the imports into `directory` have decided applies, as in an append.

        For `list_read_codes`, see `PatientReader`.
        """
        self._list_read_codes = list_read_codes
        self._rules, self._changed_results, self._stored_units = rules, None, UNIT_SCHEMA.to_frame()
        if directory and (numbers := list_batch_numbers(directory)):
            self._changed_results = read_batch_record(directory, numbers[-1]).changed_results
        if directory and (directory / UNITS_FILE).exists():
            self._stored_units = read_table(directory / UNITS_FILE, UNIT_SCHEMA)
        self._has_local_times = bool(
            directory
            and has_imported_offsets(directory)
            and not read_directory_rules(directory).stated.times_in_utc
        )
        """Whether a time without an offset is local, because the site writes an offset with its times."""
        self._zones = HospitalZones.from_rules(rules)
        self._statuses = TextCache(
            lambda texts: pl.DataFrame(
                {
                    "text": texts,
                    "is_excluded": texts.is_in(list_excluded_statuses(texts, rules.stated).implode()),
                    "is_unknown": texts.is_in(list_unknown_statuses(texts, rules.stated).implode()),
                }
            )
        )

    def import_patient(self, source: SourcePatient) -> StoredPatient:
        cells, times = source.cells, _TimeReader()
        local_time, kind, offset = times.parse_text(source.prediction_time, "prediction_time")
        if local_time is None or kind != INSTANT:
            raise DataError(f"prediction_time is {source.prediction_time!r}, but needs a time of day")
        try:
            time = local_time - timedelta(seconds=offset or 0)
        except OverflowError as error:
            raise DataError(f"prediction_time is {source.prediction_time}, which is out of range") from error
        numbers = pl.Series("numeric_value", cells["numeric_value"], pl.Float64)
        columns = [
            pl.Series("code", [code.strip(PADDING) for code in cells["code"]], pl.String),
            numbers.cast(pl.Float32),
            numbers.cast(pl.String).str.strip_suffix(".0").alias("number_text"),
            *(_read_texts(name, cells[name]) for name in ("unit", "status", "modifier") if any(cells[name])),
            *times.parse_column(cells["time"], "time", _TIME_COLUMNS),
        ]
        if any(cells["known_time"]):
            columns += times.parse_column(cells["known_time"], "known_time", _KNOWN_TIME_COLUMNS)
        events = pl.DataFrame(columns)
        if times.has_periods:
            events = events.with_columns(select_event_time())
        if any(cells["text_value"]):
            events = self._parse_results(events, cells["text_value"])
        zones = () if offset is None else self._propose_zones(events, time, offset)
        warnings = self._check_dates(events, offset is not None, zones) if times.has_periods else []
        return StoredPatient(
            source.original_id,
            self._apply_statuses(events) if "status" in events else events,
            time if offset is None else time.replace(tzinfo=UTC),
            has_offsets=offset is not None,
            proposed_zones=zones,
            warnings=warnings,
            has_local_times=offset is None and self._has_local_times,
        )

    def _parse_results(self, events: pl.DataFrame, texts: Sequence[str | None]) -> pl.DataFrame:
        events = events if "unit" in events else events.with_columns(unit=pl.lit(None, pl.String))
        indexes = [index for index, text in enumerate(texts) if text]
        rows, values = events[indexes], ValueParser(_PATH, ",", None, "send the number as numeric_value")
        columns = {
            "line": pl.Series(indexes) + 1,
            "name": rows["code"],
            "value": rows["number_text"].fill_null(""),
            "text": [text.strip(PADDING) for text in texts if text],
            "unit": rows["unit"],
        }
        frame, liter_codes = parse_results(pl.DataFrame(columns), values, FileSummary(_PATH)), []
        if FLAG_OR_LITERS in frame["unit"]:
            results = pl.concat(
                [events.drop_nulls("numeric_value").select("code", "unit"), self._stored_units]
            )
            units = results.rows() + frame.select("name", "unit").rows()
            candidates = frame.filter(unit=FLAG_OR_LITERS)["name"]
            liter_codes = list_liter_codes(candidates, (pair for pair in units if pair[1]))
        events = events.with_columns(text_value=pl.lit(None, pl.String))
        get_read_codes = functools.cache(lambda: self._list_read_codes(rows.with_columns(frame["unit"])))
        number = values.select_number(lambda code: code in get_read_codes())
        facts = frame.select(**select_result_facts(number, liter_codes))
        return events.with_columns(events[column.name].scatter(indexes, column) for column in facts)

    def _propose_zones(self, events: pl.DataFrame, time: datetime, offset: int) -> tuple[str, ...]:
        """As that of a label, the offset of `time` counts only if the events show no zone."""
        if self._zones.is_stated:
            return ()
        offsets = {pair for pair in list_offsets(events.filter(time_kind=INSTANT)) if pair[1]}
        if not offsets and self._zones.names == ("UTC",):
            offsets = set(list_offsets(pl.DataFrame({"time": [time], "utc_offset_seconds": [offset]})))
        return list_new_zones(self._rules, offsets)

    def _check_dates(self, events: pl.DataFrame, has_offsets: bool, new_zones: Sequence[str]) -> list[str]:
        """The end of a date is only comparable with the other times if both are on a known clock."""
        zones = self._zones
        lacks_zone = has_offsets and zones.names == ("UTC",) and not (zones.is_stated or new_zones)
        lacks_offsets = not has_offsets and self._rules.stated.times_in_utc and zones.names != ("UTC",)
        is_date = pl.any_horizontal(pl.col("^.*time_kind$").is_in(list(PERIOD_LENGTHS)))
        if not (lacks_zone or lacks_offsets) or events.filter(is_date, ~is_birth(pl.col("code"))).is_empty():
            return []
        if lacks_offsets:
            raise DataError(
                "the site's data has a time zone, but prediction_time has none, so the end of an event's "
                "date is unknown; give each time of day its UTC offset"
            )
        return [
            f"times are in UTC, and dates are days of UTC; state the hospital's time_zone in {RULES_FILE}"
        ]

    def _apply_statuses(self, events: pl.DataFrame) -> pl.DataFrame:
        facts, stated = self._statuses.get_columns(events["status"].unique().to_list()), self._rules.stated
        if unknown := [text for text, flag in zip(facts["text"], facts["is_unknown"], strict=True) if flag]:
            raise DataError(
                f"events has the unknown status {min(unknown)!r}; list it under included_statuses or "
                f"excluded_statuses in {RULES_FILE}"
            )
        if not any(facts["is_excluded"]):
            return events
        rows = events.with_columns(source_index=0, source_line=pl.row_index() + 1, has_end_time=False)
        rows = resolve_reentered_rows(
            complete_event_rows(rows, 0),
            stated,
            self._changed_results,
            lambda row: f"{_PATH}, line {row['source_line'][0]}",
            "Give both a known_time, or send only the one that applies",
        )
        return remove_superseded_rows(rows, stated).drop("batch")


def _read_texts(name: str, cells: Sequence[str | None]) -> pl.Series:
    texts = {cell: (cell or "").strip(PADDING) for cell in set(cells)}
    values = {cell: None if text.lower() in MISSING_MARKERS else text for cell, text in texts.items()}
    return pl.Series(name, list(map(values.__getitem__, cells)), pl.String)


class _TimeReader:
    def __init__(self) -> None:
        self._offsets, self.has_periods = OffsetCheck(), False
        self._offsets.advice = "give both a UTC offset, or neither"
        self._parser = TimeParser(_PATH, ImportOptions(), self._offsets)

    def parse_text(self, text: str | None, name: str) -> _Time:
        """One patient has too few dates to show the order of day and month, or the century."""
        try:
            first, _, offset, kind, has_century = self._parser.parse_cell(
                0, (text or "").strip(PADDING), name
            )
            has_date_order = len(self._parser.dates.list_possible_indexes()) == 1
        except DataError as error:
            raise DataError(f"{name} is {text!r}, but {_TIME_ADVICE}") from error
        if has_date_order or not has_century:
            raise DataError(f"{name} is {text!r}, but {_TIME_ADVICE}")
        if (kind == INSTANT or offset is not None) and (offset is not None) not in self._offsets.descriptions:
            self._offsets.observe_times(f"{name} {text!r}", has_offset=offset is not None)
        self.has_periods |= kind in PERIOD_LENGTHS
        return _Time(first, kind, offset)

    def parse_column(self, cells: Sequence[str | None], name: str, columns: Sequence[str]) -> list[pl.Series]:
        """Return as many as there are `columns` of the local times, their kinds, offsets and UTC times."""
        distinct = {text: index for index, text in enumerate(dict.fromkeys(cells))}
        facts = [self.parse_text(text, name) for text in distinct]
        microseconds = [
            (time - _EPOCH) // _MICROSECOND if time else _NULL_MICROSECONDS for time, _, _ in facts
        ]
        local_times, offsets = np.array(microseconds, np.int64).view("M8[us]"), [item[2] for item in facts]
        times = (local_times - np.array([offset or 0 for offset in offsets], "m8[s]")).clip(*_TIME_RANGE)
        values = [
            create_series("", local_times),
            pl.Series([item.kind for item in facts], dtype=pl.String),
            pl.Series(offsets, dtype=pl.Int32),
            create_series("", times),
        ]
        indexes = pl.Series(list(map(distinct.__getitem__, cells)), dtype=pl.UInt32)
        return [series[indexes].alias(column) for column, series in zip(columns, values, strict=False)]
