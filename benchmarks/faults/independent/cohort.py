"""Edits a synthetic cohort, so that it has every task type, a task without a signal and held-out subjects."""

from pathlib import Path

import numpy as np
import polars as pl

NOISE_TASK = "random_outcome"
_SOURCE_TASK = "length_of_stay"
_STAY_DAYS = pl.col("float_value")
_STAY_CLASS = ((_STAY_DAYS > 3.3).cast(pl.Int64) + (_STAY_DAYS > 4.8)).alias("integer_value")
DERIVED_TASKS = {
    "stay_level": {"type": "ordinal", "classes": ["short", "medium", "long"]},
    "stay_group": {"type": "multiclass", "classes": ["short", "medium", "long"]},
    "discharge": {"type": "time_to_event", "horizons_days": [3.3, 4.8]},
    NOISE_TASK: {"type": "binary"},
}


def get_label_path(data_directory: Path, task: str) -> Path:
    return data_directory / "labels" / task / "0.parquet"


def replace_table(path: Path, table: pl.DataFrame) -> None:
    """A running site reads either the old or the new file."""
    path.parent.mkdir(exist_ok=True)
    table.write_parquet(temporary_path := path.parents[2] / "table.tmp")
    temporary_path.rename(path)


def extend_site_data(data_directory: Path, *, seed: int) -> None:
    split_path = data_directory / "metadata" / "subject_splits.parquet"
    is_held_out = (pl.col("subject_id") % 10 == 0) & (pl.col("split") == "train")
    splits = pl.when(is_held_out).then(pl.lit("held_out")).otherwise("split").alias("split")
    pl.read_parquet(split_path).with_columns(splits).write_parquet(split_path)
    if not (source_path := get_label_path(data_directory, _SOURCE_TASK)).exists():
        return
    stays = pl.read_parquet(source_path)
    columns = {
        "stay_level": [_STAY_CLASS],
        "stay_group": [_STAY_CLASS],
        "discharge": [_STAY_DAYS.clip(0.1, 6), (_STAY_DAYS < 6).alias("boolean_value")],
        NOISE_TASK: [pl.Series("boolean_value", np.random.default_rng(seed).random(len(stays)) < 0.3)],
    }
    for task, labels in columns.items():
        replace_table(
            get_label_path(data_directory, task), stays.select("subject_id", "prediction_time", *labels)
        )


def invert_labels(data_directory: Path, task: str) -> None:
    path = get_label_path(data_directory, task)
    replace_table(path, pl.read_parquet(path).with_columns(~pl.col("boolean_value")))


def lengthen_stays(data_directory: Path) -> None:
    """Add about one standard deviation to the labels of `_SOURCE_TASK`, if the site has any."""
    if (path := get_label_path(data_directory, _SOURCE_TASK)).exists():
        replace_table(path, pl.read_parquet(path).with_columns(_STAY_DAYS + 2))


def create_score_requests(data_directory: Path, *, subject_count: int) -> list[dict]:
    """Return the bodies of `POST /v1/score` for the site's first subjects, at their last event."""
    events = pl.read_parquet(data_directory / "data" / "0.parquet").filter(
        pl.col("subject_id") <= subject_count
    )
    return [
        {
            "subject_id": rows["subject_id"][0],
            "prediction_time": rows["time"].max(),
            "events": rows.select("time", "code", "numeric_value").to_dicts(),
        }
        for rows in events.partition_by("subject_id")
    ]
