"""The rows of a dataset, and the instants at which their features are computed."""

from dataclasses import dataclass

import polars as pl

from mtfed.data.rules.calendar import is_midnight
from mtfed.data.rules.times import convert_local_times
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import DATE, TIME_TYPE

ROW_KEY = ["subject_id", "prediction_time"]
ROW_SCHEMA = pl.Schema({"subject_id": pl.Int64(), "prediction_time": TIME_TYPE})
DATE_FLAG_COLUMN = "mtfed_is_date"
"""In memory, and only for data in UTC: whether a prediction time is the start or end of a local day."""
ROW_IDENTITY = [*ROW_KEY, f"^{DATE_FLAG_COLUMN}$"]
IS_REPEATED_ROW = pl.all_horizontal(pl.col(name).eq_missing(pl.col(name).shift()) for name in ROW_IDENTITY)
"""For a table sorted by `ROW_IDENTITY`. A hash table of 10 million keys needs several times the memory."""

_TIME, _IS_DATE = pl.col("prediction_time"), pl.col(DATE_FLAG_COLUMN)


def select_date_flag(
    rows: pl.DataFrame, kinds: pl.Series, zones: HospitalZones, midnight: str | None
) -> pl.Expr:
    """Unless `midnight` decides, 00:00 UTC without a kind is a date if that makes it earlier."""
    is_date = (pl.lit(kinds) == DATE).fill_null(False)
    is_open = pl.lit(kinds).is_null() & is_midnight(_TIME)
    if midnight is None:
        times = rows.select(pl.when(is_open).then(_TIME)).to_series()
        is_open &= (pl.lit(zones.compute_starts(times, is_latest=False)) < _TIME).fill_null(False)
    return (is_date | (is_open & (midnight != "time"))).alias(DATE_FLAG_COLUMN)


def compute_feature_times(rows: pl.DataFrame, zones: HospitalZones) -> pl.Series:
    """Return the prediction times in UTC. That of a date is the earliest that `zones` allow."""
    if DATE_FLAG_COLUMN not in rows:
        return rows["prediction_time"]
    dates = rows.select(pl.when(_IS_DATE).then(_TIME)).to_series()
    return convert_local_times(dates, zones, is_latest=False).fill_null(rows["prediction_time"])


@dataclass(frozen=True)
class Timelines:
    """Where several zones are possible, a subject's dated rows get a second copy of its events.

    In that copy, dates end as early as the row's day starts, so that the row has the previous day's results.
    A timed row gets the dates that end latest. Neither has a result before it can be known.
    """

    zones: HospitalZones
    table: pl.DataFrame | None
    """`subject_id`, `DATE_FLAG_COLUMN` and `timeline_id`. None if every subject has one timeline."""

    @classmethod
    def from_rows(cls, rows: pl.DataFrame, zones: HospitalZones) -> "Timelines":
        if DATE_FLAG_COLUMN not in rows or not rows[DATE_FLAG_COLUMN].any():
            return cls(zones, None)
        table = rows.select("subject_id", _IS_DATE).unique(maintain_order=True)
        return cls(zones, table.with_columns(timeline_id=pl.int_range(pl.len())))

    def assign_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Repeat `events` for each timeline of their subject, with its ID as `subject_id`."""
        if self.table is None:
            return events
        time = pl.when(_IS_DATE).then("early_time").otherwise("time")
        return events.join(self.table, "subject_id").with_columns(subject_id="timeline_id", time=time)

    def assign_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return `ROW_KEY` with the timeline's ID, and with the time of the features."""
        if self.table is None:
            return rows.select(ROW_KEY)
        times = compute_feature_times(rows, self.zones)
        rows = rows.join(self.table, ["subject_id", DATE_FLAG_COLUMN], maintain_order="left")
        return rows.select(subject_id="timeline_id", prediction_time=times)
