"""Recognizing a code that is a task's label column, as in a table with one column per variable."""

import polars as pl

_MINIMUM_AGREEMENT = 0.95
"""Below 1, because a later export may correct some labels."""


def repeats_labels(events: pl.DataFrame, labels: pl.DataFrame) -> bool:
    """Decide whether one code's last event at each prediction time has the label as its value.

    A code may also be an earlier measurement of what a task predicts, so its name alone does not decide.
    """
    known = labels.sort("prediction_time").join_asof(
        events.with_columns(pl.col("time").fill_null(pl.datetime(1, 1, 1))).sort("time"),
        left_on="prediction_time",
        right_on="time",
        by="subject_id",
        check_sortedness=False,
    )
    label = pl.col("label")
    value = pl.coalesce("numeric_value", label.median().over("text_value"))
    # For a rare outcome, any rare indicator agrees on most zeros.
    agreements = known.drop_nulls("time").select((value == label).filter((value != 0) | (label != 0)))
    return agreements.height > 0 and bool(agreements.mean().item() >= _MINIMUM_AGREEMENT)
