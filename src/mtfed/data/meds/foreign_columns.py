"""The further columns of another tool's events: result times, statuses, retraction flags and modifiers."""

from collections.abc import Callable, Collection, Mapping, Sequence

import polars as pl
import pyarrow as pa

from mtfed.data.rules.normalization import STORED_SCHEMA
from mtfed.data.rules.records import RULES_FILE
from mtfed.data.sources.cells import drop_missing
from mtfed.data.sources.csv.table import normalize_column_name
from mtfed.data.sources.event_layouts import select_retraction
from mtfed.data.sources.roles import KNOWN_TIME, RETRACTED, STATUS, propose_role
from mtfed.data.store.facts import DATE, INSTANT, TIME_TYPE
from mtfed.data.store.versions import VERSIONS_COLUMN, VERSIONS_TYPE
from mtfed.protocol.errors import DataError

FACT_TYPES = {
    **{
        name: kind
        for name, kind in STORED_SCHEMA.items()
        if name not in ("subject_id", "time", "code", "numeric_value")
    },
    VERSIONS_COLUMN: VERSIONS_TYPE,
}
_MEDS_COLUMNS = ("unit", "text_value")
_SET_PATTERN = r"(?i)^(?:true|t|yes|y|是|\x01|-?\d+(?:\.\d*)?|\d{4}-\d\d-\d\d.*)$"
_TIME_FORMATS = ("%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%d %H:%M")


def list_fact_columns(column_types: Mapping[str, pa.DataType]) -> tuple[str, ...]:
    """Another tool's column may have the name of a fact, such as `batch`, with another meaning."""
    return tuple(FACT_TYPES) if "time_kind" in column_types else _MEDS_COLUMNS


class ForeignColumns:
    def __init__(
        self,
        column_types: Mapping[str, pa.DataType],
        modifier_columns: Sequence[str],
        ignored_columns: Collection[str],
    ) -> None:
        other_names = {*list_fact_columns(column_types), *modifier_columns, *ignored_columns}
        roles = {
            name: propose_role(normalize_column_name(name), {"code"})
            for name in sorted(column_types.keys() - other_names)
            if not pa.types.is_nested(column_types[name])
        }
        self._modifier_names = [name for name in modifier_columns if name in column_types]
        self._status_names = [name for name, role in roles.items() if role == STATUS]
        self._flag_names = [name for name, role in roles.items() if role == RETRACTED]
        self._time_names = [
            name
            for name, role in roles.items()
            if KNOWN_TIME in (name, role) and _may_have_times(column_types[name])
        ]
        self.names = [*self._modifier_names, *self._status_names, *self._flag_names, *self._time_names]
        self._ignored_facts = FACT_TYPES.keys() & set(ignored_columns) - {*_MEDS_COLUMNS, "time_kind"}
        self._has_zone = getattr(column_types.get("time"), "tz", None) is not None

    def remove_false_facts(self, rows: pl.DataFrame) -> pl.DataFrame:
        """An append adds imported rows to another tool's file, whose own rows keep their reading."""
        if "time_kind" not in rows:
            return rows.drop(self._ignored_facts, strict=False)
        is_imported = pl.col("time_kind").is_not_null()
        if "batch" in rows and (rows["batch"].dtype != pl.Int32 or rows["time_kind"].has_nulls()):
            rows = rows.with_columns(pl.when(is_imported).then(pl.col("batch").cast(pl.Int32, strict=False)))
        if "batch" in rows:
            is_imported &= pl.col("batch").is_not_null()
        return rows.with_columns(
            pl.when(is_imported).then(name) for name in self._ignored_facts if name in rows
        )

    def add_facts(
        self, events: pl.DataFrame, rows: pl.DataFrame, convert_times: Callable[[pl.Series], pl.Series]
    ) -> pl.DataFrame:
        """Fill the facts of `events` from their `rows` in the file. Among result times, a DATE is 00:00."""
        flags = [_read_flags(rows[name]) for name in self._flag_names]
        for fact, names in (("modifier", self._modifier_names), ("status", self._status_names)):
            if names:
                parts = pl.concat_str(pl.col(names).cast(pl.String), separator="//", ignore_nulls=True)
                events = fill_columns(
                    events, **{fact: pl.lit(rows.select(parts.replace("", None)).to_series())}
                )
        if flags:
            retractions = pl.coalesce(map(pl.lit, flags))
            events = events.with_columns(status=pl.coalesce(retractions, pl.col("^status$")))
        if times := [rows[name] for name in self._time_names]:
            columns = (
                convert_times(item) if item.dtype.is_temporal() else self._parse_times(item) for item in times
            )
            latest = pl.select(pl.max_horizontal(columns)).to_series()
            is_date = pl.all_horizontal(
                pl.lit(item.dtype == pl.Date)
                if item.dtype.is_temporal()
                else ~pl.lit(item).cast(pl.String).str.contains(":")
                for item in times
            )
            kind = pl.when(is_date).then(pl.lit(DATE)).otherwise(pl.lit(INSTANT))
            events = fill_columns(events, known_time=pl.lit(latest), known_time_kind=kind)
        return events

    def _parse_times(self, texts: pl.Series) -> pl.Series:
        """Read ISO 8601, with an offset if and only if the column `time` has a zone."""
        text = drop_missing(pl.first().cast(pl.String).str.strip_chars()).str.replace("T", " ", literal=True)
        formats = [*(name + "%#z" * self._has_zone for name in _TIME_FORMATS), "%Y-%m-%d"]
        readings = (
            text.str.to_datetime(name, time_unit="us", strict=False).cast(TIME_TYPE) for name in formats
        )
        rows = texts.to_frame().select(text=text, time=pl.coalesce(readings))
        if rows["text"].count() > rows["time"].count():
            example = "2024-03-01T09:15:00" + "+08:00" * self._has_zone
            raise DataError(
                f"the events' column {texts.name} is a result time, but has a text unlike {example}; "
                f"convert it to a timestamp, or list it under ignored_columns in {RULES_FILE}"
            )
        return rows["time"].alias(texts.name)


def _read_flags(cells: pl.Series) -> pl.Series:
    """Return the status of each retracted row. No summary counts those, so an unknown text is refused."""
    text = pl.first().cast(pl.String).str.strip_chars()
    rows = cells.to_frame().select(status=select_retraction(text), is_set=text.str.contains(_SET_PATTERN))
    if rows.filter(pl.col("status").is_not_null(), ~pl.col("is_set")).height:
        raise DataError(
            f"the events' column {cells.name} marks retracted rows, but has a cell that is no flag, number "
            f"or date; convert it to a boolean, or list it under ignored_columns in {RULES_FILE}"
        )
    return rows["status"]


def _may_have_times(data_type: pa.DataType) -> bool:
    value_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
    checks = (
        pa.types.is_timestamp,
        pa.types.is_date,
        pa.types.is_string,
        pa.types.is_large_string,
        pa.types.is_string_view,
    )
    return any(check(value_type) for check in checks)


def fill_columns(events: pl.DataFrame, **values: pl.Expr) -> pl.DataFrame:
    return events.with_columns(
        pl.coalesce(name, value) if name in events else value.alias(name) for name, value in values.items()
    )
