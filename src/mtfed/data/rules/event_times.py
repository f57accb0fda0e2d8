"""Deciding when each event is known, from its subject's rows and the rules."""

import polars as pl

from mtfed.data.rules import calendar, times
from mtfed.data.rules.code_table import CodeTable
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import EXACT

PLACEHOLDER, NO_TIME = "placeholder", "no_time"
"""The values of `defect`."""

_TIME, _DAY, _BATCH = pl.col("time"), pl.col("day"), pl.col("batch").fill_null(0)
_IS_BIRTH, _IS_CALENDAR, _IS_EXACT = map(pl.col, ("is_birth", "is_calendar", "is_exact"))
_FLAGS = ("is_assumed", "is_delayed", "is_date", "is_at_birth")
_INPUT_COLUMNS = (
    "subject_id",
    "code",
    "time",
    "local_time",
    "time_kind",
    "utc_offset_seconds",
    "batch",
    "key_index",
)
_LAST_TIME, _RESULT_TIME = pl.col("last_time"), pl.col("result_time")
_HAS_PLACEHOLDER_DATE = calendar.is_placeholder_date(_TIME)
_IS_PLACEHOLDER = calendar.is_past_placeholder(_TIME, pl.when(~_IS_CALENDAR).then(_LAST_TIME)) & (
    ~_IS_BIRTH
    # In a stay that starts on 2000-01-01, the age 100 is a birth on 1900-01-01.
    | (
        calendar.is_placeholder_birth(_TIME)
        & ~(pl.col("has_offset_zero") & (_LAST_TIME < calendar.OFFSET_LIMIT)).fill_null(False)
    )
)
_IS_AT_EPOCH_BIRTH = calendar.is_epoch(_TIME) & pl.col("is_at_birth")
_HAS_RESULT_TIME = _RESULT_TIME.is_not_null() & ~calendar.is_placeholder_date(_RESULT_TIME) & ~_IS_BIRTH


def read_times(
    events: pl.DataFrame,
    rules: DataRules,
    codes: CodeTable,
    rows: pl.DataFrame | None,
    *,
    trusts_exact_times: bool,
) -> pl.DataFrame:
    """Return `time`, `early_time`, `defect` and `_FLAGS`, in the order of `events`."""
    zones = HospitalZones.from_events(events, rules)
    events = events.select(
        *_INPUT_COLUMNS,
        times.find_midnight_days(events, zones),
        times.compute_result_times(events, zones, is_midnight_time=rules.stated.midnight == "time"),
        codes.get("is_birth"),
    )
    subjects = times.summarize_subjects(events, _IS_BIRTH)
    # Most events have an ordinary time of day, which needs no decision.
    is_open = times.is_unusual(subjects) | _IS_BIRTH | codes.get("placeholder_time").is_not_null()
    is_open_mask = events.select(is_open).to_series()
    unusual = events.filter(is_open_mask)
    if rows is not None and unusual.select(_HAS_PLACEHOLDER_DATE.any()).item():
        subjects = _extend_spans(subjects, rows)
    unusual = unusual.join(subjects, "subject_id", "left", maintain_order="left").with_columns(
        is_exact=pl.col("time_kind").eq_missing(EXACT) & trusts_exact_times, is_calendar=_is_calendar(rules)
    )
    unusual = unusual.with_columns(is_at_birth=times.is_at_birth(pl.col("birth_time")))
    unusual = _read_midnights(unusual, events, rules, codes)
    is_delayed = _DAY.is_not_null() & ~_IS_BIRTH
    decisions = unusual.select(
        *times.select_known_times(unusual, zones, _IS_BIRTH),
        "is_assumed",
        "is_at_birth",
        is_delayed=is_delayed,
        is_date=is_delayed | (times.IS_PERIOD & ~_IS_BIRTH),
        defect=_select_defect(rules, codes),
    )
    positions = pl.when(is_open_mask).then(is_open_mask.cum_sum() - 1)
    result_time = pl.when(~_IS_BIRTH).then("result_time")
    return events.select(
        *(
            pl.max_horizontal(
                pl.coalesce(pl.lit(decisions[name]).gather(positions), _TIME), result_time
            ).alias(name)
            for name in ("time", "early_time")
        ),
        *(pl.lit(decisions[name]).gather(positions).fill_null(False).alias(name) for name in _FLAGS),
        defect=pl.lit(decisions["defect"]).gather(positions),
    )


def _extend_spans(subjects: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """A subject's record lasts at least until its last prediction time."""
    time = pl.col("prediction_time")
    own_rows = rows.join(subjects, "subject_id", "semi").remove(calendar.is_maximum_date(time))
    subjects = subjects.join(own_rows.group_by("subject_id").agg(time.max()), "subject_id", "left")
    return subjects.with_columns(pl.max_horizontal("last_time", time))


def _is_calendar(rules: DataRules) -> pl.Expr:
    """Select the rows whose times are not relative, by a rule."""
    batches = [item.batch for item in rules.proposed if item.times]
    if rules.stated.times or not batches:
        return pl.lit(rules.stated.times == "calendar")
    return min(batches) <= _BATCH


def _read_midnights(
    unusual: pl.DataFrame, events: pl.DataFrame, rules: DataRules, codes: CodeTable
) -> pl.DataFrame:
    """Keep `day` only where 00:00 is a date, and add `is_assumed`. `events` has all rows of the subjects."""
    stated = rules.stated
    is_stated_date = codes.get("is_stated_date") | (stated.midnight == "date")
    is_time = (_IS_EXACT & ~is_stated_date) | codes.get("is_midnight_time")
    is_date = (codes.get("date_batch") <= _BATCH).fill_null(stated.midnight == "date")
    is_relative = times.is_relative(pl.col("has_offset_zero") & ~_IS_CALENDAR) | (stated.times == "relative")
    is_start = is_relative | (~_IS_CALENDAR & (pl.col("first_time") == _TIME))
    is_time |= (calendar.is_origin(_TIME) & is_start & ~is_date).fill_null(False)
    unusual = unusual.with_columns(
        is_time=is_time,
        is_relative=is_relative,
        is_open=_DAY.is_not_null() & ~is_time & ~is_date & ~_IS_BIRTH,
    )
    is_open, is_relative = pl.col("is_open"), pl.col("is_relative")
    if stated.midnight:
        return unusual.with_columns(day=pl.when(~pl.col("is_time") & ~is_open).then(_DAY), is_assumed=False)
    is_hourly = is_relative | (codes.get("time_batch") <= _BATCH).fill_null(False)
    is_candidate = is_open & ~is_hourly & ~codes.get("is_schema_date")
    is_assumed = is_open & (is_hourly | times.mark_scheduled_events(unusual, is_candidate, events))
    return unusual.with_columns(
        day=pl.when(~pl.col("is_time") & ~is_assumed).then(_DAY), is_assumed=is_assumed
    )


def _select_defect(rules: DataRules, codes: CodeTable) -> pl.Expr:
    """A maximum date, such as the end of an open stay, is no defect: it follows every prediction time."""
    # A code without a value, such as the sex, is often dated at the birth, even on 1970-01-01.
    is_placeholder = _IS_PLACEHOLDER & ~(_IS_AT_EPOCH_BIRTH & codes.get("mean").is_null())
    is_placeholder &= rules.stated.times != "relative"
    is_listed = times.select_start_time() == codes.get("placeholder_time")
    is_placeholder |= (is_listed & (codes.get("placeholder_batch") <= _BATCH)).fill_null(False)
    # A result time, which cannot precede the event, replaces a time that is unknown.
    return (
        pl.when(codes.get("has_literal_times") | _IS_EXACT | _HAS_RESULT_TIME)
        .then(None)
        .when(is_placeholder | (_TIME.is_null() & _RESULT_TIME.is_not_null()))
        .then(pl.lit(PLACEHOLDER))
        .when(_TIME.is_null(), codes.get("timed_batch") <= _BATCH)
        .then(pl.lit(NO_TIME))
    )
