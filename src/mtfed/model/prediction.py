"""Scoring MEDS datasets with an exported version. `mtfed.load_model` is the entry point."""

import warnings
from collections.abc import Collection
from pathlib import Path

import numpy as np
import polars as pl

from mtfed.data.dataset import Dataset, load_dataset, load_unlabelled_dataset
from mtfed.data.directory import select_labelled_tasks
from mtfed.data.identifiers import read_original_identifiers
from mtfed.data.output import stage_output
from mtfed.model.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs, evaluate_model
from mtfed.model.export import Export
from mtfed.model.task_types import BinaryTask, create_task_type
from mtfed.protocol.errors import ConfigurationError, DataError, StaleHeadWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.progress import ProgressCallback, ignore_progress
from mtfed.protocol.validation import ValidationMetrics

PREDICTIONS_FILE_NAME = "predictions.parquet"
MEDS_EVALUATION_DIRECTORY_NAME = "meds_evaluation"


class Predictor:
    """An exported version, ready to score data. A stale head raises `StaleHeadWarning` when it is used."""

    def __init__(
        self, export: Export, *, device: str = "auto", report_progress: ProgressCallback = ignore_progress
    ) -> None:
        self.export = export
        self.version = export.manifest.version
        self.tasks = export.manifest.settings.tasks
        self.stale_tasks = export.manifest.stale_tasks
        self._device = device
        self._report_progress = report_progress

    def evaluate(
        self, data_directory: str | Path, *, tasks: Collection[str] = (), split: str | None = None
    ) -> dict[str, ValidationMetrics]:
        """Return the metrics of `tasks` (default: all) that have labels in `split` (default: all rows)."""
        directory, selected = Path(data_directory), self._select_tasks(tasks)
        labelled = _select_labelled_tasks(directory, selected)
        if not labelled:
            raise DataError(f"{directory / 'labels'} has none of the tasks {', '.join(selected)}")
        dataset = self._load_labelled_rows(directory, labelled, split)
        self._warn_of_stale_heads(labelled)
        return evaluate_model(
            self.export.definition,
            self.export.model,
            labelled,
            dataset,
            device=self._device,
            report_progress=self._report_progress,
        )

    def predict(
        self,
        data_directory: str | Path,
        *,
        tasks: Collection[str] = (),
        split: str | None = None,
        index_path: str | Path | None = None,
    ) -> pl.DataFrame:
        """Return one row per subject, prediction time and task of `tasks` (default: all).

        The subjects and times come from the Parquet file `index_path`, else from the label files of
        `tasks`, else from each subject's last event. The columns are `subject_id`,
        `original_subject_id`, `prediction_time`, `task`, `prediction` (a probability, or a value in
        the label's unit), `label` (null if unknown) and `is_stale`.
        """
        directory, selected = Path(data_directory), self._select_tasks(tasks)
        if index_path is None and (labelled := _select_labelled_tasks(directory, selected)):
            dataset = self._load_labelled_rows(directory, labelled, split)
        else:
            dataset = load_unlabelled_dataset(
                directory,
                features=self.export.definition.features,
                index_path=None if index_path is None else Path(index_path),
                split=split,
            )
        self._warn_of_stale_heads(selected)
        outputs = compute_outputs(
            load_encoder(self.export.definition, device=self._device),
            self.export.model,
            selected,
            dataset.features,
            report_progress=self._report_progress,
        )
        rows = _identify_rows(directory, dataset)
        unlabelled = np.full(dataset.row_count, np.nan, dtype=np.float32)
        return pl.concat(
            rows.with_columns(
                task=pl.lit(name),
                prediction=pl.Series(
                    create_task_type(task).convert_outputs(outputs[:, index]), dtype=pl.Float32
                ),
                label=pl.Series(dataset.labels.get(name, unlabelled), nan_to_null=True),
                is_stale=pl.lit(name in self.stale_tasks),
            )
            for index, (name, task) in enumerate(selected.items())
        )

    def write_predictions(self, predictions: pl.DataFrame, output_directory: str | Path) -> list[Path]:
        """Write the result of `predict` into a new directory, and return the paths.

        The labelled rows of each binary task are also written in the closed schema of `meds-evaluation`.
        """
        tables = {Path(PREDICTIONS_FILE_NAME): predictions}
        for name, task in self.tasks.items():
            labelled = predictions.filter(pl.col("task") == pl.lit(name), pl.col("label").is_not_null())
            if isinstance(create_task_type(task), BinaryTask) and labelled.height:
                tables[Path(MEDS_EVALUATION_DIRECTORY_NAME, f"{name}.parquet")] = labelled.select(
                    "subject_id",
                    "prediction_time",
                    boolean_value=pl.col("label") == 1,
                    predicted_boolean_value=pl.col("prediction") >= 0.5,
                    predicted_boolean_probability="prediction",
                )
        with stage_output(Path(output_directory)) as directory:
            for path, table in tables.items():
                (directory / path).parent.mkdir(exist_ok=True)
                with (directory / path).open("wb") as file:
                    table.write_parquet(file)
        return [output_directory / path for path in tables]

    def _select_tasks(self, names: Collection[str]) -> dict[str, TaskSettings]:
        if unknown := [name for name in names if name not in self.tasks]:
            raise ConfigurationError(
                f"version {self.version} has no task {unknown[0]!r}; its tasks are {', '.join(self.tasks)}"
            )
        return {name: self.tasks[name] for name in names or self.tasks}

    def _load_labelled_rows(
        self, directory: Path, tasks: dict[str, TaskSettings], split: str | None
    ) -> Dataset:
        return load_dataset(directory, features=self.export.definition.features, tasks=tasks, split=split)

    def _warn_of_stale_heads(self, task_names: Collection[str]) -> None:
        for name in task_names:
            head = self.export.manifest.heads[name]
            if head.changed_version == 0:
                message = f"the head of task {name} has never been trained; its predictions are constant"
            elif head.is_stale:
                message = (
                    f"the head of task {name} is stale: it last changed at version {head.changed_version}, "
                    f"and the encoder is at version {self.version}"
                )
            else:
                continue
            warnings.warn(message, StaleHeadWarning, stacklevel=3)


def _select_labelled_tasks(directory: Path, tasks: dict[str, TaskSettings]) -> dict[str, TaskSettings]:
    labelled_names = select_labelled_tasks(directory, tasks)
    return {name: task for name, task in tasks.items() if name in labelled_names}


def _identify_rows(directory: Path, dataset: Dataset) -> pl.DataFrame:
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
