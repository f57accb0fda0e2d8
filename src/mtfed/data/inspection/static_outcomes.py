"""Finding a static code that reveals a task's labels, such as a discharge status without its time.

A static event is known at every prediction time. No fact from before a stay predicts its outcome this well.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import polars as pl

from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT, Finding
from mtfed.protocol.definition import FeatureSpec

_MINIMUM_AGREEMENT = 0.9
"""The precision and the recall with which a code must select the subjects of the smaller class."""
_MINIMUM_CORRELATION = 0.999
_EVIDENCE_LIMIT = 18.0
"""The negative logarithm of the probability with which one unrelated code may agree by chance."""


class _Counts(NamedTuple):
    subject_count: int
    positive_count: int


def inspect_static_events(
    events: pl.DataFrame, labels: Mapping[str, pl.DataFrame], features: Sequence[FeatureSpec]
) -> Iterator[Finding]:
    """`events` has `code_index`, `subject_id` and `numeric_value`. `labels` has one row per subject."""
    has_mean = pl.col("code_index").is_in(
        [index for index, spec in enumerate(features) if spec.mean is not None]
    )
    series = events.group_by("code_index", "subject_id").agg(value=pl.max("numeric_value").fill_nan(None))
    series = series.remove(~has_mean, pl.col("value") == 0)
    for task, subjects in labels.items():
        labelled, indexes = series.join(subjects, "subject_id"), set[int]()
        if is_binary := subjects["label"].is_in([0.0, 1.0]).all():
            total = _Counts(subjects.height, subjects.filter(label=1).height)
            counts = labelled.group_by("code_index").agg(pl.len(), (pl.col("label") == 1).sum())
            indexes.update(
                index for index, *pair in counts.iter_rows() if _selects_class(_Counts(*pair), total)
            )
        for (index,), table in labelled.filter(has_mean).drop_nulls("value").group_by("code_index"):
            if _has_threshold(table) if is_binary else _is_proportional(table):
                indexes.add(index)
        for index in sorted(indexes):
            yield Finding(
                f"code {features[index].code!r} has no time, and gives the labels of task {task} for nearly "
                "all subjects, so an outcome would count as known at every prediction time; add its times, "
                "or discard it in the mapping",
                "implausible_time",
            )


def _selects_class(selection: _Counts, total: _Counts) -> bool:
    """Decide whether `selection`, or its complement, is nearly the smaller class."""
    is_positive_rare = 2 * total.positive_count <= total.subject_count
    rare_count, class_size = (
        counts.positive_count if is_positive_rare else counts.subject_count - counts.positive_count
        for counts in (selection, total)
    )
    for hit_count, selected_count in (
        (rare_count, selection.subject_count),
        (class_size - rare_count, total.subject_count - selection.subject_count),
    ):
        if hit_count >= _MINIMUM_AGREEMENT * max(selected_count, class_size, 1):
            # The hypergeometric probability of that many hits.
            evidence = _compute_log_binomial(total.subject_count, selected_count) - (
                _compute_log_binomial(class_size, hit_count)
                + _compute_log_binomial(total.subject_count - class_size, selected_count - hit_count)
            )
            return evidence > _EVIDENCE_LIMIT
    return False


def _compute_log_binomial(total: int, count: int) -> float:
    return math.lgamma(total + 1) - math.lgamma(count + 1) - math.lgamma(total - count + 1)


def _has_threshold(table: pl.DataFrame) -> bool:
    """Decide whether the highest or the lowest values are the positives, as for a length of stay."""
    values, is_positive = table["value"].to_numpy(), table["label"].to_numpy() == 1
    total = _Counts(len(values), int(is_positive.sum()))
    for scores in (values, -values) if total.positive_count else ():
        threshold = np.partition(scores, -total.positive_count)[-total.positive_count]
        for is_selected in (scores >= threshold, scores > threshold):
            if _selects_class(_Counts(int(is_selected.sum()), int((is_selected & is_positive).sum())), total):
                return True
    return False


def _is_proportional(table: pl.DataFrame) -> bool:
    """Compare ranks, so that neither a unit nor a few large labels decide."""
    if table["label"].n_unique() < COHORT_SUBJECT_COUNT:
        return False
    correlation = table.select(pl.corr("value", "label", method="spearman")).item()
    return bool(abs(correlation or 0) > _MINIMUM_CORRELATION)
