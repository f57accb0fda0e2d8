"""Marking the rows whose input the model cannot read. A mark depends only on its subject's earlier events."""

import math
from collections.abc import Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.mapping import CodeMapping
from mtfed.protocol.definition import FeatureSpec

_DISTANCE_LIMIT = 15.0
_LOG_DISTANCE_LIMIT = 4.0
"""In standard deviations of the log-normal distribution that has the schema's mean and std."""
_SUFFICIENT_CODE_COUNT = 12
"""With this many measurements of the schema, any number of other codes is normal."""
_MINIMUM_UNKNOWN_CODE_COUNT = 3
_SERIES_KEY = ["subject_id", "code"]
_TIME, _VALUE = pl.col("time"), pl.col("value")


def compute_limits(mean: float, std: float) -> tuple[float, float, float]:
    """Return the lowest, the lowest positive and the highest value that an illness explains.

    A value beyond them is far from the mean both in standard deviations and by a factor. The first alone
    would mark hypoxia, and the long tail of a test such as AST.
    """
    if mean <= std / 4:  # A factor says nothing about a signed quantity.
        return mean - 2 * _DISTANCE_LIMIT * std, 0.0, mean + 2 * _DISTANCE_LIMIT * std
    log_std = math.sqrt(math.log1p((std / mean) ** 2))
    tail_factor = math.exp(_LOG_DISTANCE_LIMIT * log_std - log_std**2 / 2)
    # Zero is only a few standard deviations below most means, and a troponin may be a thousandth of its mean.
    lowest_positive = mean / 10 if std < 0.4 * mean else mean / 50 if std < mean else 0.0
    return (
        min(mean - _DISTANCE_LIMIT * std, mean / 2),
        lowest_positive,
        max(mean + _DISTANCE_LIMIT * std, mean * max(2.0, tail_factor)),
    )


class InputChecker:
    """Observes the events while a dataset is loaded, and then marks its rows."""

    def __init__(self, features: Sequence[FeatureSpec], mapping: CodeMapping) -> None:
        index, value = pl.col("code_index"), pl.col("numeric_value")
        verified = set(map(CodeMatcher(features).find_index, mapping.list_verified_codes(has_times=False)))
        limits = [
            (None,) * 3
            if spec.mean is None or not spec.std or number in verified
            else compute_limits(spec.mean, spec.std)
            for number, spec in enumerate(features)
        ]
        lowest, lowest_positive, highest = (
            pl.lit(pl.Series(column, dtype=pl.Float32)).gather(index) for column in zip(*limits, strict=True)
        )
        is_outside = ~value.is_between(lowest, highest) | value.is_between(0, lowest_positive, closed="none")
        self._is_implausible = is_outside.fill_null(False) | pl.col("rejected_value").is_not_null()
        self._code = pl.lit(pl.Series([spec.code for spec in features])).gather(index)
        measurement_count = sum(spec.mean is not None and not spec.is_optional for spec in features)
        self._sufficient_count = min(measurement_count / 2, _SUFFICIENT_CODE_COUNT)
        self._periods: list[pl.DataFrame] = []
        self._first_times: list[pl.DataFrame] = []

    def observe_events(self, events: pl.DataFrame) -> None:
        """`events` are a result of `annotate_events`, and so have all events of their subjects."""
        values = events.filter(pl.col("defect").is_null()).select(
            "subject_id",
            "code_index",
            _TIME.fill_null(pl.datetime(1, 1, 1)),
            "code",
            value=pl.coalesce("numeric_value", "rejected_value"),
            is_implausible=self._is_implausible,
        )
        values = values.filter(_VALUE.is_finite())

        def select_subjects(condition: pl.Expr) -> pl.DataFrame:
            subject_ids = values.filter(condition)["subject_id"].unique().implode()
            return values.filter(pl.col("subject_id").is_in(subject_ids)).with_columns(
                code=pl.coalesce(self._code, "code")
            )

        self._record_periods(select_subjects(pl.col("is_implausible")))
        self._record_first_times(select_subjects(pl.col("code_index").is_null()))

    def _record_periods(self, values: pl.DataFrame) -> None:
        """Record from when until when the last value of a series is implausible."""
        series = values.filter("is_implausible").select(_SERIES_KEY).unique()
        self._periods.append(
            values.join(series, _SERIES_KEY, "semi")
            .group_by(*_SERIES_KEY, "time")
            .agg(_VALUE.filter("is_implausible").max())
            .with_columns(end_time=_TIME.shift(-1).over(_SERIES_KEY, order_by="time"))
            .drop_nulls("value")
        )

    def _record_first_times(self, values: pl.DataFrame) -> None:
        """Record when each subject's first codes appear. Later ones cannot change a mark."""
        is_known = pl.col("code_index").is_not_null()
        series = values.group_by(_SERIES_KEY).agg(_TIME.min(), is_known=is_known.first())
        rank = pl.int_range(pl.len()).over("subject_id", "is_known", order_by=["time", "code"])
        self._first_times.append(series.filter(rank <= _SUFFICIENT_CODE_COUNT))

    def describe_rows(self, subject_ids: NDArray[np.int64], times: NDArray[np.datetime64]) -> pl.Series:
        """Return what is wrong with the input of each subject at each of `times`, or null."""
        rows = pl.DataFrame({"subject_id": subject_ids, "time": times}).with_row_index()
        descriptions = pl.concat([self._describe_values(rows), self._describe_codes(rows)])
        texts = descriptions.sort("text").group_by("index").agg(pl.col("text").str.join("; "))
        return rows.join(texts, "index", "left", maintain_order="left")["text"]

    def _describe_values(self, rows: pl.DataFrame) -> pl.DataFrame:
        periods = pl.concat(self._periods)
        series = rows.join(periods.select(_SERIES_KEY).unique(), "subject_id").sort("time")
        current = series.join_asof(periods.sort("time"), on="time", by=_SERIES_KEY, check_sortedness=False)
        current = current.drop_nulls("value").remove(pl.col("end_time") <= _TIME)
        return current.select(
            "index", text=pl.format("implausible_value: {} is {}", "code", _VALUE.round_sig_figs(4))
        )

    def _describe_codes(self, rows: pl.DataFrame) -> pl.DataFrame:
        is_known, known_count, unknown_count = map(pl.col, ("is_known", "known_count", "unknown_count"))
        counts = (
            pl.concat(self._first_times)
            .unique(_SERIES_KEY)
            .sort("time", "code")
            .with_columns(
                known_count=is_known.cum_sum().over("subject_id"),
                unknown_count=(~is_known).cum_sum().over("subject_id"),
                code=pl.when(~is_known).then("code").forward_fill().over("subject_id"),
            )
        )
        current = rows.sort("time").join_asof(counts, on="time", by="subject_id", check_sortedness=False)
        marked = current.filter(
            unknown_count > known_count,
            unknown_count >= _MINIMUM_UNKNOWN_CODE_COUNT,
            known_count < self._sufficient_count,
        )
        text = pl.format(
            "unknown_codes: the schema has {} of its measurements, and lacks more, such as {}",
            known_count,
            "code",
        )
        return marked.select("index", text=text)
