"""Reading events as a pure function of one subject's rows, the rules and the schema."""

from collections.abc import Callable, Mapping, Sequence

import polars as pl

from mtfed.data.rules.code_readings import BLOOD, CodeResolver
from mtfed.data.rules.code_table import CodeTable
from mtfed.data.rules.event_times import read_times
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.result_words import Words
from mtfed.data.rules.results import convert_values, read_results
from mtfed.data.store.facts import EVENT_FACTS, TIME_TYPE, add_missing_columns
from mtfed.data.store.statuses import list_excluded_statuses
from mtfed.data.store.versions import expand_versions
from mtfed.protocol.definition import FeatureSpec

STORED_SCHEMA = pl.Schema(
    {
        **{name: kind for name, kind in EVENT_FACTS.items() if not name.startswith(("source_", "result_id"))},
        "time": TIME_TYPE,
        "batch": pl.Int32(),
    }
)
"""The input. Only `subject_id`, `time` and `code` are required."""
NORMALIZED_COLUMNS = ("subject_id", "time", "code", "numeric_value", "unit", "code_index", "early_time")
NO_RESULT = "no_result"
"""A `defect`, beside those of `mtfed.data.rules.event_times`."""

_BLOOD_PATTERN = r"(?i)^(?:(?:whole )?blood|bld|ser(?:um)?|plas(?:ma)?|全血|血[液清浆]?|[ /,]|or)+$"


class ReadRules:
    """The compiled form of the rules, the mapping and the schema. Keep it between calls, in one thread."""

    def __init__(
        self,
        rules: DataRules,
        mapping: CodeMapping,
        features: Sequence[FeatureSpec] | None,
        *,
        is_ignored: Callable[[str], bool] = lambda _: False,
        cohort_words: Mapping[str, Words] = {},
        trusts_exact_times: bool = True,
    ) -> None:
        """Without `features`, every code is kept, and `cohort_words` has each local code's numbered words.

        `trusts_exact_times` is false under a privacy budget, because a cohort decided that time kind.
        """
        self.rules, self.trusts_exact_times = rules, trusts_exact_times
        resolver = CodeResolver(rules, mapping, features, is_ignored, cohort_words)
        self.codes = CodeTable(resolver, keeps_all_codes=features is None)


def normalize_events(
    events: pl.DataFrame, rules: ReadRules, rows: pl.DataFrame | None = None
) -> pl.DataFrame:
    """Return `NORMALIZED_COLUMNS` of the events that may be features. `time` is when each is known.

    `events` have `STORED_SCHEMA`, and all rows of each of their subjects, in any order. No subject's rows
    affect another's result. `rows` has `subject_id` and `prediction_time`, which shows that an event on a
    placeholder date is no relative time.
    """
    return annotate_events(events, rules, rows).filter(pl.col("defect").is_null()).select(NORMALIZED_COLUMNS)


def annotate_events(
    events: pl.DataFrame, rules: ReadRules, rows: pl.DataFrame | None = None, *, keeps_versions: bool = False
) -> pl.DataFrame:
    """Like `normalize_events`, with the events that have a `defect`, and with columns for the inspection.

    `rejected_value` is a value outside of the schema's range. `is_assumed` marks a 00:00 that is a time of
    day only by default, `is_delayed` one that is read as a date, and `is_date` every date. With
    `keeps_versions`, each earlier version of a corrected result is a row, which has a `superseded_time`.
    """
    codes = rules.codes
    codes.limit_size()
    events = expand_versions(add_missing_columns(events, STORED_SCHEMA), rules.rules)
    events = remove_excluded_rows(events, rules.rules)
    events = events.select(*STORED_SCHEMA, "superseded_time", suffix=pl.lit(None, pl.String))
    if events["modifier"].count():
        events = events.with_columns(modifier=normalize_modifier(pl.col("modifier")))
    events = read_results(events, codes)
    is_empty = codes.get("needs_result") & pl.col("numeric_value").is_null() & pl.col("text_value").is_null()
    times = read_times(events, rules.rules, codes, rows, trusts_exact_times=rules.trusts_exact_times)
    annotated = events.select(
        "subject_id",
        *times.drop("defect"),
        codes.get("mapped_code").alias("code"),
        *convert_values(events, codes),
        codes.get("mapped_unit").alias("unit"),
        codes.get("code_index"),
        "key_index",
        "superseded_time",
        codes.get("static_source"),
        defect=pl.when(is_empty).then(pl.lit(NO_RESULT)).otherwise(times["defect"]),
        stored_time="time",
        local_code="code",
        ignored_modifier=pl.when(codes.get("ignores_modifier")).then("modifier"),
    )
    annotated = annotated.drop_nulls("code")
    return annotated if keeps_versions else annotated.filter(pl.col("superseded_time").is_null())


def normalize_modifier(modifier: pl.Expr) -> pl.Expr:
    """Blood, serum and plasma are one specimen."""
    name = modifier.str.strip_chars()
    return pl.when(name.str.contains(_BLOOD_PATTERN)).then(pl.lit(BLOOD)).when(name != "").then(name)


def remove_excluded_rows(events: pl.DataFrame, rules: DataRules) -> pl.DataFrame:
    """Remove the rows whose `status` says that they are no result, such as a dose that was not given."""
    if not events["status"].count():
        return events
    excluded = list_excluded_statuses(events["status"], rules.stated)
    return events.remove(pl.col("status").is_in(excluded.implode()))
