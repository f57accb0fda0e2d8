"""The rows and columns of predictions.parquet, which `score` returns too."""

import warnings
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset
from mtfed.data.labels.rows import ROW_KEY
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.rules.arrays import create_series
from mtfed.model.evaluation import split_columns
from mtfed.model.inference.export import Export
from mtfed.protocol.errors import ConfigurationError, DataWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import Doubles

_USUAL_SUSPECT_FRACTION = 0.02
"""Any large cohort has some entry errors. Up to this fraction of its rows, only the rows are marked."""
_ORDER = (
    "subject_id",
    "original_subject_id",
    "prediction_time",
    "task",
    "prediction",
    "label",
    "is_stale",
    "lacks_evidence",
    "has_events",
    "is_input_suspect",
    "input_warning",
    "version",
    "model_hash",
    "is_recalibrated",
    "explanation",
)


def map_prediction_names(tasks: Mapping[str, TaskSettings]) -> dict[str, str]:
    """Return each value of the column `task`, with the task that it belongs to."""
    names: dict[str, str] = {}
    for task, settings in tasks.items():
        for name in [f"{task}.{item}" for item in create_task_type(settings).prediction_names] or [task]:
            if name in names:
                raise ConfigurationError(f"tasks {names[name]} and {task} both predict {name!r}; select one")
            names[name] = task
    return names


class PredictionTable:
    """Each of `tasks` has one prediction for each row, or one for each of its classes or horizons."""

    def __init__(self, export: Export, tasks: Mapping[str, TaskSettings]) -> None:
        self._model = export.model
        self._task_types = {name: create_task_type(settings) for name, settings in tasks.items()}
        names = map_prediction_names(tasks)
        heads = {
            "task": list(names),
            "is_stale": [export.manifest.heads[task].state == "stale" for task in names.values()],
            "lacks_evidence": [task in export.no_evidence_tasks for task in names.values()],
            "version": export.manifest.version,
            "model_hash": export.model_hash,
        }
        if export.recalibrations:
            heads["is_recalibrated"] = [task in export.recalibrated_tasks for task in names.values()]
        self._heads = pl.DataFrame(heads, schema_overrides={"version": pl.Int64}).get_columns()

    def convert_outputs(self, outputs: Vector) -> Doubles:
        """Map `[row_count, output_count]` to probabilities, or to values in the labels' units."""
        parts = split_columns(outputs, self._model, self._task_types)
        return np.column_stack([self._task_types[task].convert_outputs(part) for task, part in parts.items()])

    def create_frame(
        self,
        row_columns: list[pl.Series],
        predictions: Doubles,
        labels: Mapping[str, Vector],
        explanation: pl.Series | None,
    ) -> pl.DataFrame:
        """Return the rows of the first task, then those of the next."""
        row_count, column_count = predictions.shape
        row_indexes = pl.Series(np.tile(np.arange(row_count, dtype=np.uint32), column_count))
        head_indexes = pl.Series(np.repeat(np.arange(column_count, dtype=np.uint32), row_count))
        unknown = np.full(row_count, np.nan, np.float32)
        outcomes = [
            column
            for task, task_type in self._task_types.items()
            for column in task_type.list_outcomes(labels.get(task, unknown))
        ]
        columns = [
            *(column[row_indexes] for column in row_columns),
            *(column[head_indexes] for column in self._heads),
            pl.Series("prediction", predictions.T.astype(np.float32).ravel()),
            create_series("label", np.concatenate(outcomes, dtype=np.float32)),
            *([] if explanation is None else [explanation]),
        ]
        frame = pl.DataFrame(sorted(columns, key=lambda column: _ORDER.index(column.name)))
        return frame if row_count == 1 else _remove_repeated_rows(frame)


def _remove_repeated_rows(predictions: pl.DataFrame) -> pl.DataFrame:
    """Keep a task's own row where another task has a date for its 00:00 UTC, or the reverse."""
    key, has_label = pl.struct("task", *ROW_KEY).rle_id(), pl.col("label").is_not_null()
    if not predictions.height or predictions.select(key.max() + 1 == pl.len()).item():
        return predictions
    return predictions.filter(has_label | (key.is_first_distinct() & ~has_label.any().over(key)))


def identify_rows(directory: Path, dataset: Dataset) -> pl.DataFrame:
    subject_id = pl.col("subject_id")
    original_id = subject_id.cast(pl.String)
    if (identifiers := read_original_identifiers(directory)) is not None:
        original_id = subject_id.replace_strict(
            identifiers["subject_id"], identifiers["original_subject_id"], default=original_id
        )
    rows = pl.DataFrame({"subject_id": dataset.subject_ids, "prediction_time": dataset.prediction_times})
    return rows.select(
        subject_id,
        original_id.alias("original_subject_id"),
        pl.col("prediction_time").cast(pl.Datetime("us")),
    )


def warn_of_marked_rows(rows: pl.DataFrame) -> None:
    indexes, input_warnings = rows["is_input_suspect"].arg_true(), rows["input_warning"]
    if len(indexes) > _USUAL_SUSPECT_FRACTION * rows.height:
        message = (
            f"{len(indexes):,} of {rows.height:,} rows have is_input_suspect, and may be scored wrongly. "
            f"The first is of subject {rows['original_subject_id'][indexes[0]]}: {input_warnings[indexes[0]]}"
        )
        warnings.warn(message, DataWarning, stacklevel=3)
