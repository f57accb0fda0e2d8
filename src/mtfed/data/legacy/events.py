"""Giving the stored events the facts that make them read as in release 0.4.3."""

from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl
import pyarrow as pa
from pyarrow import compute

from mtfed.data.legacy import midnights
from mtfed.data.legacy.midnights import END_OF_DAY, SERIES_KEY, is_midnight, is_origin
from mtfed.data.legacy.records import WordRecord, ZoneRecord
from mtfed.data.meds.parquet import ParquetReader, translate_errors
from mtfed.data.rules.calendar import is_placeholder_date
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.result_words import RESULT_WORDS, is_sex_code, normalize_word
from mtfed.data.store import facts
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER

_OFFSET_COLUMN = "utc_offset_seconds"
_CLOCK_COLUMNS = ("written_time", "site_time", "daylight_time", "utc_time")
_WRITTEN_COLUMNS = ("written_time", "utc_time")
_TIME_RANGE = (datetime(1, 1, 1), datetime(9999, 12, 29))
_MICROSECOND, _HOUR = timedelta(microseconds=1), timedelta(hours=1)
_TIME, _CODE = pl.col("time"), pl.col("code")
_IS_ANY_MIDNIGHT = pl.any_horizontal(is_midnight(pl.col("time", *_CLOCK_COLUMNS)))


def localize_times(times: pl.Series, zone: str | None, offset: timedelta) -> pl.Series:
    if zone is None:
        return times + offset
    return pl.Series(compute.local_timestamp(times.to_arrow().cast(pa.timestamp("us", zone))))


def select_ended_day(time: pl.Expr, record: ZoneRecord) -> pl.Expr:
    """Return the start of the local day that ends at `time`, or null if `time` ends no day at any offset."""
    next_time = time + _MICROSECOND
    ends_day = next_time.dt.truncate("15m") == next_time
    local_time = pl.when(is_midnight(next_time)).then(next_time).otherwise(next_time + record.offset)
    is_local = is_midnight(next_time) | (record.utc_offset_seconds is not None)
    return pl.when(ends_day, is_local).then(local_time.dt.round("1d") - timedelta(days=1))


class EventConverter:
    def __init__(self, zones: dict[Path, str | None], record: ZoneRecord, mapping: CodeMapping) -> None:
        """`zones` has the zone of the time column of each event file."""
        self._zones, self._record, self._mapping = zones, record, mapping
        self.is_utc = record.utc_offset_seconds is not None or any(zones.values())
        self.date_codes: dict[str, list[str]] = {}
        """For each of `_CLOCK_COLUMNS`, the codes whose 00:00 stands for a date."""
        self._dated_series: dict[str, pl.DataFrame] = {}
        frames = self._iterate_clock_times
        has_offsets = midnights.has_common_offsets(frames, has_relative_times=record.has_relative_times)
        codes, has_only_whole_days = midnights.list_date_codes(frames, "written_time")
        if has_offsets and has_only_whole_days:  # Hours 0, 24 and 48 are no dates.
            return
        self.date_codes["written_time"] = codes
        if not has_offsets:
            self._dated_series["written_time"] = midnights.find_dated_series(frames, "written_time")
        if record.has_local_offsets is False and record.date_offset:
            self.date_codes["utc_time"] = midnights.list_date_codes(frames, "utc_time")[0]
            self._dated_series["utc_time"] = midnights.find_dated_series(frames, "utc_time")
        if any(
            _OFFSET_COLUMN in ParquetReader(path).column_types or (record.offset and zone)
            for path, zone in zones.items()
        ):
            codes = self.date_codes["site_time"] = midnights.list_date_codes(frames, "site_time")[0]
        if record.daylight_zone:
            self.date_codes["daylight_time"] = midnights.list_daylight_codes(frames, codes)

    def convert_times(self, path: Path, rows: pl.DataFrame) -> Sequence[pl.Series]:
        """Return `local_time`, `time_kind` and `utc_offset_seconds` for the `rows` of the file at `path`."""
        record = self._record
        events = self._add_clock_times(rows, self._zones[path]).with_columns(self._mark_verified_rows(rows))
        known_time = pl.when("is_verified").then(_TIME).otherwise(self._select_known_time())
        events = events.with_columns(known_time=known_time)
        known_time, written_time = pl.col("known_time"), pl.col("written_time")
        shift = written_time - _TIME
        is_written_day_end = is_midnight(known_time + shift + _MICROSECOND)
        day = pl.when(is_written_day_end).then(known_time + shift - END_OF_DAY)
        events = events.with_columns(day=pl.coalesce(day, select_ended_day(known_time, record)))
        # The rules list these codes, so that the user can still state that their 00:00 is a time.
        has_rule = is_midnight(_TIME) & ~is_origin(_TIME) & _CODE.is_in(self.list_rule_codes())
        is_date = pl.col("day").is_not_null() & ~has_rule
        is_near_midnight = _IS_ANY_MIDNIGHT
        for hours in (-1, 1) if self.is_utc else ():
            is_near_midnight |= is_midnight(pl.col("site_time") + hours * _HOUR)
        kind = (
            pl.when(_TIME.is_null())
            .then(pl.lit(facts.NO_TIME))
            .when(is_date)
            .then(pl.lit(facts.DATE))
            .when(record.has_relative_times)
            .then(pl.lit(facts.OFFSET))
            .when(is_near_midnight, ~has_rule, ~pl.col("is_verified"), ~is_placeholder_date(_TIME))
            .then(pl.lit(facts.EXACT))
            .otherwise(pl.lit(facts.INSTANT))
        )
        date_shift = pl.col("day") + END_OF_DAY - known_time
        date_shift = pl.when(date_shift == timedelta()).then(record.date_offset).otherwise(date_shift)
        has_offset = pl.col(_OFFSET_COLUMN).is_not_null() | bool(
            record.has_local_offsets or self._zones[path]
        )
        shift = pl.when(is_date).then(date_shift).when(has_offset).then(shift)
        return events.select(
            local_time=pl.when(is_date).then("day").when(has_offset).then(written_time).otherwise(_TIME),
            time_kind=kind,
            utc_offset_seconds=pl.when(self.is_utc).then(shift.dt.total_seconds().cast(pl.Int32)),
        ).get_columns()

    def list_rule_codes(self) -> list[str]:
        """List the codes whose dates need only a rule. In UTC, a date also needs its offset."""
        return [] if self.is_utc else self.date_codes.get("written_time", [])

    def classify_codes(self) -> tuple[list[str], list[str], list[str]]:
        """List the codes whose 00:00 was always a date, always a time of day, and both."""
        is_date = pl.col("is_date")
        tables = (
            events.filter(_IS_ANY_MIDNIGHT, ~facts.is_birth(_CODE))
            .select("code", is_date=self._select_known_time() != _TIME)
            .unique()
            for events in self._iterate_clock_times()
        )
        readings = pl.concat(tables).unique()
        dates, times = (set(readings.filter(condition)["code"]) for condition in (is_date, ~is_date))
        return sorted(dates - times), sorted(times - dates), sorted(dates & times)

    def _select_known_time(self) -> pl.Expr:
        time = _TIME
        for column, codes in self.date_codes.items():
            is_date = _CODE.is_in(codes)
            if (series := self._dated_series.get(column)) is not None and series.height:
                is_date |= pl.struct(SERIES_KEY).is_in(
                    series.select(pl.struct(SERIES_KEY)).to_series().implode()
                )
            # A date that a database wrote as 00:00 UTC ends later at a hospital west of Greenwich.
            delay = (pl.col(column) - pl.col("site_time")).clip(lower_bound=pl.duration())
            end_time = _TIME + END_OF_DAY + (delay if column in _WRITTEN_COLUMNS else pl.duration())
            time = pl.when(is_date, is_midnight(pl.col(column))).then(end_time).otherwise(time)
        return time

    def _mark_verified_rows(self, rows: pl.DataFrame) -> pl.Series:
        keys = facts.add_missing_columns(rows, facts.EVENT_FACTS).select(
            pl.col("code", "unit").cast(pl.String)
        )
        distinct = keys.unique()
        lines = (self._mapping.find_rule(code or "", unit) for code, unit in distinct.iter_rows())
        flags = pl.Series(
            "is_verified", [bool(line and line.has_verified_times) for line in lines], pl.Boolean
        )
        flagged = distinct.with_columns(flags)
        return keys.join(flagged, keys.columns, nulls_equal=True, maintain_order="left")["is_verified"]

    def _iterate_clock_times(self) -> Iterator[pl.DataFrame]:
        for path, zone in self._zones.items():
            for rows in ParquetReader(path).iterate_batches(["subject_id", "time", "code"], [_OFFSET_COLUMN]):
                with translate_errors(path):
                    if rows["time"].dtype == pl.Date:
                        end = (
                            pl.when(facts.is_birth(_CODE.cast(pl.String)))
                            .then(timedelta())
                            .otherwise(END_OF_DAY)
                        )
                        rows = rows.with_columns(_TIME.cast(facts.TIME_TYPE) + end)
                    events = self._add_clock_times(rows.drop_nulls(["subject_id", "code"]), zone)
                yield events

    def _add_clock_times(self, rows: pl.DataFrame, zone: str | None) -> pl.DataFrame:
        """`written_time` is the time as its source wrote it. If that is UTC, `site_time` is the hospital's.

        Where only the directory's offset gives that, `daylight_time` adds daylight saving time.
        `utc_time` is null if the event or its column has another zone than UTC.
        """
        record, written_time, site_time = self._record, pl.col("written_time"), pl.col("site_time")
        offset = pl.col(_OFFSET_COLUMN) if _OFFSET_COLUMN in rows else pl.lit(None).alias(_OFFSET_COLUMN)
        time = _TIME.cast(facts.TIME_TYPE).clip(*_TIME_RANGE)
        events = rows.select("subject_id", time, _CODE.cast(pl.String), offset.cast(pl.Int32))
        offset_time = _TIME + pl.duration(seconds=_OFFSET_COLUMN)
        zone_time = pl.lit(localize_times(events["time"], zone, record.offset))
        events = events.with_columns(written_time=pl.coalesce(offset_time, zone_time)).with_columns(
            site_time=pl.coalesce(
                *(pl.when(other != _TIME).then(other) for other in (written_time, zone_time)),
                _TIME + record.offset,
            ),
            utc_time=pl.when(pl.coalesce(offset_time, zone_time if zone else _TIME) == _TIME).then(_TIME),
        )
        if not record.daylight_zone:
            return events.with_columns(daylight_time=site_time)
        has_standard_offset = (site_time == _TIME + record.offset) & ((zone_time == _TIME) | (zone is None))
        has_unknown_offset = (written_time == _TIME) | (not record.has_local_offsets)
        daylight_time = localize_times(events["time"], record.daylight_zone, record.offset)
        return events.with_columns(
            daylight_time=pl.when(has_standard_offset, has_unknown_offset)
            .then(daylight_time)
            .otherwise(site_time)
        )


def convert_words(
    rows: pl.DataFrame, record: WordRecord, mapping: CodeMapping, *, has_own_origin: bool
) -> pl.DataFrame:
    """Remove the 1 or 0 that an import gave to a word, and add `batch`.

    A word that no import has converted keeps a null `batch`, as in another tool's row.
    """
    batch = pl.lit(MIGRATED_BATCH_NUMBER, pl.Int32)
    if "text_value" not in rows or "numeric_value" not in rows:
        return rows.with_columns(batch=pl.when(has_own_origin).then(batch))
    value, code = pl.col("numeric_value"), _CODE.cast(pl.String)
    word = normalize_word(pl.col("text_value").cast(pl.String))
    number = word.replace_strict(RESULT_WORDS, default=None, return_dtype=pl.Float32)
    is_converted = (number == value).fill_null(False) & (code.is_in(record.codes) | has_own_origin)
    is_recorded = code.is_in([*record.codes, *record.mixed_codes])
    is_imported = is_converted | ((number.is_null() | is_recorded) & has_own_origin)
    # The reader takes a letter of such a code for a sex. The import has found it to be a Boolean.
    names = rows.filter(is_converted).select(code.unique()).to_series().drop_nulls()
    is_kept = code.is_in([name for name in names if is_sex_code(f"{name} {mapping.get_mapped_code(name)}")])
    return rows.with_columns(
        pl.when(~is_converted | is_kept).then(value), batch=pl.when(is_imported).then(batch)
    )
