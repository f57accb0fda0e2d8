"""Reading events as a pure function of one subject's rows, the rules and the schema."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import polars as pl

from mtfed.data.rules.arrays import NULL_TIME, Array, Mask, Strings, TextCache, create_series, read_array
from mtfed.data.rules.clock import Clock, compute_result_times
from mtfed.data.rules.code_readings import BLOOD, CodeResolver
from mtfed.data.rules.code_table import CodeTable
from mtfed.data.rules.event_times import NO_TIME, PLACEHOLDER, TimedEvents, read_times
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import DataRules
from mtfed.data.rules.result_words import Words
from mtfed.data.rules.results import ResultReader, convert_values
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.store.facts import EVENT_FACTS, TIME_TYPE, add_missing_columns
from mtfed.data.store.statuses import list_excluded_statuses
from mtfed.data.store.versions import expand_versions, has_versions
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

_DEFECTS = pl.Series("defect", [None, NO_RESULT, PLACEHOLDER, NO_TIME])
_READING_COLUMNS = {
    "code": "mapped_code",
    "unit": "mapped_unit",
    "local_code": "code",
    **{name: name for name in ("code_index", "static_source", "ignored_modifier")},
}
"""The columns of `annotate_events` that are those of the `CodeTable`."""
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
        self.results = ResultReader(self.codes)
        self.modifiers = TextCache(
            lambda texts: texts.to_frame("text").with_columns(name=normalize_modifier(pl.col("text")))
        )
        self._statuses = TextCache(
            lambda texts: pl.DataFrame(
                {
                    "text": texts,
                    "is_excluded": texts.is_in(list_excluded_statuses(texts, rules.stated).implode()),
                }
            )
        )

    def find_excluded_rows(self, statuses: Strings) -> Mask:
        return np.array(self._statuses.get_columns(statuses.values)["is_excluded"], np.bool_)[
            statuses.indexes
        ]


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
    rules.codes.limit_size()
    if has_versions(events):
        events = expand_versions(add_missing_columns(events, STORED_SCHEMA), rules.rules)
    if "status" in events and events["status"].count():
        events = events.filter(~rules.find_excluded_rows(Strings.from_frame(events, "status")))
    code, modifier = Strings.from_frame(events, "code"), Strings.from_frame(events, "modifier")
    modifier = Strings(rules.modifiers.get_columns(modifier.values)["name"], modifier.indexes)
    results = rules.results.read_results(events, code, modifier)
    zones, readings = HospitalZones.from_events(events, rules.rules), results.readings
    # A slice makes no copies.
    stored_rows = results.rows if len(results.rows) > events.height else slice(None)
    is_midnight_time = rules.rules.stated.midnight == "time"
    timed = TimedEvents(
        events["subject_id"].to_numpy()[stored_rows],
        code.indexes[stored_rows],
        np.nan_to_num(read_array(events, "batch", np.float64("nan"))[stored_rows]),
        Clock.from_events(events).select_rows(stored_rows),
        compute_result_times(events, zones, is_midnight_time=is_midnight_time)[stored_rows],
        readings,
    )
    columns = {
        "subject_id": timed.subject_ids,
        **read_times(timed, rules.rules, zones, rows, trusts_exact_times=rules.trusts_exact_times),
        **convert_values(results.values, readings),
        "key_index": readings.key_indexes.astype(np.uint32),
        "superseded_time": read_array(events, "superseded_time", NULL_TIME)[stored_rows],
        "stored_time": timed.clock.time,
    }
    is_empty = readings["needs_result"] & np.isnan(results.values) & ~results.has_text
    defects = (is_empty, columns.pop("is_placeholder"), columns.pop("lacks_time"))
    columns["defect"] = np.select(defects, np.arange(1, len(_DEFECTS), dtype=np.uint32), np.uint32(0))
    is_kept = readings["mapped_code"] & (keeps_versions | np.isnat(columns["superseded_time"]))
    return _create_frame(
        columns if is_kept.all() else {name: values[is_kept] for name, values in columns.items()}, rules.codes
    )


def _create_frame(columns: Mapping[str, Array], codes: CodeTable) -> pl.DataFrame:
    series = {name: create_series(name, values) for name, values in columns.items()}
    series["defect"] = _DEFECTS[series["defect"]]
    for name, source in _READING_COLUMNS.items():
        series[name] = codes.table[source][series["key_index"]].alias(name)
    return pl.DataFrame(list(series.values()))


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
