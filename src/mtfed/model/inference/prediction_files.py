"""The files of `mtfed predict`."""

import io
from collections.abc import Collection, Mapping
from pathlib import Path

import polars as pl

from mtfed.data.output import stage_output
from mtfed.protocol.errors import ConfigurationError, DataError
from mtfed.storage.files import write_atomically

PREDICTIONS_FILE_NAME = "predictions.parquet"
MEDS_EVALUATION_DIRECTORY_NAME = "meds_evaluation"


def check_thresholds(thresholds: Mapping[str, float], binary_tasks: Collection[str]) -> None:
    for task, threshold in thresholds.items():
        if task not in binary_tasks:
            names = ", ".join(binary_tasks) or "none"
            raise ConfigurationError(f"a threshold names {task!r}, but the binary tasks are: {names}")
        if not 0 <= threshold <= 1:
            raise ConfigurationError(f"the threshold of task {task} is {threshold}, but must be from 0 to 1")


def write_prediction_files(
    predictions: pl.DataFrame,
    output_directory: Path,
    *,
    binary_tasks: Collection[str],
    thresholds: Mapping[str, float],
) -> list[Path]:
    """Write `predictions`, and the labelled rows of `binary_tasks` in the closed schema of `meds-evaluation`.

    A task without one of `thresholds` uses its mean prediction. For a calibrated model that is the
    prevalence, at which the sum of sensitivity and specificity is highest.
    """
    check_thresholds(thresholds, binary_tasks)
    probability = pl.col("prediction")
    if not predictions["prediction"].is_finite().all():  # Polars orders NaN above every threshold.
        raise DataError("the column prediction contains NaN or infinity")
    files: dict[Path, tuple[pl.DataFrame, dict[str, str]]] = {Path(PREDICTIONS_FILE_NAME): (predictions, {})}
    for task in binary_tasks:
        labelled = predictions.filter(pl.col("task") == pl.lit(task), pl.col("label").is_not_null())
        if not labelled.height:
            continue
        threshold = thresholds.get(task, labelled.select(probability.cast(pl.Float64).mean()).item())
        table = labelled.select(
            "subject_id",
            "prediction_time",
            boolean_value=pl.col("label") == 1,
            predicted_boolean_value=probability >= threshold,
            predicted_boolean_probability=probability,
        )
        # The schema allows no further column, so the footer names the model.
        footer = {f"mtfed.{name}": str(labelled[name][0]) for name in ("version", "model_hash")}
        path = Path(MEDS_EVALUATION_DIRECTORY_NAME, f"{task}.parquet")
        files[path] = table, footer | {"mtfed.threshold": str(threshold)}
    with stage_output(output_directory) as directory:
        for path, (table, footer) in files.items():
            table.write_parquet(content := io.BytesIO(), metadata=footer)
            write_atomically(directory / path, content.getbuffer(), mode=0o600)
    return [output_directory / path for path in files]
