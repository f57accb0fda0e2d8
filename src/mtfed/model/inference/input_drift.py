"""Comparing the events of the last window of time with those of the earlier ones. It stays at the site.

The unit is one subject in one window, so that neither a long stay nor a long history changes a code's rate.
"""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta

import polars as pl

from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.normalization import ReadRules, normalize_events, remove_excluded_rows
from mtfed.data.rules.records import parse_zone
from mtfed.data.sources.standard.codes import DEATH
from mtfed.data.store.facts import is_birth
from mtfed.protocol.base import Struct
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError

REFERENCE_WINDOW_COUNT = 12
Z_LIMIT = 4.0
"""Chance exceeds it in 1 of 16,000 tests."""
_RATE_RATIO = 2.0
_MINIMUM_SHIFT = 0.3
"""In standard deviations of the schema."""
_VALUE_LIMIT = 5.0
"""A single entry error is no drift."""
MINIMUM_SUBJECT_COUNT = 10
_TIME, _WINDOW = pl.col("time"), pl.col("window")


class CodeChange(Struct, frozen=True, kw_only=True):
    code: str
    earlier: float
    recent: float


class InputChanges(Struct, frozen=True, kw_only=True):
    subject_count: int
    earlier_subject_count: int
    """A subject counts once for each window in which it has events."""
    missing_codes: list[CodeChange]
    """The schema's codes that fewer subjects have, each with those fractions."""
    missing_values: list[CodeChange]
    """The same for the other codes of which fewer subjects have a value that the model reads."""
    new_codes: list[CodeChange]
    """The same for the codes that the schema lacks, and that more subjects have."""
    drifting_codes: list[CodeChange]
    """Each with the mean of its subjects' mean values."""
    absent_codes: list[str]
    """The schema's codes that no subject of any window has."""

    @property
    def has_stopped(self) -> bool:
        """Whether the feed has ended. No code is then compared."""
        return self.subject_count < MINIMUM_SUBJECT_COUNT


def find_last_time(reader: MedsReader) -> datetime:
    """Return the time of the last event before now, or of the last of all if the dates were shifted.

    A death from a registry may follow the hospital's last record, as may an excluded row.
    """
    past_times, times = list[datetime](), list[datetime]()
    real_time = _TIME.filter(~is_maximum_date(_TIME), ~is_birth(pl.col("code")), pl.col("code") != DEATH)
    for stored in reader.iterate_stored_events():
        events = remove_excluded_rows(stored, reader.rules) if "status" in stored else stored
        past_time, time = events.select(
            real_time.filter(real_time <= datetime.now() + timedelta(days=1)).max(), last=real_time.max()
        ).row(0)
        past_times += [past_time] if past_time else []
        times += [time] if time else []
    if not times:
        raise DataError(f"{reader.directory} has no event with a time")
    return max(past_times or times)


def convert_end_time(reader: MedsReader, end_time: datetime) -> datetime:
    """Return `end_time` on the clock of the stored events. Without an offset, it is the hospital's time."""
    zone_names, stated_zone = reader.zones.names, reader.rules.stated.time_zone
    if end_time.tzinfo is None and not zone_names:
        return end_time
    if end_time.tzinfo is None:
        end_time = max(end_time.replace(tzinfo=parse_zone(name)) for name in zone_names)
    if zone_names:
        return end_time.astimezone(UTC).replace(tzinfo=None)
    if stated_zone:
        return end_time.astimezone(parse_zone(stated_zone)).replace(tzinfo=None)
    raise DataError(
        f"--until has a UTC offset, but the times in {reader.directory} have none, and the rules state no "
        "time_zone; give the hospital's local time without an offset"
    )


def select_window(time: pl.Expr, end_time: datetime, window: timedelta) -> pl.Expr:
    """Return 0 for the `window` up to `end_time`, 1 for the one before it, and so on, or else null."""
    index = (end_time - time).dt.total_microseconds() // (window // timedelta(microseconds=1))
    return pl.when(index.is_between(0, REFERENCE_WINDOW_COUNT)).then(index).alias("window")


def compare_inputs(
    reader: MedsReader, features: Sequence[FeatureSpec], end_time: datetime, window: timedelta
) -> InputChanges:
    scaling = (
        pl.DataFrame(
            [(spec.code, spec.mean, spec.std) for spec in features],
            {"schema_code": pl.String, "mean": pl.Float64, "std": pl.Float64},
            orient="row",
        )
        .with_row_index("code_index")
        .cast({"code_index": pl.UInt16})
    )
    totals = (
        pl.concat(_iterate_sums(reader, features, scaling, select_window(_TIME, end_time, window)))
        .group_by("code", "is_known", "is_recent")
        .sum()
    )
    counts = dict(totals.filter(pl.col("code").is_null()).select("is_recent", "subject_count").iter_rows())
    count, earlier_count = counts.get(True, 0), counts.get(False, 0)
    if _has_stopped(count, earlier_count) or (not count and find_last_time(reader) < end_time):
        return InputChanges(
            subject_count=count,
            earlier_subject_count=earlier_count,
            missing_codes=[],
            missing_values=[],
            new_codes=[],
            drifting_codes=[],
            absent_codes=[],
        )
    if min(count, earlier_count) < MINIMUM_SUBJECT_COUNT:
        raise DataError(
            f"{count} subjects have events in the window up to {end_time:%F %R}, and {earlier_count} "
            f"before it, but each needs {MINIMUM_SUBJECT_COUNT}; change --window or --until"
        )
    recent, earlier = (
        totals.drop_nulls("code").filter(is_recent=value).drop("is_recent") for value in (True, False)
    )
    codes = recent.join(earlier, ["code", "is_known"], "full", suffix="_earlier", coalesce=True).fill_null(0)

    rate, earlier_rate, rate_z = _select_rates("subject_count", count, earlier_count)
    value_rate, earlier_value_rate, value_z = _select_rates("value_count", count, earlier_count)
    is_missing = (rate * _RATE_RATIO < earlier_rate) & (rate_z < -Z_LIMIT)
    lacks_values = (value_rate * _RATE_RATIO < earlier_value_rate) & (value_z < -Z_LIMIT)
    (mean, error), (earlier_mean, earlier_error) = map(_select_mean, ("", "_earlier"))
    is_drifting = (mean - earlier_mean).abs() > pl.max_horizontal(
        _MINIMUM_SHIFT, Z_LIMIT * (error + earlier_error).sqrt()
    )
    drifting = codes.filter(
        pl.min_horizontal("value_count", "value_count_earlier") >= MINIMUM_SUBJECT_COUNT, is_drifting
    )

    def list_changes(table: pl.DataFrame, before: pl.Expr, after: pl.Expr) -> list[CodeChange]:
        rows = table.sort("code").select("code", earlier=before, recent=after).iter_rows(named=True)
        return [CodeChange(**row) for row in rows]

    is_known, scale, offset = pl.col("is_known"), pl.col("std"), pl.col("mean")
    return InputChanges(
        subject_count=count,
        earlier_subject_count=earlier_count,
        missing_codes=list_changes(codes.filter(is_known, is_missing), earlier_rate, rate),
        missing_values=list_changes(codes.filter(lacks_values, ~is_missing), earlier_value_rate, value_rate),
        new_codes=list_changes(
            codes.filter(
                ~is_known,
                rate > _RATE_RATIO * earlier_rate,
                rate_z > Z_LIMIT,
                pl.col("subject_count") >= MINIMUM_SUBJECT_COUNT,
            ),
            earlier_rate,
            rate,
        ),
        drifting_codes=list_changes(
            drifting.join(scaling, left_on="code", right_on="schema_code"),
            offset + scale * earlier_mean,
            offset + scale * mean,
        ),
        absent_codes=sorted({spec.code for spec in features}.difference(codes["code"])),
    )


def _has_stopped(count: int, earlier_count: int) -> bool:
    """Whether the last window has too few subjects to compare, and far fewer than the mean earlier one."""
    expected_count = earlier_count / REFERENCE_WINDOW_COUNT
    return count < min(MINIMUM_SUBJECT_COUNT, expected_count - Z_LIMIT * expected_count**0.5)


def _select_rates(column: str, count: int, earlier_count: int) -> tuple[pl.Expr, pl.Expr, pl.Expr]:
    """Return the recent and the earlier fraction of subjects in `column`, and their difference's z-score."""
    rate, earlier_rate = pl.col(column) / count, pl.col(f"{column}_earlier") / earlier_count
    pooled = (rate * count + earlier_rate * earlier_count) / (count + earlier_count)
    error = (pooled * (1 - pooled) * (1 / count + 1 / earlier_count)).sqrt()
    return rate, earlier_rate, (rate - earlier_rate) / error


def _select_mean(suffix: str) -> tuple[pl.Expr, pl.Expr]:
    """Return the mean of the standardized values, and the square of its standard error."""
    count, total, squares = (pl.col(name + suffix) for name in ("value_count", "value_sum", "square_sum"))
    return total / count, (squares / count - (total / count) ** 2).clip(0) / count


def _iterate_sums(
    reader: MedsReader, features: Sequence[FeatureSpec], scaling: pl.DataFrame, window_index: pl.Expr
) -> Iterator[pl.DataFrame]:
    """Yield sums by code. The null code counts subjects. A static event is in each window of its subject."""
    rules, unit = ReadRules(reader.rules, reader.mapping, features), ["subject_id", "window"]
    value = ((pl.col("numeric_value") - pl.col("mean")) / pl.col("std")).clip(-_VALUE_LIMIT, _VALUE_LIMIT)
    for stored in reader.iterate_stored_events():
        events = (
            normalize_events(stored, rules)
            .join(scaling, "code_index", "left")
            .select(
                "subject_id",
                window_index,
                code=pl.coalesce("schema_code", "code"),
                is_known=pl.col("code_index").is_not_null(),
                value=value.fill_nan(None),
                is_static=_TIME.is_null() | is_birth(pl.col("code")),
            )
        )
        timed = events.remove("is_static").drop_nulls("window")
        units = timed.select(unit).unique()
        static = events.filter("is_static").drop("window").join(units, "subject_id")
        series = (
            pl.concat([timed, static, units], how="diagonal")
            .group_by(*unit, "code", "is_known")
            .agg(pl.mean("value"))
        )
        yield series.group_by("code", "is_known", is_recent=_WINDOW == 0).agg(
            subject_count=pl.len(),
            value_count=pl.count("value"),
            value_sum=pl.sum("value"),
            square_sum=(pl.col("value") ** 2).sum(),
        )
