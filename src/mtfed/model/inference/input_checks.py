"""Marking the rows whose input the model cannot read. A mark depends only on its subject's earlier events."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.rules.arrays import Array, Indexes, Mask, Strings, coalesce, factorize_integers, find_indexes
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.mapping import CodeMapping
from mtfed.protocol.definition import FeatureSpec

_DISTANCE_LIMIT = 15.0
_LOG_DISTANCE_LIMIT = 4.0
"""In standard deviations of the log-normal distribution that has the schema's mean and std."""
_SUFFICIENT_CODE_COUNT = 12
"""With this many measurements of the schema, any number of other codes is normal."""
_MINIMUM_UNKNOWN_CODE_COUNT = 3
_NEVER = np.iinfo(np.int64).max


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


@dataclass(frozen=True)
class Periods:
    """Each text applies to its subject's rows from its start until before its end, in microseconds."""

    subject_ids: Array
    starts: Array
    ends: Array
    texts: list[str]


@dataclass(frozen=True)
class InputMarks:
    """What `InputChecker` has found in the events of some subjects."""

    warnings: list[Periods]
    subject_ids: Array
    first_times: Array
    """When each subject's first event of the schema is known."""


class InputChecker:
    def __init__(self, features: Sequence[FeatureSpec], mapping: CodeMapping) -> None:
        verified = set(map(CodeMatcher(features).find_index, mapping.list_verified_codes(has_times=False)))
        limits = [
            (None,) * 3
            if spec.mean is None or not spec.std or number in verified
            else compute_limits(spec.mean, spec.std)
            for number, spec in enumerate(features)
        ]
        self._limits = np.array([*limits, (None,) * 3], np.float32).T
        """By code index. The last is for the codes that the schema lacks."""
        self._is_indicator = np.array([*(spec.mean is None for spec in features), False])
        self._codes = [spec.code for spec in features]
        measurement_count = sum(spec.mean is not None and not spec.is_optional for spec in features)
        self._sufficient_count = min(measurement_count / 2, _SUFFICIENT_CODE_COUNT)

    def find_marks(self, events: pl.DataFrame) -> InputMarks:
        """`events` are a result of `annotate_events`, and so have all events of their subjects."""
        subject_ids, subject_indexes = factorize_integers(events["subject_id"].to_numpy())
        times, code_count = (
            events["time"].to_numpy().view(np.int64),
            len(self._codes),
        )  # No time is the earliest.
        code_indexes = np.nan_to_num(events["code_index"].to_numpy(), nan=code_count).astype(np.intp)
        numbers, rejected = events["numeric_value"].to_numpy(), events["rejected_value"].to_numpy()
        is_read = Strings.from_frame(events, "defect").map_values(lambda defect: defect is None)
        is_feature = (
            is_read & (code_indexes < code_count) & ~(self._is_indicator[code_indexes] & (numbers == 0))
        )
        first_times = np.full(len(subject_ids), _NEVER)
        np.minimum.at(first_times, subject_indexes[is_feature], times[is_feature])

        values, (lowest, lowest_positive, highest) = (
            coalesce(numbers, rejected),
            self._limits[:, code_indexes],
        )
        has_value = is_read & np.isfinite(values)
        is_outside = (values < lowest) | (values > highest) | ((values > 0) & (values < lowest_positive))
        is_implausible, is_unknown = (
            has_value & (is_outside | ~np.isnan(rejected)),
            code_indexes == code_count,
        )
        warnings = []
        if is_implausible.any():
            series = subject_indexes * (code_count + 1) + code_indexes
            rows = np.flatnonzero(has_value & np.isin(series, series[is_implausible]))
            warnings.append(
                self._find_implausible_periods(
                    subject_ids, series[rows], times[rows], values[rows], is_implausible[rows]
                )
            )
        if (has_value & is_unknown).any():
            codes = Strings.from_frame(events, "code")
            code_numbers = np.where(is_unknown, code_count + codes.indexes, code_indexes)[has_value]
            warnings.append(
                self._find_unknown_periods(
                    subject_ids, subject_indexes[has_value], code_numbers, codes.values, times[has_value]
                )
            )
        return InputMarks(warnings, subject_ids, first_times)

    def _find_implausible_periods(
        self, subject_ids: Array, series: Indexes, times: Array, values: Array, is_implausible: Mask
    ) -> Periods:
        """Find while a series' last value is implausible. Of equal times, the highest counts."""
        order = np.lexsort((values, is_implausible, times, series))
        series, times = series[order], times[order]
        ends = np.where(np.diff(series, append=-1) == 0, np.roll(times, -1), _NEVER)
        rows = np.flatnonzero(is_implausible[order] & (times < ends))
        subject_indexes, code_indexes = np.divmod(series[rows], len(self._codes) + 1)
        texts = [
            f"implausible_value: {self._codes[index]} is {float(f'{value:.4g}')}"
            for index, value in zip(code_indexes.tolist(), values[order[rows]].tolist(), strict=True)
        ]
        return Periods(subject_ids[subject_indexes], times[rows], ends[rows], texts)

    def _find_unknown_periods(
        self,
        subject_ids: Array,
        subject_indexes: Indexes,
        code_numbers: Indexes,
        names: Sequence[str | None],
        times: Array,
    ) -> Periods:
        """`code_numbers` are the schema's indexes, followed by those of `names`."""
        code_count = len(self._codes)
        series, series_indexes = factorize_integers(
            subject_indexes * (code_count + len(names)) + code_numbers
        )
        starts = np.full(len(series), _NEVER)
        np.minimum.at(starts, series_indexes, times)
        subjects, numbers = np.divmod(series, code_count + len(names))
        name_ranks = np.argsort(np.argsort(np.array(names, object)))[np.maximum(numbers - code_count, 0)]
        order = np.lexsort((name_ranks, starts, subjects))
        subjects, starts, numbers = subjects[order], starts[order], numbers[order]
        positions, is_unknown = np.arange(len(order)), numbers >= code_count
        first_positions = np.maximum.accumulate(np.where(np.diff(subjects, prepend=-1) != 0, positions, 0))
        unknown_counts = is_unknown.cumsum() - (is_unknown.cumsum() - is_unknown)[first_positions]
        known_counts = positions + 1 - first_positions - unknown_counts
        ends = np.where(np.diff(subjects, append=-1) == 0, np.roll(starts, -1), _NEVER)
        is_marked = (unknown_counts > known_counts) & (unknown_counts >= _MINIMUM_UNKNOWN_CODE_COUNT)
        rows = np.flatnonzero(is_marked & (known_counts < self._sufficient_count) & (starts < ends))
        examples = numbers[np.maximum.accumulate(np.where(is_unknown, positions, 0))[rows]] - code_count
        texts = [
            f"unknown_codes: the schema has {count} of its measurements, "
            f"and lacks more, such as {names[example]}"
            for count, example in zip(known_counts[rows].tolist(), examples.tolist(), strict=True)
        ]
        return Periods(subject_ids[subjects[rows]], starts[rows], ends[rows], texts)


def describe_rows(
    all_marks: Sequence[InputMarks], subject_ids: NDArray[np.int64], prediction_times: NDArray[np.datetime64]
) -> list[pl.Series]:
    """Return `has_events`, `is_input_suspect` and `input_warning` of rows that are sorted by subject."""
    times = prediction_times.view(np.int64)
    seen_ids = np.concatenate([marks.subject_ids for marks in all_marks])
    first_times = np.concatenate([*(marks.first_times for marks in all_marks), [_NEVER]])
    order = np.argsort(seen_ids)
    ranks, is_seen = find_indexes(seen_ids[order], subject_ids)
    has_events = is_seen & (first_times[np.append(order, -1)[ranks]] <= times)
    matches = [
        match
        for marks in all_marks
        for periods in marks.warnings
        if (match := _match_rows(periods, subject_ids, times)) is not None
    ]
    texts, is_suspect = (
        pl.Series("input_warning", [None], pl.String).new_from_index(0, len(times)),
        np.zeros(len(times), np.bool_),
    )
    if matches:
        joined = pl.concat(matches).group_by("row").agg(pl.col("text").unique().sort().str.join("; "))
        texts = texts.scatter(joined["row"], joined["text"])
        is_suspect[joined["row"].to_numpy()] = True
    return [pl.Series("has_events", has_events), pl.Series("is_input_suspect", is_suspect), texts]


def _match_rows(periods: Periods, subject_ids: NDArray[np.int64], times: Array) -> pl.DataFrame | None:
    """Return the `row` and the `text` of each row in one of `periods`, or None if there is none."""
    first_rows, end_rows = (
        subject_ids.searchsorted(periods.subject_ids),
        subject_ids.searchsorted(periods.subject_ids, "right"),
    )
    counts = end_rows - first_rows
    indexes = np.repeat(np.arange(len(counts)), counts)
    rows = np.arange(len(indexes)) + (first_rows - counts.cumsum() + counts)[indexes]
    is_inside = (periods.starts[indexes] <= times[rows]) & (times[rows] < periods.ends[indexes])
    if not is_inside.any():
        return None
    return pl.DataFrame({"row": rows[is_inside], "text": pl.Series(periods.texts)[indexes[is_inside]]})
