"""The rows of a dataset, and the instants at which their features are computed."""

from collections.abc import Iterable

import numpy as np
import polars as pl
from numpy.typing import NDArray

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
_END_TIME = pl.col("superseded_time")
_MINIMUM_ID = -(2**63)


def expand_ranges(starts: NDArray[np.int64], lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the concatenated indexes of the ranges."""
    indexes = np.repeat(starts - (lengths.cumsum() - lengths), lengths)
    indexes += np.arange(len(indexes))
    return indexes


def sort_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Sort by `ROW_IDENTITY`. Files usually have each subject's rows in order, so only subjects move."""
    runs = rows["subject_id"].rle().struct.unnest().cast({"len": pl.Int64})
    if not runs["value"].is_sorted():
        runs = runs.with_columns(start=pl.col("len").cum_sum() - pl.col("len")).sort("value", "start")
        rows = rows.rechunk()[expand_ranges(runs["start"].to_numpy(), runs["len"].to_numpy())]
    is_ordered = (pl.col("subject_id") != pl.col("subject_id").shift()) | (_TIME.shift() < _TIME)
    return rows.rechunk() if rows.select(is_ordered.all()).item() else rows.sort(ROW_IDENTITY)


def select_date_flag(
    rows: pl.DataFrame, kinds: pl.Series, zones: HospitalZones, midnight: str | None
) -> pl.Expr:
    """Unless `midnight` decides, 00:00 UTC without a kind is a date if that makes it earlier."""
    is_date = (pl.lit(kinds) == DATE).fill_null(False)
    is_open = pl.lit(kinds).is_null() & is_midnight(_TIME)
    if midnight is None:
        times = rows.select(pl.when(is_open).then(_TIME)).to_series()
        is_open &= (pl.lit(convert_local_times(times, zones, is_latest=False)) < _TIME).fill_null(False)
    return (is_date | (is_open & (midnight != "time"))).alias(DATE_FLAG_COLUMN)


def compute_feature_times(rows: pl.DataFrame, zones: HospitalZones) -> pl.Series:
    """Return the prediction times in UTC. That of a date is the earliest that `zones` allow."""
    if DATE_FLAG_COLUMN not in rows:
        return rows["prediction_time"]
    dates = rows.select(pl.when(_IS_DATE).then(_TIME)).to_series()
    return convert_local_times(dates, zones, is_latest=False).fill_null(rows["prediction_time"])


class Timelines:
    """A subject's rows that do not see the same events each get a copy of them, under a timeline's ID.

    Where several zones are possible, dated rows get a copy in which dates end as early as the row's day
    starts, so that the row has the previous day's results. A timed row gets the dates that end latest.
    Neither has a result before it can be known.

    The rows between two versions of a corrected result get a copy that has the earlier version.
    """

    def __init__(self, rows: pl.DataFrame, zones: HospitalZones, first_id: int) -> None:
        self._rows, self._zones, self.next_id = rows, zones, first_id
        self._table: pl.DataFrame | None = None
        """`subject_id`, `DATE_FLAG_COLUMN` and `timeline_id`. None if no row is dated."""
        if DATE_FLAG_COLUMN in rows and rows[DATE_FLAG_COLUMN].any():
            table = rows.select("subject_id", _IS_DATE).unique(maintain_order=True)
            timeline_id = pl.when(_IS_DATE).then(pl.int_range(pl.len()) + first_id).otherwise("subject_id")
            self._table, self.next_id = table.with_columns(timeline_id=timeline_id), first_id + table.height
        self._version_rows: list[pl.DataFrame] = []
        """`ROW_KEY` and `timeline_id` of each row that sees an earlier version."""

    @staticmethod
    def create_empty_rows(rows: pl.DataFrame) -> pl.DataFrame:
        """Return a result of `list_moved_rows` that has no row."""
        return rows.clear().with_columns(timeline_id="subject_id", feature_time=_TIME)

    @staticmethod
    def find_first_id(subject_ids: pl.Series, moved_rows: Iterable[pl.DataFrame]) -> int:
        """Return an ID from which on no subject and no timeline of `moved_rows` has one."""
        ids = pl.concat([subject_ids, *(rows["timeline_id"] for rows in moved_rows)])
        return int(ids.filter(ids < _MINIMUM_ID + 2**40).to_numpy().max(initial=_MINIMUM_ID)) + 1

    def assign_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Repeat `events` for each timeline of their subject, with its ID as `subject_id`."""
        if self._table is not None:
            time = pl.when(_IS_DATE).then("early_time").otherwise("time")
            events = events.join(self._table, "subject_id").with_columns(subject_id="timeline_id", time=time)
            events = events.drop("timeline_id")
        if not events["superseded_time"].count():
            return events
        return pl.concat([events.filter(_END_TIME.is_null()), self._copy_versions(events)])

    def list_moved_rows(self) -> pl.DataFrame:
        """Return the rows that have a copy, with `timeline_id` and `feature_time`, after the last events."""
        keys = self._assign_zone_timelines(self._rows)
        if self._version_rows:
            keys = keys.join(pl.concat(self._version_rows), ROW_KEY, "left", maintain_order="left")
            keys = keys.with_columns(subject_id=pl.coalesce("timeline_id", "subject_id"))
        rows = self._rows.with_columns(timeline_id=keys["subject_id"], feature_time=keys["prediction_time"])
        return rows.filter(pl.col("timeline_id") != pl.col("subject_id"))

    def _assign_zone_timelines(self, rows: pl.DataFrame) -> pl.DataFrame:
        if self._table is None:
            return rows.select(ROW_KEY)
        times = compute_feature_times(rows, self._zones)
        rows = rows.join(self._table, ["subject_id", DATE_FLAG_COLUMN], maintain_order="left")
        return rows.select(subject_id="timeline_id", prediction_time=times)

    def _copy_versions(self, events: pl.DataFrame) -> pl.DataFrame:
        """Return a timeline for each span with rows in which a subject has the same earlier versions."""
        versions, key = events.filter(pl.col("time") < _END_TIME), ["subject_id", "span_start"]
        changes = pl.concat(
            versions.select("subject_id", span_start=name, change=change)
            for name, change in (("time", 1), ("superseded_time", -1))
        )
        spans = changes.group_by(key).sum().sort(key).with_columns(version_count=pl.col("change").cum_sum())
        rows = (
            self._assign_zone_timelines(self._rows)
            .filter(pl.col("subject_id").is_in(spans["subject_id"].unique().implode()))
            .sort(ROW_KEY)
            .remove(IS_REPEATED_ROW)
            .join_asof(spans, left_on=_TIME, right_on="span_start", by="subject_id", check_sortedness=False)
            .filter(pl.col("version_count") > 0)
        )
        timelines = rows.group_by(key, maintain_order=True).agg(last_time=_TIME.max())
        timelines = timelines.with_columns(timeline_id=pl.int_range(pl.len()) + self.next_id)
        self.next_id += timelines.height
        self._version_rows.append(rows.join(timelines, key).select(*ROW_KEY, "timeline_id"))
        last_time = pl.col("last_time")
        is_visible = ((pl.col("time") <= last_time) & (last_time < _END_TIME)).fill_null(True)
        copies = events.lazy().join(timelines.lazy(), "subject_id").filter(is_visible)
        return copies.with_columns(subject_id="timeline_id").select(events.columns).collect()
