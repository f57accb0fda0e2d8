"""The rules of `mtfed.data.rules.clock` for Polars frames, for the import and the proposals."""

import polars as pl

from mtfed.data.rules import clock
from mtfed.data.rules.arrays import create_series, factorize_integers
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import PERIOD_LENGTHS

IS_PERIOD = pl.col("time_kind").is_in(list(PERIOD_LENGTHS)).fill_null(False)
START_TIME = pl.when(IS_PERIOD).then("local_time").otherwise("time")
"""`Clock.start_time`"""


def summarize_subjects(events: pl.DataFrame, is_birth: pl.Expr) -> pl.DataFrame:
    """Return the columns of `Subjects`."""
    subjects = clock.Subjects.from_events(
        *factorize_integers(events["subject_id"].to_numpy()),
        clock.Clock.from_events(events),
        events.select(is_birth.fill_null(False)).to_series().to_numpy(),
    )
    return pl.DataFrame([create_series(name, values) for name, values in vars(subjects).items()])


def is_at_birth(events: pl.DataFrame) -> pl.Series:
    """`events` have their subject's `birth_time`."""
    return pl.Series(clock.Clock.from_events(events).is_at_birth(events["birth_time"].to_numpy()))


def find_midnight_days(events: pl.DataFrame, zones: HospitalZones) -> pl.Series:
    return create_series("day", clock.Clock.from_events(events).find_midnight_days(zones))


def convert_local_times(times: pl.Series, zones: HospitalZones, *, is_latest: bool) -> pl.Series:
    if not zones.names or not times.count():
        return times
    return create_series(times.name, clock.convert_local_times(times.to_numpy(), zones, is_latest=is_latest))
