"""Proposing rules from the statistics of a batch. The reader never computes these."""

import functools
from collections.abc import Iterable
from datetime import date, datetime, timedelta

import polars as pl
from msgspec.structs import replace

from mtfed.data.grouping import count_pairs, count_subjects
from mtfed.data.rules import calendar, times
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import STORED_SCHEMA, remove_excluded_rows
from mtfed.data.rules.records import DataRules, Proposal
from mtfed.data.rules.word_survey import WordSurvey
from mtfed.data.rules.zones import HospitalZones, has_offsets, list_matching_zones
from mtfed.data.store.facts import EXACT, OFFSET, OPEN_TIME, add_missing_columns, is_birth
from mtfed.data.totals import Totals
from mtfed.data.vocabulary import get_family_prefix, normalize_spelling

_MICROSECONDS_PER_SLOT = calendar.MICROSECONDS_PER_HOUR // 2
_OTHER_MINUTE_COUNT = 24 * 58
_MIDNIGHT_RATIO = 3
_STANDARD_ERROR_LIMIT = 4
"""A code's 00:00 is a date if it exceeds every other half hour by that ratio or these standard errors."""
_MINIMUM_DATE_COUNT = 5
_STRAY_TIME_FRACTION = 0.01
_NIGHT_SLOTS = (44, 46, 2, 4)
_TIME_STANDARD_ERROR_LIMIT = 3
"""A code's 00:00 is a time if it is within these standard errors of 22:00, 23:00, 01:00 or 02:00."""
_MINIMUM_HOURLY_COUNT, _MINIMUM_HOURLY_SUBJECT_COUNT = 24, 20
_HOURLY_FRACTION = 0.9
"""Of all events. With fewer on the hour, few are late, and a single subject keeps its cohort's reading."""
_REGISTRATION_DURATION = timedelta(hours=1)
"""A static fact with a time, such as the sex, is recorded this soon after the subject's first event."""
_LATE_FRACTION = 0.01
_OUTLIER_YEAR_COUNT = 5
_MINIMUM_OUTLIER_COUNT = 3
_PLACEHOLDER_ONLY_RATIO = 10
"""If this many subjects have only placeholder dates for each one with a later time, those are relative."""
_TIME = pl.col("time")
_SURVEYED_COLUMNS = ("subject_id", "code", "time", "local_time", "time_kind", "utc_offset_seconds")


class Survey:
    def __init__(self, rules: DataRules, mapping: CodeMapping) -> None:
        self._rules, self.words = rules, WordSurvey()
        self._get_mapped_code = functools.cache(mapping.get_mapped_code)
        self._codes, self._slots = Totals(["code"]), Totals(["code", "slot"])
        self._years, self._old_times = Totals(["code", "year"]), Totals(["code", "year", "time"])
        self._subjects, self._last_midnights = Totals(["kind"]), Totals(["code", "time"])
        self.offsets: set[tuple[date, int]] = set()
        """Each date in UTC with each offset that was written on it."""
        self.observe_events(STORED_SCHEMA.to_frame())

    def observe_events(self, events: pl.DataFrame) -> None:
        events = remove_excluded_rows(add_missing_columns(events, STORED_SCHEMA), self._rules)
        known_time = pl.when(pl.col("known_time") != OPEN_TIME).then("known_time")
        events = events.with_columns(pl.col("code").cast(pl.Categorical), pl.coalesce(_TIME, known_time))
        self.words.observe_events(events)
        codes = events["code"].unique()
        names = pl.Series(map(self._get_mapped_code, codes.to_list()), dtype=pl.String)
        birth_codes = codes.filter(pl.select(is_birth(pl.lit(names))).to_series())
        events = events.select(
            *_SURVEYED_COLUMNS,
            times.find_midnight_days(events, HospitalZones.from_events(events, self._rules)),
            is_birth=pl.col("code").is_in(birth_codes.implode()),
        )
        subjects = times.summarize_subjects(events, pl.col("is_birth"))
        self._observe_subjects(events, subjects)
        is_placeholder = calendar.is_past_placeholder(_TIME, pl.col("last_time")) | calendar.is_maximum_date(
            _TIME
        )
        is_real = ~is_placeholder & ~pl.col("is_at_birth")
        rows = events.remove(pl.col("is_birth")).join(subjects, "subject_id", "left")
        rows = rows.with_columns(is_at_birth=times.is_at_birth(rows))
        self._observe_times(rows.with_columns(real_time=pl.when(is_real).then(_TIME)), codes)

    def _observe_times(self, rows: pl.DataFrame, codes: pl.Series) -> None:
        """Count by the integers of the categorical `codes`."""
        key, real_time = pl.col("code").to_physical(), pl.col("real_time")
        is_instant = real_time.is_not_null() & ~times.IS_PERIOD & pl.col("time_kind").ne_missing(EXACT)
        columns = rows.lazy().select(
            "subject_id",
            key=key,
            untimed_count=_TIME.is_null(),
            timed_count=real_time.is_not_null(),
            late_count=(real_time > pl.col("first_time") + _REGISTRATION_DURATION).fill_null(False),
            has_slot=is_instant & ~calendar.is_origin(pl.col("day")).fill_null(False),
            slot=_select_slot().fill_null(-1),
            year=times.START_TIME.dt.year().fill_null(0),
        )
        subject_ids, keys, is_untimed, is_timed, is_late, has_slot, slots, years = (
            column.to_numpy() for column in columns.collect()
        )
        conditions = {"untimed_count": is_untimed, "timed_count": is_timed, "late_count": is_late}
        slot_counts = count_pairs(keys[has_slot], slots[has_slot], ["key", "slot", "event_count"])
        last_events = rows.filter(is_instant, pl.when(is_instant).then(_TIME).max() == _TIME)
        names = pl.DataFrame({"key": codes.to_physical().cast(pl.Int64), "code": codes.cast(pl.String)})
        for totals, table in (
            (self._codes, count_subjects(keys, subject_ids, conditions)),
            (self._slots, slot_counts.with_columns(pl.col("slot").replace(-1, None))),
            (self._years, count_pairs(keys[is_timed], years[is_timed], ["key", "year", "event_count"])),
        ):
            totals.add_table(names.join(table, "key").drop("key"))
        for totals, table in (
            (self._last_midnights, last_events.group_by("code", "time").agg(event_count=pl.count("day"))),
            (self._old_times, _count_old_times(rows.lazy().drop_nulls("real_time")).collect()),
        ):
            totals.add_table(table.cast({"code": pl.String}))

    def _observe_subjects(self, events: pl.DataFrame, subjects: pl.DataFrame) -> None:
        first_time, last_time = pl.col("first_time"), pl.col("last_time")
        offset_ids = events.filter(time_kind=OFFSET)["subject_id"].unique().implode()
        is_relative = pl.col("subject_id").is_in(offset_ids) | (
            pl.col("has_offset_zero") & (last_time < calendar.OFFSET_LIMIT)
        )
        is_placeholder = calendar.is_past_placeholder(first_time, last_time)
        is_relative |= (calendar.is_origin(first_time) & ~is_placeholder) | (
            calendar.is_placeholder_date(first_time) & ~is_placeholder
        )
        kind = pl.when(is_relative).then(pl.lit("relative")).otherwise(pl.lit("calendar"))
        kind = pl.when(calendar.is_placeholder_date(last_time)).then(pl.lit("placeholder")).otherwise(kind)
        self._subjects.add_table(subjects.drop_nulls("last_time").group_by(kind=kind).len("subject_count"))
        if events["utc_offset_seconds"].count():
            self.observe_offsets(events.remove(times.IS_PERIOD))

    def observe_offsets(self, instants: pl.DataFrame) -> None:
        """`instants` has `time` and `utc_offset_seconds`."""
        self.offsets.update(list_offsets(instants))

    def create_proposal(self, rules: DataRules, batch: int) -> Proposal:
        """A line is proposed once. Only a later batch may turn a static code into a timed one."""
        sections = rules.list_sections(batch)
        own_sections = (item for item in rules.proposed if item.batch == batch)
        decided_codes = [code for item in own_sections for code in (*item.static_codes, *item.timed_codes)]

        def select_new(
            codes: Iterable[str], *fields: str, stated_fields: Iterable[str] = ()
        ) -> tuple[str, ...]:
            if not (codes := list(codes)):
                return ()
            listed = [code for section in sections for field in fields for code in getattr(section, field)]
            listed += [code for field in stated_fields for code in getattr(rules.stated, field)]
            keys = set(map(normalize_spelling, listed + decided_codes))
            return tuple(sorted(code for code in codes if normalize_spelling(code) not in keys))

        counts = self.count_missing_times()
        is_timed = pl.col("untimed_count") == 0
        lossy = counts.filter("has_lost_times")
        # A static code stays so, unless the batch has it during stays.
        is_late = _has_stay_times(pl.col("late_count"), pl.col("untimed_count"))
        lossy_codes = [
            *select_new(lossy.filter(is_late)["code"], "timed_codes", stated_fields=["static_codes"]),
            *select_new(lossy.remove(is_late)["code"], "timed_codes", "static_codes"),
        ]
        timed, static = (
            select_new(counts.filter(condition)["code"], "timed_codes", "static_codes")
            for condition in (is_timed, ~is_timed & ~pl.col("has_lost_times"))
        )
        outliers, date_codes = self._find_outliers(), self._list_date_codes()
        time_codes = set() if rules.stated.midnight else set(self._list_hourly_codes()).difference(date_codes)
        proposal = Proposal(
            batch=batch,
            time_zones=list_new_zones(rules, self.offsets),
            date_codes=select_new(date_codes, "date_codes", stated_fields=["time_codes"]),
            time_codes=select_new(time_codes, "date_codes", "time_codes"),
            static_codes=static,
            timed_codes=tuple(sorted({*timed, *lossy_codes})),
            flag_codes=select_new(self.words.list_none_codes(), "flag_codes", "measurement_codes"),
            measurement_codes=select_new(self.words.list_mixed_codes(), "flag_codes", "measurement_codes"),
            placeholder_times={code: outliers[code] for code in select_new(outliers, "placeholder_times")},
        )
        has_line = any(getattr(section, "times", None) for section in sections)
        return (
            replace(proposal, times="calendar") if self._has_calendar_times() and not has_line else proposal
        )

    def count_missing_times(self) -> pl.DataFrame:
        """Count each `code`'s subjects with and without times, with those of the codes that map to the same.

        `has_lost_times` marks a code whose events without a time are not static: its other events are as
        common, or occur during a stay, or those of its family do.
        """
        untimed, timed, late = map(pl.col, ("untimed_count", "timed_count", "late_count"))
        counts = self._codes.merge_tables()
        names = list(map(self._get_mapped_code, counts["code"]))
        counts = counts.with_columns(
            key=pl.Series(map(normalize_spelling, names), dtype=pl.String),
            family=pl.Series([get_family_prefix(name) or None for name in names], dtype=pl.String),
        ).with_columns(pl.col("^.*_count$").sum().over("key"))
        has_lost_times = (untimed > 0) & ((timed >= untimed) | _has_stay_times(late, untimed))
        # A rare diagnosis may have lost all of its times. The other codes of its family show that.
        has_family = pl.col("family").is_not_null() & ~pl.col("code").is_in(self.words.list_valued_codes())
        family_late = ((has_lost_times & has_family) * late).max().over("family")
        is_in_lossy_family = has_family & (untimed > 0) & _has_stay_times(family_late, untimed)
        return counts.with_columns(has_lost_times=has_lost_times | is_in_lossy_family)

    def count_midnights(self) -> dict[str, int]:
        return dict(self._slots.merge_tables().filter(slot=0).select("code", "event_count").iter_rows())

    def _list_date_codes(self) -> list[str]:
        slots, count, slot = self._slots.merge_tables(), pl.col("event_count"), pl.col("slot")
        # An export from 00:00 to 00:00 has that time once more than the others.
        last = self._last_midnights.merge_tables().filter(_TIME.max() == _TIME)
        slots = slots.join(last.select("code", last_count=count), "code", "left")
        midnight_count = (
            (count - pl.col("last_count").fill_null(0).clip(upper_bound=count // 2)).filter(slot == 0).sum()
        )
        has_whole_days = count.filter(slot.ne_missing(0)).sum() <= _STRAY_TIME_FRACTION * midnight_count
        if slots.select(has_whole_days).item() and not self._has_calendar_times():
            return []  # Hours 0, 24 and 48 are no dates.
        # The events between the half hours count as spread over those minutes.
        rate = pl.when(slot.is_null()).then((count / _OTHER_MINUTE_COUNT).ceil()).when(slot > 0).then(count)
        peak = rate.max().fill_null(0)
        limit = pl.min_horizontal(_MIDNIGHT_RATIO * peak, peak + _STANDARD_ERROR_LIMIT * peak.sqrt())
        is_dated = (midnight_count > limit) & (midnight_count >= _MINIMUM_DATE_COUNT)
        return slots.group_by("code").agg(is_dated=is_dated).filter("is_dated")["code"].to_list()

    def _list_hourly_codes(self) -> list[str]:
        """List the codes whose times are rounded to the hour, and whose 00:00 is an ordinary one of those."""
        count, slot = pl.col("event_count"), pl.col("slot")
        peak = count.filter(slot.is_in(_NIGHT_SLOTS)).max().fill_null(0)
        is_hourly = (
            (count.filter(slot > 0).sum() >= _MINIMUM_HOURLY_COUNT)
            & (count.filter(slot.is_null()).sum() <= _STRAY_TIME_FRACTION * count.sum())
            & (count.filter(slot == 0).sum() <= peak + _TIME_STANDARD_ERROR_LIMIT * peak.sqrt())
            & (peak > 0)
        )
        slots, subject_count = (
            self._slots.merge_tables(),
            self._subjects.merge_tables()["subject_count"].sum(),
        )
        is_rounded = slots.select(
            count.filter(slot.is_not_null()).sum() >= _HOURLY_FRACTION * count.sum()
        ).item()
        if not (is_rounded and subject_count >= _MINIMUM_HOURLY_SUBJECT_COUNT and self._has_calendar_times()):
            return []
        return slots.group_by("code").agg(is_hourly=is_hourly).filter("is_hourly")["code"].to_list()

    def _has_calendar_times(self) -> bool:
        counts = dict(self._subjects.merge_tables().iter_rows())
        other_count = counts.get("relative", 0) + counts.get("placeholder", 0) / _PLACEHOLDER_ONLY_RATIO
        return bool(counts.get("calendar", 0) > other_count)

    def _find_outliers(self) -> dict[str, datetime]:
        """Find each code's time that is years before its other events, and is shared or starts a decade."""
        candidates = self._old_times.merge_tables()
        is_round = pl.any_horizontal(
            calendar.is_origin(_TIME + timedelta(hours=hours)) for hours in (-12, 0, 14)
        )
        outliers = (
            candidates.filter((pl.col("subject_count") >= _MINIMUM_OUTLIER_COUNT) | is_round)
            .join(self._years.merge_tables(), "code")
            .filter(pl.col("year_right") < pl.col("year") + _OUTLIER_YEAR_COUNT)
            .group_by(candidates.columns)
            .agg(pl.sum("event_count_right"))
            .filter(3 * pl.col("event_count") > 2 * pl.col("event_count_right"))
            .sort("subject_count", "time")
        )
        return dict(outliers.select("code", "time").iter_rows())


def list_offsets(instants: pl.DataFrame) -> list[tuple[date, int]]:
    """List each date in UTC with each offset that was written on it."""
    real = instants.lazy().remove(calendar.is_placeholder_date(_TIME))
    return real.select(_TIME.dt.date(), "utc_offset_seconds").drop_nulls().unique().collect().rows()


def list_new_zones(rules: DataRules, offsets: Iterable[tuple[date, int]]) -> tuple[str, ...]:
    """List the zones to propose for `offsets`, unless `rules` already have one that explains them."""
    stated, names = rules.stated, [name for item in rules.proposed for name in item.time_zones]
    # A time that is written in UTC shows nothing about a zone.
    local_offsets = sorted(pair for pair in offsets if pair[1])
    if stated.time_zone or stated.standard_offset_seconds is not None or not local_offsets:
        return ()
    if any(has_offsets(name, local_offsets) for name in names):
        return ()
    return tuple(name for name in list_matching_zones(local_offsets) if name not in names)


def _select_slot() -> pl.Expr:
    """Slot 0 is 00:00, and a null slot is any time between the half hours."""
    clock = _TIME.dt.epoch("us") + 10**6 * pl.col("utc_offset_seconds").fill_null(0).cast(pl.Int64)
    slot = pl.when(clock % _MICROSECONDS_PER_SLOT == 0).then(clock // _MICROSECONDS_PER_SLOT % 48)
    return pl.when(pl.col("day").is_null()).then(slot).otherwise(0)


def _count_old_times(events: pl.LazyFrame) -> pl.LazyFrame:
    """Count each year's most common time that is long before its subject's last."""
    return (
        events.select("code", "subject_id", "last_time", time=times.START_TIME)
        .filter(pl.col("last_time") - timedelta(365 * _OUTLIER_YEAR_COUNT) > _TIME)
        .with_columns(year=_TIME.dt.year())
        .group_by("code", "year", "time")
        .agg(event_count=pl.len(), subject_count=pl.n_unique("subject_id"))
        .sort("event_count", "time")
        .unique(["code", "year"], keep="last")
    )


def _has_stay_times(late_count: pl.Expr, untimed_count: pl.Expr) -> pl.Expr:
    """Both count subjects. One subject's stray time shows nothing about the others' events."""
    return (late_count > 1) & (late_count >= _LATE_FRACTION * untimed_count)
