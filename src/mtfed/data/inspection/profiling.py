"""Statistics of a dataset's events, collected in one pass. They must stay at the site."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta

import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.meds.reader import EVENT_SCHEMA, ROW_KEY
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.dates import END_OF_DAY, is_birth
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.placeholders import Placeholders, is_epoch, is_maximum_date, is_placeholder_birth
from mtfed.data.rules.time_profile import TimeProfiler
from mtfed.data.scaling import SENTINELS, list_sentinels
from mtfed.protocol.definition import FeatureSpec

DEFECT_FRACTION_LIMIT = 0.05
"""If this fraction of a code's subjects has a result with an invalid time, the data is refused."""
SAMPLE_SUBJECT_COUNT = 500
_MERGE_ROW_COUNT = 300_000
_SAMPLE_KEY = ("code_index", "unit")
_SERIES_KEY = (*_SAMPLE_KEY, "subject_id")
_SENTINELS = pl.Series(SENTINELS, dtype=pl.Float32).implode()
_HAS_VERIFIED_TIME = pl.col("has_verified_time")
_SUBJECT_HASH = pl.col("subject_id").hash()


@dataclass(frozen=True, kw_only=True)
class Profile:
    features: Sequence[FeatureSpec]
    verified_indexes: frozenset[int]
    """The codes whose values the mapping exempts from the inspection."""
    unknown_mapped_codes: Sequence[str]
    """The codes that the mapping produces and the schema lacks."""
    mapping: CodeMapping
    rows: pl.DataFrame
    """`ROW_KEY` of the rows to train on or to score."""
    subjects: pl.DataFrame
    """One row per subject that has an event. Only `minimum_unmatched_time` covers other codes."""
    series: pl.DataFrame
    """One row per code, unit and subject, for up to `SAMPLE_SUBJECT_COUNT` subjects per code and unit."""
    time_counts: pl.DataFrame
    """The result of `TimeProfiler.count_subjects`."""
    static_events: pl.DataFrame
    """The events without a time or at the birth, except those whose times are verified."""
    unmatched_event_counts: Counter[str]
    unmatched_value_counts: Counter[str]
    """The number of events, and of events with a value, for each code outside the schema."""
    matched_value_count: int

    @property
    def absent_subject_ids(self) -> pl.Series:
        """The subjects of `rows` that have no event at all."""
        subject_ids = self.rows["subject_id"].unique()
        return subject_ids.filter(~subject_ids.is_in(self.subjects["subject_id"].implode()))

    def select_ignored_events(self) -> pl.Expr:
        """Select the events of unknown time among those with `code_index`, `time` and `has_verified_time`."""
        code_index, time = pl.col("code_index"), pl.col("time")
        indexes = self.time_counts.filter("has_lost_times")["code_index"].implode()
        outliers = self.time_counts.filter("ignores_outlier")
        outlier_time = code_index.replace_strict(
            outliers["code_index"], outliers["outlier_time"], default=None
        )
        is_outlier = (time == outlier_time).fill_null(False) if outliers.height else pl.lit(False)
        return ((code_index.is_in(indexes) & time.is_null()) | is_outlier) & ~_HAS_VERIFIED_TIME


class EventProfiler:
    def __init__(
        self,
        matcher: CodeMatcher,
        mapping: CodeMapping,
        rows: pl.DataFrame,
        *,
        spans: pl.DataFrame,
        placeholders: Placeholders,
        date_offset: timedelta,
    ) -> None:
        features = self._features = matcher.features
        self._mapping, self._rows, self._date_offset = mapping, rows.select(ROW_KEY), date_offset
        indexes = {rule: matcher.find_index(rule.code) for rule in mapping.list_rules() if rule.code}
        self._unknown_mapped_codes = sorted(
            {str(rule.code) for rule, index in indexes.items() if index is None}
        )
        verified_indexes = map(matcher.find_index, mapping.list_verified_codes(has_times=False))
        self._verified_indexes = frozenset(index for index in verified_indexes if index is not None)
        sentinels: list[list[float]] = [[] for _ in features]
        conversions = {(index, 1.0, 0.0) for index in range(len(features))} | {
            (index, rule.factor, rule.offset) for rule, index in indexes.items() if index is not None
        }
        for index, factor, offset in conversions:
            if (
                (spec := features[index]).mean is not None
                and spec.std
                and index not in self._verified_indexes
            ):
                sentinels[index] += list_sentinels(spec.mean, spec.std, factor, offset)
        self._sentinels = pl.Series(sentinels, dtype=pl.List(pl.Float64)).cast(pl.List(pl.Float32))
        self._times = TimeProfiler(features, rows, spans)
        code_index = pl.col("code_index")
        self._mean = pl.lit(pl.Series([spec.mean for spec in features], dtype=pl.Float64)).gather(code_index)
        self._std = pl.lit(pl.Series([spec.std for spec in features], dtype=pl.Float64)).gather(code_index)
        self._is_birth = code_index.is_in(
            [index for index, spec in enumerate(features) if spec.code.startswith(BIRTH_CODE)]
        )
        # A maximum date, such as the end of an open stay, follows every prediction time anyway.
        time = pl.col("time")
        # In a stay that starts on 2000-01-01, the age 100 is a birth on 1900-01-01.
        has_offsets = pl.col("subject_id").is_in(spans.filter("has_offsets")["subject_id"].implode())
        self._is_placeholder = placeholders.match_times(time) & ~(
            (self._is_birth & (~is_placeholder_birth(time) | has_offsets))
            | _HAS_VERIFIED_TIME
            | is_maximum_date(time)
        )
        self._subjects: list[pl.DataFrame] = []
        self._series: list[pl.DataFrame] = []
        self._static_events: list[pl.DataFrame] = []
        self._hash_limits = pl.DataFrame(
            schema={"code_index": pl.UInt16, "unit": pl.String, "hash_limit": pl.UInt64}
        )
        self._unmatched_event_counts: Counter[str] = Counter()
        self._unmatched_value_counts: Counter[str] = Counter()
        self._matched_value_count = 0
        self.add_events(
            matcher.add_code_indexes(EVENT_SCHEMA.to_frame().with_columns(has_verified_time=False))
        )

    def add_events(self, events: pl.DataFrame) -> pl.DataFrame:
        """Record `events`, and return those that have a `code_index` and no placeholder date.

        A sentinel, such as -1 for a height, becomes an event without a value.
        """
        value, time = pl.col("numeric_value"), pl.col("time")
        events = _mark_events_at_birth(self._remove_sentinels(events), self._date_offset)
        unmatched = events.filter(pl.col("code_index").is_null())
        for code, event_count, value_count in (
            unmatched.group_by("code").agg(pl.len(), value.is_finite().sum()).iter_rows()
        ):
            self._unmatched_event_counts[code] += event_count
            self._unmatched_value_counts[code] += value_count
        is_sentinel = value.is_in(_SENTINELS) & ((value - self._mean).abs() > self._std)
        # A code without a value, such as the sex, is often dated at the birth, even on 1970-01-01.
        is_placeholder = self._is_placeholder & ~(
            is_epoch(time) & self._mean.is_null() & pl.col("is_at_birth")
        )
        matched = (
            events.drop("code")
            .drop_nulls("code_index")
            .with_columns(
                is_placeholder=is_placeholder,
                valid_time=pl.when(~self._is_birth & ~is_placeholder).then(time),
                valid_value=pl.when(self._mean.is_not_null() & value.is_finite() & ~is_sentinel).then(value),
            )
        )
        self._matched_value_count += matched["valid_value"].count()
        self._times.add_events(matched)
        limited = matched.join(self._hash_limits, on=_SAMPLE_KEY, how="left", nulls_equal=True)
        self._series.append(_summarize_series(limited.remove(pl.col("hash_limit") < _SUBJECT_HASH)))
        matched = matched.filter(is_placeholder=False)
        is_exempt = self._is_birth | _HAS_VERIFIED_TIME
        static_events = matched.filter(time.is_null() | pl.col("is_at_birth"), ~is_exempt)
        self._static_events.append(
            static_events.group_by("code_index", "subject_id", "time", _HAS_VERIFIED_TIME).agg(value.max())
        )
        self._subjects += [_summarize_subjects(matched), _summarize_unmatched_events(unmatched)]
        if sum(table.height for table in (*self._series[1:], *self._subjects[1:])) > _MERGE_ROW_COUNT:
            self._merge_tables()
        return matched

    def build_profile(self) -> Profile:
        self._merge_tables()
        return Profile(
            features=self._features,
            verified_indexes=self._verified_indexes,
            unknown_mapped_codes=self._unknown_mapped_codes,
            mapping=self._mapping,
            rows=self._rows,
            subjects=self._subjects[0],
            series=self._series[0],
            time_counts=self._times.count_subjects(),
            static_events=pl.concat(self._static_events),
            unmatched_event_counts=self._unmatched_event_counts,
            unmatched_value_counts=+self._unmatched_value_counts,
            matched_value_count=self._matched_value_count,
        )

    def _remove_sentinels(self, events: pl.DataFrame) -> pl.DataFrame:
        values, all_sentinels = events["numeric_value"], self._sentinels.list.explode().drop_nulls().unique()
        indexes = (values.is_in(all_sentinels.implode()) & events["code_index"].is_not_null()).arg_true()
        is_missing = self._sentinels.gather(events["code_index"][indexes]).list.contains(values[indexes])
        return events.with_columns(values.clone().scatter(indexes.filter(is_missing), None))

    def _merge_tables(self) -> None:
        """Merge the batches' statistics. The sample is the subjects with the lowest hashes."""
        rank = _SUBJECT_HASH.rank("ordinal").over(_SAMPLE_KEY)
        series = _merge_statistics(self._series, _SERIES_KEY).with_columns(rank=rank)
        self._series = [series.filter(pl.col("rank") <= SAMPLE_SUBJECT_COUNT).drop("rank")]
        self._hash_limits = series.filter(rank=SAMPLE_SUBJECT_COUNT).select(
            *_SAMPLE_KEY, hash_limit=_SUBJECT_HASH
        )
        self._subjects = [_merge_statistics(self._subjects, ["subject_id"])]


def _summarize_series(events: pl.DataFrame) -> pl.DataFrame:
    value, time = pl.col("valid_value"), pl.col("valid_time")
    return (
        events.with_columns(value.cast(pl.Float64))
        .group_by(_SERIES_KEY)
        .agg(
            value_count=value.count(),
            value_sum=value.sum(),
            number_count=pl.col("numeric_value").is_finite().sum(),
            minimum_value=value.min(),
            maximum_value=value.max(),
            minimum_time=time.min(),
            maximum_time=time.max(),
        )
    )


def _summarize_subjects(events: pl.DataFrame) -> pl.DataFrame:
    time = pl.col("valid_time")
    return events.group_by("subject_id").agg(
        static_count=time.null_count(), timed_count=time.count(), minimum_time=time.min()
    )


def _summarize_unmatched_events(events: pl.DataFrame) -> pl.DataFrame:
    """The events at a birth, such as the sex, count as static."""
    time = pl.when(~pl.col("is_at_birth")).then("time")
    return events.with_columns(time=time).group_by("subject_id").agg(minimum_unmatched_time=pl.min("time"))


def _mark_events_at_birth(events: pl.DataFrame, date_offset: timedelta) -> pl.DataFrame:
    birth_times = events.filter(is_birth("code")).group_by("subject_id").agg(birth_time=pl.min("time"))
    # One of the two dates may be stored in UTC, and the other at `date_offset`.
    ages = [timedelta(0), END_OF_DAY, END_OF_DAY - date_offset, END_OF_DAY + date_offset]
    is_at_birth = (pl.col("time") - pl.col("birth_time")).is_in(ages)
    return events.join(birth_times, on="subject_id", how="left", maintain_order="left").select(
        *events.columns, is_at_birth=is_at_birth.fill_null(False)
    )


def _merge_statistics(tables: Sequence[pl.DataFrame], key: Sequence[str]) -> pl.DataFrame:
    statistics = pl.col("^minimum_.*$").min(), pl.col("^maximum_.*$").max(), pl.col("^.*_(count|sum)$").sum()
    return pl.concat(tables, how="diagonal").group_by(key).agg(statistics)
