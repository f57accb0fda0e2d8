"""Statistics of a dataset's events, collected in one pass. They stay at the site, and change no feature."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.grouping import count_subjects
from mtfed.data.labels.labelled_rows import LabelledRows
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.event_times import NO_TIME, PLACEHOLDER
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.normalization import NO_RESULT
from mtfed.data.scaling import SENTINELS
from mtfed.data.totals import Totals
from mtfed.protocol.definition import FeatureSpec

DEFECT_FRACTION_LIMIT = 0.05
"""If this fraction of a code's subjects has a result with an invalid time, the data is refused."""
SAMPLE_SUBJECT_COUNT = 500
_SAMPLE_KEY = ("code_index", "unit")
_READING_KEY = ("local_code", "code_index", "ignored_modifier", "static_source")
_IS_STATED = pl.col("static_source").eq_missing("stated")
_SUBJECT_HASH = pl.col("subject_id").hash()
_DEFECT, _TIME, _VALUE = pl.col("defect"), pl.col("time"), pl.col("numeric_value")


@dataclass(frozen=True, kw_only=True)
class Profile:
    features: Sequence[FeatureSpec]
    verified_indexes: frozenset[int]
    """The codes whose values the mapping exempts from the inspection."""
    unknown_mapped_codes: Sequence[str]
    """The codes that the mapping produces and the schema lacks."""
    mapping: CodeMapping
    rows: pl.DataFrame
    """`LabelledRows.summarize_subjects` of the rows to train on or to score."""
    subjects: pl.DataFrame
    """One row per subject that has an event. Only `minimum_unmatched_time` covers other codes."""
    series: pl.DataFrame
    """For each code with a mean and each unit, one row each for up to `SAMPLE_SUBJECT_COUNT` subjects."""
    time_counts: pl.DataFrame
    """By `code_index`, the number of subjects, in total and with each defect of their times."""
    readings: pl.DataFrame
    """By `local_code`, `code_index` and `ignored_modifier`, how many events are read in an uncertain way."""
    codes: pl.DataFrame
    """Each `code_index` that has an event, and the `timed_count` of those."""
    static_events: pl.DataFrame
    """The events without a time or at the birth, except those that the user states as static."""
    unmatched_event_counts: Counter[str]
    unmatched_value_counts: Counter[str]
    """The number of events, and of events with a value, for each code outside the schema."""
    matched_value_count: int

    @property
    def absent_subject_ids(self) -> pl.Series:
        """The subjects of `rows` that have no event at all."""
        subject_ids = self.rows["subject_id"]
        return subject_ids.filter(~subject_ids.is_in(self.subjects["subject_id"].implode()))


class EventProfiler:
    def __init__(self, features: Sequence[FeatureSpec], mapping: CodeMapping) -> None:
        self._features, self._mapping = features, mapping
        self._rows: list[pl.DataFrame] = []
        code_index = pl.col("code_index")
        self._mean = pl.lit(pl.Series([spec.mean for spec in features], dtype=pl.Float64)).gather(code_index)
        self._std = pl.lit(pl.Series([spec.std for spec in features], dtype=pl.Float64)).gather(code_index)
        self._is_birth = code_index.is_in(
            [index for index, spec in enumerate(features) if spec.code.startswith(BIRTH_CODE)]
        )
        self._subjects, self._series = Totals(["subject_id"]), Totals([*_SAMPLE_KEY, "subject_id"])
        self._times, self._unmatched = Totals(["code_index"]), Totals(["code"])
        self._readings, self._codes = Totals(_READING_KEY), Totals(["code_index"])
        self._static_events: list[pl.DataFrame] = []
        self._hash_limits = pl.DataFrame(
            schema={"code_index": pl.UInt16, "unit": pl.String, "hash_limit": pl.UInt64}
        )

    def get_tables(self) -> dict[str, pl.DataFrame]:
        """Return the state that `restore_tables` needs, after `build_profile`."""
        tables = {name: totals.merge_tables() for name, totals in self._list_totals().items()}
        return tables | {
            "static_events": pl.concat(self._static_events),
            "hash_limits": self._hash_limits,
            "row_summaries": self._rows[0],
        }

    def restore_tables(
        self, tables: Mapping[str, pl.DataFrame], changed_ids: pl.Series, relabelled_ids: pl.Series
    ) -> None:
        """Continue from `tables`, without the events of `changed_ids` and the rows of `relabelled_ids`.

        The tables by code cannot omit the earlier events.
        """
        self._rows = [tables["row_summaries"].remove(pl.col("subject_id").is_in(relabelled_ids.implode()))]
        is_changed = pl.col("subject_id").is_in(changed_ids.implode())
        for name, totals in self._list_totals().items():
            totals.replace_tables(
                tables[name].remove(is_changed) if "subject_id" in tables[name] else tables[name]
            )
        self._static_events = [tables["static_events"].remove(is_changed)]
        self._hash_limits = tables["hash_limits"]

    def _list_totals(self) -> dict[str, Totals]:
        return {
            "subjects": self._subjects,
            "series": self._series,
            "times": self._times,
            "unmatched": self._unmatched,
            "readings": self._readings,
            "codes": self._codes,
        }

    def add_events(self, events: pl.DataFrame) -> None:
        """Record a result of `annotate_events`. There must be at least one, which may be empty."""
        time = pl.col("valid_time")
        # A value outside of the schema's range is no feature, but it is evidence of another unit.
        value = pl.coalesce(_VALUE, "rejected_value")
        is_sentinel = value.is_in(SENTINELS) & ((value - self._mean).abs() > self._std)
        frame = events.drop_nulls("code_index") if events["code_index"].has_nulls() else events
        frame = frame.with_columns(
            value,
            valid_time=pl.when(~self._is_birth & _DEFECT.ne_missing(PLACEHOLDER)).then(_TIME),
            valid_value=pl.when(self._mean.is_not_null() & value.is_finite() & ~is_sentinel).then(value),
        )
        matched, unmatched = frame.lazy(), events.lazy().filter(pl.col("code_index").is_null())
        keys, is_result = _count_keys(frame), _DEFECT.ne_missing(NO_RESULT)
        counts = count_subjects(
            frame["code_index"].to_numpy(),
            frame["subject_id"].to_numpy(),
            {"subject_count": frame.select(is_result).to_series().to_numpy()},
        )
        self._times.add_table(counts.select("subject_count", code_index=pl.col("key").cast(pl.UInt16)))
        self._readings.add_table(
            keys.filter(pl.col("event_count") > 0).drop("key_index", "unit", "timed_count")
        )
        self._codes.add_table(keys.select("code_index", "timed_count"))
        queries = [
            (
                self._unmatched,
                unmatched.group_by("code").agg(event_count=pl.len(), value_count=_VALUE.is_finite().sum()),
            ),
            # The events at a birth, such as the sex, count as static.
            (
                self._subjects,
                unmatched.group_by("subject_id").agg(
                    minimum_unmatched_time=pl.when(~pl.col("is_at_birth")).then(_TIME).min()
                ),
            ),
            (
                self._subjects,
                matched.filter(_DEFECT.ne_missing(PLACEHOLDER))
                .group_by("subject_id")
                .agg(static_count=time.null_count(), timed_count=time.count(), minimum_time=time.min()),
            ),
            (self._times, _count_defects(matched.filter(is_result))),
        ]
        for totals, query in queries:
            totals.add_table(query.collect())
        if self._series.add_table(self._summarize_series(matched, keys).collect()):
            self._sample_series()
        is_static = (
            (_TIME.is_null() | pl.col("is_at_birth")) & _DEFECT.is_null() & ~self._is_birth & ~_IS_STATED
        )
        self._static_events.append(
            matched.filter(is_static).group_by("code_index", "subject_id").agg(_VALUE.max()).collect()
        )

    def _summarize_series(self, events: pl.LazyFrame, keys: pl.DataFrame) -> pl.LazyFrame:
        keys = keys.filter(self._mean.is_not_null()).join(
            self._hash_limits, _SAMPLE_KEY, "left", nulls_equal=True
        )
        limits = keys.select("key_index", pl.col("hash_limit").fill_null(2**64 - 1))
        limit = pl.col("key_index").replace_strict(*limits, default=0, return_dtype=pl.UInt64)
        events = events.filter(limit >= _SUBJECT_HASH, self._mean.is_not_null())
        value, time = pl.col("valid_value").cast(pl.Float64), pl.col("valid_time")
        return events.group_by(*_SAMPLE_KEY, "subject_id").agg(
            value_count=value.count(),
            value_sum=value.sum(),
            number_count=_VALUE.is_finite().sum(),
            minimum_value=value.min(),
            maximum_value=value.max(),
            minimum_time=time.min(),
            maximum_time=time.max(),
        )

    def _sample_series(self) -> pl.DataFrame:
        """Keep the subjects with the lowest hashes."""
        series = self._series.merge_tables().with_columns(
            rank=_SUBJECT_HASH.rank("ordinal").over(_SAMPLE_KEY)
        )
        self._hash_limits = series.filter(rank=SAMPLE_SUBJECT_COUNT).select(
            *_SAMPLE_KEY, hash_limit=_SUBJECT_HASH
        )
        self._series.replace_tables(
            sample := series.filter(pl.col("rank") <= SAMPLE_SUBJECT_COUNT).drop("rank")
        )
        return sample

    def build_profile(self, rows: LabelledRows) -> Profile:
        subjects = self._subjects.merge_tables()
        self._rows = [
            pl.concat([rows.summarize_subjects(subjects), *self._rows], how="diagonal", rechunk=True)
        ]
        matcher, mapping = CodeMatcher(self._features), self._mapping
        verified_indexes = map(matcher.find_index, mapping.list_verified_codes(has_times=False))
        mapped_codes = {rule.code for rule in mapping.list_rules() if rule.code}
        unmatched = self._unmatched.merge_tables()
        readings = self._readings.merge_tables().sort("code_index", "local_code", "ignored_modifier")
        return Profile(
            features=self._features,
            verified_indexes=frozenset(index for index in verified_indexes if index is not None),
            unknown_mapped_codes=sorted(code for code in mapped_codes if matcher.find_index(code) is None),
            mapping=mapping,
            rows=self._rows[0],
            subjects=subjects,
            series=self._sample_series(),
            time_counts=self._times.merge_tables().sort("code_index"),
            readings=readings,
            codes=self._codes.merge_tables(),
            static_events=pl.concat(self._static_events),
            unmatched_event_counts=Counter(dict(unmatched.select("code", "event_count").iter_rows())),
            unmatched_value_counts=+Counter(dict(unmatched.select("code", "value_count").iter_rows())),
            matched_value_count=int(readings["value_count"].sum()),
        )


def _count_defects(events: pl.LazyFrame) -> pl.LazyFrame:
    untimed_value = pl.when(_TIME.is_null()).then("valid_value")
    series = (
        events.filter(_DEFECT.is_not_null() | (_TIME.is_null() & ~_IS_STATED))
        .group_by("code_index", "subject_id")
        .agg(
            is_ignored=(_DEFECT.eq_missing(NO_TIME) & ~_IS_STATED).any(),
            is_repeated=untimed_value.max() > untimed_value.min(),
            placeholder_time=pl.when(_DEFECT == PLACEHOLDER).then("stored_time").min(),
        )
    )
    return series.group_by("code_index").agg(
        ignored_count=pl.sum("is_ignored"),
        repeated_count=pl.sum("is_repeated"),
        placeholder_count=pl.count("placeholder_time"),
        minimum_placeholder_time=pl.min("placeholder_time"),
    )


def _count_keys(events: pl.DataFrame) -> pl.DataFrame:
    """Count the events of each `key_index`, all of which have the same `_READING_KEY` and unit."""
    is_used = _DEFECT.is_null()
    is_counted = is_used | _DEFECT.eq_missing(NO_RESULT)
    conditions = events.select(
        event_count=is_counted,
        empty_count=_DEFECT.eq_missing(NO_RESULT),
        static_count=_TIME.is_null() & is_used,
        midnight_count=is_counted & pl.col("is_assumed"),
        date_count=is_counted & pl.col("is_date"),
        delayed_count=is_counted & pl.col("is_delayed"),
        rejected_count=is_counted & pl.col("rejected_value").is_not_null(),
        value_count=is_counted & pl.col("valid_value").is_not_null(),
        timed_count=pl.col("valid_time").is_not_null(),
    )
    key_indexes = events["key_index"].to_numpy()
    rows = np.full(key_indexes.max(initial=0) + 1, -1)
    rows[key_indexes] = np.arange(len(key_indexes))
    return events.select("key_index", "unit", *_READING_KEY)[rows[rows >= 0]].with_columns(
        pl.Series(column.name, np.bincount(key_indexes[column.to_numpy()], minlength=len(rows))[rows >= 0])
        for column in conditions
    )
