"""Comparing the predictions of the last window of time with the earlier ones, and with the labels."""

import math
from collections.abc import Iterator

import polars as pl

from mtfed.model.inference.input_drift import MINIMUM_SUBJECT_COUNT, Z_LIMIT
from mtfed.protocol.base import Struct

_MINIMUM_CHANGE = 0.25
"""Of a rate, or of a regression label's std. A smaller change is no finding, however certain."""
_PREDICTION, _LABEL = pl.col("prediction"), pl.col("label")


class Mean(Struct, frozen=True, kw_only=True):
    value: float
    standard_error: float
    """It allows for the correlation of a subject's rows."""
    subject_count: int


class WindowMeans(Struct, frozen=True, kw_only=True):
    """A mean is None if too few subjects have it."""

    row_count: int
    suspect_rate: Mean | None
    prediction: Mean | None
    alert_rate: Mean | None
    label: Mean | None
    error: Mean | None
    """The prediction minus the label."""


class PredictionChanges(Struct, frozen=True, kw_only=True):
    threshold: float | None
    recent: WindowMeans
    earlier: WindowMeans


def compare_predictions(
    rows: pl.DataFrame, threshold: float | None, *, is_probability: bool
) -> PredictionChanges:
    """`rows` are one task's, with `window`. The default `threshold` is the earlier rows' mean prediction."""
    recent, earlier = rows.filter(pl.col("window") == 0), rows.filter(pl.col("window") > 0)
    if is_probability and threshold is None:
        threshold = earlier.select(_PREDICTION.mean()).item()
    return PredictionChanges(
        threshold=threshold,
        recent=_summarize_rows(recent, threshold),
        earlier=_summarize_rows(earlier, threshold),
    )


def _summarize_rows(rows: pl.DataFrame, threshold: float | None) -> WindowMeans:
    return WindowMeans(
        row_count=rows.height,
        suspect_rate=_estimate_mean(rows, pl.col("is_input_suspect")),
        prediction=_estimate_mean(rows, _PREDICTION),
        alert_rate=None if threshold is None else _estimate_mean(rows, _PREDICTION.ge(threshold)),
        label=_estimate_mean(rows, _LABEL),
        error=_estimate_mean(rows, _PREDICTION - _LABEL),
    )


def _estimate_mean(rows: pl.DataFrame, value: pl.Expr) -> Mean | None:
    values = rows.select("subject_id", value=value.cast(pl.Float64)).drop_nulls()
    subjects = values.group_by("subject_id").agg(pl.sum("value"), count=pl.len())
    if subjects.height < MINIMUM_SUBJECT_COUNT:
        return None
    sums, counts = subjects["value"].to_numpy(), subjects["count"].to_numpy()
    mean = float(sums.sum() / values.height)
    error = math.sqrt(((sums - mean * counts) ** 2).sum()) / values.height
    return Mean(value=mean, standard_error=error, subject_count=subjects.height)


def describe_changes(changes: PredictionChanges, label_std: float | None) -> Iterator[str]:
    """Yield the findings. `label_std` is None for a probability."""
    recent, earlier = changes.recent, changes.earlier
    for title, after, before, scale in (
        ("mean prediction", recent.prediction, earlier.prediction, label_std),
        ("alert rate", recent.alert_rate, earlier.alert_rate, None),
        ("fraction of rows with is_input_suspect", recent.suspect_rate, earlier.suspect_rate, None),
    ):
        if after and before:
            error = math.hypot(_bound_error(after, before), before.standard_error)
            if _is_finding(after.value - before.value, error, scale or before.value):
                yield f"the {title} has changed from {before.value:.3g} to {after.value:.3g}"
    if recent.error and recent.label:
        label, error = recent.label.value, recent.error.value
        if _is_finding(error, _bound_error(recent.error, earlier.error), label_std or label):
            yield f"the mean prediction is {label + error:.3g} where the mean label is {label:.3g}"


def _bound_error(recent: Mean, earlier: Mean | None) -> float:
    """A window in which a rare event happens not to occur underestimates its own variance."""
    expected = (
        earlier.standard_error * math.sqrt(earlier.subject_count / recent.subject_count) if earlier else 0.0
    )
    return max(recent.standard_error, expected)


def _is_finding(difference: float, standard_error: float, scale: float) -> bool:
    return abs(difference) > max(Z_LIMIT * standard_error, _MINIMUM_CHANGE * scale)
