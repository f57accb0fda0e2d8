"""The earlier versions of a corrected result. Each is valid from its `known_time` until the next one's.

They are a list in the current row. Other tools therefore read one row per result, and whatever replaces,
restores or erases that row does the same to its versions.
"""

import polars as pl

from mtfed.data.rules.arrays import create_series
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.clock import compute_result_times
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import EVENT_FACTS, TIME_TYPE, is_birth, select_period_end, subtract_offset

VERSIONS_COLUMN = "previous_versions"
VERSION_SCHEMA = pl.Schema(
    {
        **{
            name: kind
            for name, kind in EVENT_FACTS.items()
            if not name.startswith(("subject_id", "source_", "result_id"))
        },
        "time": TIME_TYPE,
        "batch": pl.Int32(),
    }
)
VERSIONS_TYPE = pl.List(pl.Struct(VERSION_SCHEMA))
KNOWN_END_TIME = subtract_offset(
    select_period_end(pl.col("known_time"), pl.col("known_time_kind")), pl.col("known_utc_offset_seconds")
)


def has_versions(rows: pl.DataFrame) -> bool:
    return VERSIONS_COLUMN in rows and bool(rows[VERSIONS_COLUMN].count())


def list_versions(rows: pl.DataFrame, key: str) -> pl.DataFrame:
    """Return the column `key` and `VERSION_SCHEMA` for each earlier version of `rows`."""
    if not has_versions(rows):
        return pl.DataFrame(schema={key: rows.schema[key], **VERSION_SCHEMA})
    versions = rows.select(key, VERSIONS_COLUMN).drop_nulls(VERSIONS_COLUMN)
    return versions.explode(VERSIONS_COLUMN).unnest(VERSIONS_COLUMN)


def attach_versions(rows: pl.DataFrame, versions: pl.DataFrame) -> pl.DataFrame:
    """Add each of `versions` to the row whose index is its `target`, if it was known before that row."""
    if not versions.height:
        return rows
    indexed = rows.with_row_index("target")
    has_history = ~is_maximum_date(pl.col("known_time")) & ~is_birth(pl.col("code"))
    limits = indexed.filter(has_history).select("target", limit=KNOWN_END_TIME)
    versions = versions.select("target", *VERSION_SCHEMA).cast(VERSION_SCHEMA)
    lists = (
        pl.concat([list_versions(indexed, "target"), versions])
        .unique(["target", "known_time", "numeric_value", "text_value"], keep="first", maintain_order=True)
        .join(limits, "target", maintain_order="left")
        .filter(pl.col("limit") > KNOWN_END_TIME)
        .sort(KNOWN_END_TIME, maintain_order=True)
        .group_by("target")
        .agg(pl.struct(VERSION_SCHEMA.names()).alias(VERSIONS_COLUMN))
    )
    if not lists.height:
        return rows
    indexed = indexed.drop(VERSIONS_COLUMN, strict=False)
    return indexed.join(lists, "target", "left", maintain_order="left").drop("target")


def expand_versions(events: pl.DataFrame, rules: DataRules) -> pl.DataFrame:
    """Add a row for each earlier version, with the `superseded_time` at which the next one is known."""
    events = events.with_columns(superseded_time=pl.lit(None, TIME_TYPE))
    current = events.drop_nulls(VERSIONS_COLUMN).with_row_index("result_index")
    chains = pl.concat(
        [
            list_versions(current, "result_index"),
            current.select("result_index", *VERSION_SCHEMA).cast(VERSION_SCHEMA),
        ]
    )
    zones = HospitalZones.from_events(events, rules)
    chains = chains.with_columns(
        create_series(
            "result_time",
            compute_result_times(chains, zones, is_midnight_time=rules.stated.midnight == "time"),
        )
    )
    key = ["result_index", "result_time"]
    ends = chains.select(key).unique().sort(key)
    ends = ends.with_columns(superseded_time=pl.col("result_time").shift(-1).over("result_index"))
    earlier = (
        chains.head(-current.height)
        .join(ends.drop_nulls(), key, maintain_order="left")
        .join(current.select("result_index", "subject_id"), "result_index", maintain_order="left")
    )
    return pl.concat([events.drop(VERSIONS_COLUMN), earlier.drop(key)], how="diagonal")
