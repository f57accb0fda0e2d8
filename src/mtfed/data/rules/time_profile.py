"""Counting each code's subjects by the kind of their times. Every subject counts, not a sample."""

from collections.abc import Sequence
from datetime import datetime, timedelta

import polars as pl

from mtfed.data.inspection.findings import MINIMUM_DEFECT_COUNT
from mtfed.data.rules.dates import is_origin
from mtfed.data.vocabulary import get_family_prefix
from mtfed.protocol.definition import FeatureSpec

_REGISTRATION_DURATION = timedelta(hours=1)
"""A static fact with a time, such as the sex, is recorded this soon after the subject's first event."""
_LATE_FRACTION = 0.01
_OUTLIER_YEAR_COUNT = 5
_FIRST_ROW_QUANTILE = 0.1


class TimeProfiler:
    """MEDS keeps a subject's events together, so the counts of the batches add up."""

    def __init__(self, features: Sequence[FeatureSpec], rows: pl.DataFrame, spans: pl.DataFrame) -> None:
        self._features, self._first_times = features, spans.select("subject_id", "first_time")
        first_time = rows.select(pl.col("prediction_time").quantile(_FIRST_ROW_QUANTILE, "lower")).item()
        self._old_time_limit = pl.lit(first_time or datetime(1, 1, 1)) - timedelta(365 * _OUTLIER_YEAR_COUNT)
        self._subject_counts: list[pl.DataFrame] = []
        self._untimed_values: list[pl.DataFrame] = []
        self._year_counts: list[pl.DataFrame] = []
        self._old_times: list[pl.DataFrame] = []

    def add_events(self, events: pl.DataFrame) -> None:
        """`events` have `code_index`, `is_placeholder`, `is_at_birth`, `valid_time` and `valid_value`.

        An event with `has_verified_time` is no defect, but its time still shows that its code is not static.
        """
        events = events.remove(pl.col("has_verified_time"), pl.col("time").is_null())
        time, key = pl.col("valid_time"), ("code_index", "subject_id")
        series = events.group_by(key).agg(
            is_untimed=pl.col("time").has_nulls(),
            last_time=pl.when(~pl.col("is_at_birth")).then(time).max(),
            placeholder_time=pl.when("is_placeholder").then("time").min(),
        )
        self._subject_counts.append(
            series.join(self._first_times, "subject_id", "left")
            .group_by("code_index")
            .agg(
                total=pl.len(),
                untimed=pl.sum("is_untimed"),
                timed=pl.count("last_time"),
                late=(pl.col("last_time") > pl.col("first_time") + _REGISTRATION_DURATION).sum(),
                placeholder=pl.count("placeholder_time"),
                placeholder_time=pl.min("placeholder_time"),
            )
        )
        untimed = events.filter(pl.col("time").is_null()).drop_nulls("valid_value")
        self._untimed_values.append(
            untimed.group_by(key).agg(low=pl.min("valid_value"), high=pl.max("valid_value"))
        )
        timed = events.filter(time.is_not_null(), ~pl.col("is_at_birth")).select(
            *key, time, "has_verified_time", year=time.dt.year()
        )
        self._year_counts.append(timed.group_by("code_index", "year").len("event_count"))
        self._old_times.append(
            timed.filter(time < self._old_time_limit, has_verified_time=False)
            .group_by("code_index", "year", time)
            .agg(event_count=pl.len(), outlier=pl.n_unique("subject_id"))
            .sort("event_count", time)
            .unique(["code_index", "year"], keep="last")
        )

    def count_subjects(self) -> pl.DataFrame:
        """Count the subjects of each code, in total and by kind of time.

        `has_lost_times` marks a code whose events without a time are not static: its other events are as
        common, or occur during a stay. `outlier` counts the subjects that share `outlier_time`, which is
        years before the code's other events and the rows. `ignores_outlier` marks one that is too rare to
        show a defect of the export, but is a date that software writes for an unknown time.
        """
        untimed, timed, late = map(pl.col, ("untimed", "timed", "late"))
        repeated = (
            pl.concat(self._untimed_values)
            .group_by("code_index", "subject_id")
            .agg(repeated=pl.max("high") > pl.min("low"))
            .group_by("code_index")
            .agg(pl.sum("repeated"))
        )
        counts = (
            pl.concat(self._subject_counts)
            .group_by("code_index")
            .agg(pl.exclude("placeholder_time").sum(), pl.min("placeholder_time"))
            .join(repeated, "code_index", "left")
            .join(self._find_outliers(), "code_index", "left")
            .with_columns(
                pl.col("repeated", "outlier").fill_null(0),
                has_lost_times=(untimed > 0) & ((timed >= untimed) | _has_stay_times(late, untimed)),
            )
        )
        # A rare diagnosis may have lost all of its times. The other codes of its family show that.
        families = [
            (get_family_prefix(spec.code) or None) if spec.mean is None else None for spec in self._features
        ]
        family = pl.lit(pl.Series(families, dtype=pl.String)).gather(pl.col("code_index"))
        family_late = (pl.col("has_lost_times") * late).max().over(family)
        is_in_lossy_family = family.is_not_null() & _has_stay_times(family_late, untimed)
        return counts.with_columns(
            has_lost_times=pl.col("has_lost_times") | ((untimed > 0) & is_in_lossy_family),
            ignores_outlier=pl.col("outlier").is_between(1, MINIMUM_DEFECT_COUNT - 1),
        ).sort("code_index")

    def _find_outliers(self) -> pl.DataFrame:
        time, year = pl.col("valid_time"), pl.col("year")
        candidates = pl.concat(self._old_times).group_by("code_index", "year", time).sum()
        years = pl.concat(self._year_counts).group_by("code_index", "year").sum()
        is_near = pl.col("year_right") < year + _OUTLIER_YEAR_COUNT
        is_round = (
            is_origin(time) | is_origin(time + timedelta(hours=14)) | is_origin(time - timedelta(hours=12))
        )
        return (
            candidates.filter((pl.col("outlier") >= MINIMUM_DEFECT_COUNT) | is_round)
            .join(years, "code_index")
            .filter(is_near)
            .group_by(candidates.columns)
            .agg(pl.sum("event_count_right"))
            .filter(3 * pl.col("event_count") > 2 * pl.col("event_count_right"))
            .sort("outlier", time)
            .unique("code_index", keep="last")
            .select("code_index", "outlier", outlier_time=time)
        )


def _has_stay_times(late_count: pl.Expr, untimed_count: pl.Expr) -> pl.Expr:
    """Both count subjects. One subject's stray time shows nothing about the others' events."""
    return (late_count > 1) & (late_count >= _LATE_FRACTION * untimed_count)
