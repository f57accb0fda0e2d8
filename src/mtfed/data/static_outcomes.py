"""Finding a static code that reveals a task's labels, such as a discharge status without its time.

A static event is known at every prediction time. No fact from before a stay predicts its outcome this well.
"""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.data.findings import COHORT_SUBJECT_COUNT, Finding
from mtfed.protocol.definition import FeatureSpec

_MINIMUM_AGREEMENT = 0.9
"""The precision and the recall with which a code must select the subjects of the smaller class."""
_MINIMUM_CORRELATION = 0.999
_EVIDENCE_LIMIT = 18.0
"""The negative logarithm of the probability with which one unrelated code may agree by chance."""


def inspect_static_events(
    events: pl.DataFrame, labels: Mapping[str, pl.DataFrame], features: Sequence[FeatureSpec]
) -> Iterator[Finding]:
    """`events` has `code_index`, `subject_id` and `numeric_value`. `labels` has one row per subject."""
    series = events.group_by("code_index", "subject_id").agg(pl.max("numeric_value")).sort("code_index")
    series_by_code = series.partition_by("code_index", as_dict=True)
    for task, table in labels.items() if series.height else ():
        subjects = table.sort("subject_id")
        subject_ids, subject_labels = subjects["subject_id"].to_numpy(), subjects["label"].to_numpy()
        is_binary = subjects["label"].is_in([0.0, 1.0]).all()
        for (index,), code_series in series_by_code.items():
            spec, code_series = features[index], code_series.join(subjects, "subject_id", "semi")
            indexes = np.searchsorted(subject_ids, code_series["subject_id"].to_numpy())
            values, has_event = np.full(subjects.height, np.nan), np.zeros(subjects.height, np.bool_)
            values[indexes], has_event[indexes] = code_series["numeric_value"].to_numpy(), True
            if spec.mean is None:
                is_outcome = is_binary and _selects_class(has_event & (values != 0), subject_labels == 1)
            elif is_binary:
                is_outcome = _selects_class(has_event, subject_labels == 1) or _has_threshold(
                    values, subject_labels == 1
                )
            else:
                is_outcome = _is_proportional(values, subject_labels)
            if is_outcome:
                yield Finding(
                    f"code {spec.code!r} has no time, and gives the labels of task {task} for nearly all "
                    "subjects, so an outcome would count as known at every prediction time; add its times, "
                    "or discard it in the mapping",
                    "implausible_time",
                )


def _selects_class(is_selected: NDArray[np.bool_], is_positive: NDArray[np.bool_]) -> bool:
    """Decide whether `is_selected`, or its complement, is nearly the smaller class."""
    is_rare = is_positive if 2 * is_positive.sum() <= len(is_positive) else ~is_positive
    for selection in (is_selected, ~is_selected):
        hit_count, class_size = int((selection & is_rare).sum()), int(is_rare.sum())
        selected_count = int(selection.sum())
        if hit_count >= _MINIMUM_AGREEMENT * max(selected_count, class_size, 1):
            # The hypergeometric probability of that many hits.
            evidence = _compute_log_binomial(len(is_rare), selected_count) - (
                _compute_log_binomial(class_size, hit_count)
                + _compute_log_binomial(len(is_rare) - class_size, selected_count - hit_count)
            )
            return evidence > _EVIDENCE_LIMIT
    return False


def _compute_log_binomial(total: int, count: int) -> float:
    return math.lgamma(total + 1) - math.lgamma(count + 1) - math.lgamma(total - count + 1)


def _has_threshold(values: NDArray[np.float64], is_positive: NDArray[np.bool_]) -> bool:
    """Decide whether the highest or the lowest `values` are the positives, as for a length of stay."""
    has_value = np.isfinite(values)
    values, is_positive = values[has_value], is_positive[has_value]
    return bool(is_positive.any()) and any(
        _selects_class(scores >= np.sort(scores)[-int(is_positive.sum())], is_positive)
        or _selects_class(scores > np.sort(scores)[-int(is_positive.sum())], is_positive)
        for scores in (values, -values)
    )


def _is_proportional(values: NDArray[np.float64], labels: NDArray[np.floating]) -> bool:
    """Compare ranks, so that neither a unit nor a few large labels decide."""
    table = pl.DataFrame({"value": values, "label": labels}).drop_nans()
    if table["label"].n_unique() < COHORT_SUBJECT_COUNT:
        return False
    correlation = table.select(pl.corr("value", "label", method="spearman")).item()
    return bool(abs(correlation or 0) > _MINIMUM_CORRELATION)
