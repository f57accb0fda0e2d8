"""Scoring MEDS datasets with an exported version. `mtfed.load_model` is the entry point."""

import contextlib
import functools
import threading
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from datetime import datetime
from pathlib import Path

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray

from mtfed.codec import Vector, get_head
from mtfed.data.dataset import Dataset, load_dataset, load_unlabelled_dataset, open_reader
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.data.labels.rows import ROW_KEY
from mtfed.data.labels.scale import find_conflicting_units
from mtfed.data.legacy import resolve_directory
from mtfed.data.meds.directory import TRAIN_SPLIT, TUNING_SPLIT, select_labelled_tasks
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.meds.reader import MedsReader
from mtfed.data.output import stage_output
from mtfed.data.patient import MODIFIER_COLUMN, Patient, PatientReader, StoredPatient
from mtfed.data.read_policy import UNRESTRICTED
from mtfed.data.rules.mapping import CodeMapping, read_directory_mapping
from mtfed.data.rules.records import DataRules
from mtfed.model.encoders.encoder import Encoder, load_encoder
from mtfed.model.encoders.encoder_checks import check_trained_encoder
from mtfed.model.evaluation import compute_outputs, score_outputs, split_columns
from mtfed.model.inference.explanation import explain_predictions
from mtfed.model.inference.export import Export, Recalibration, write_export
from mtfed.model.inference.input_checks import InputChecker, InputMarks, describe_rows
from mtfed.model.inference.prediction_files import write_prediction_files
from mtfed.model.inference.prediction_table import PredictionTable
from mtfed.model.inference.recalibration import shift_heads
from mtfed.model.inference.subgroups import Grouping, SubgroupMetrics, score_subgroups
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning, StaleHeadWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationMetrics
from mtfed.runtime.progress import ProgressCallback, ignore_progress

_USUAL_SUSPECT_FRACTION = 0.02
"""Any large cohort has some entry errors. Up to this fraction of its rows, only the rows are marked."""


class Predictor:
    """An exported version, ready to score data.

    A stale head, or one without evidence, raises `StaleHeadWarning` when it is used. A task whose head has
    never been trained is omitted with the same warning, and naming it in `tasks` is an error.
    """

    def __init__(
        self,
        export: Export,
        *,
        device: str = "auto",
        data_directory: Path | None = None,
        report_progress: ProgressCallback = ignore_progress,
    ) -> None:
        """`score` reads events by the rules and the mapping of `data_directory`, or else by the export's."""
        self.export = export
        self.version = export.manifest.version
        self.model_hash = export.model_hash
        self.tasks = export.manifest.settings.tasks
        self.binary_tasks = tuple(name for name, task in self.tasks.items() if task.type == "binary")
        self.stale_tasks = tuple(
            sorted(task for task, head in export.manifest.heads.items() if head.state == "stale")
        )
        self.untrained_tasks = tuple(
            name for name in self.tasks if not get_head(export.definition.layout, export.model, name).any()
        )
        self.no_evidence_tasks = export.no_evidence_tasks
        self.recalibrations, self.recalibrated_tasks = export.recalibrations, export.recalibrated_tasks
        self._device, self._data_directory = device, data_directory
        self._codes = [spec.code for spec in export.definition.features]
        self._lock = threading.RLock()
        self._get_table = functools.lru_cache(32)(
            lambda names: PredictionTable(export, self.select_tasks(names))
        )
        self._report_progress = report_progress

    def evaluate(
        self, data_directory: str | Path, *, tasks: Collection[str] = (), split: str | None = None
    ) -> dict[str, ValidationMetrics]:
        """Return the metrics of `tasks` (default: all) that have labels in `split` (default: all rows)."""
        return self.evaluate_subgroups(data_directory, (), tasks=tasks, split=split)[0]

    def evaluate_subgroups(
        self,
        data_directory: str | Path,
        codes: Sequence[str],
        *,
        tasks: Collection[str] = (),
        split: str | None = None,
    ) -> tuple[dict[str, ValidationMetrics], dict[str, dict[str, dict[str, SubgroupMetrics]]]]:
        """Return the result of `evaluate`, and the metrics by each of `codes`, task and group."""
        directory, selected = Path(data_directory), self.select_trained_tasks(tasks)
        labelled, groupings = self._select_labelled_tasks(directory, selected), list(map(Grouping, codes))
        if not labelled:
            raise DataError(f"{directory / 'labels'} has none of the tasks {', '.join(selected)}")
        dataset = self._load_labelled_rows(directory, labelled, split, groupings)
        outputs = self.compute_outputs(dataset, labelled)
        return score_outputs(outputs, labelled, dataset), {
            grouping.text: score_subgroups(grouping, dataset, outputs, labelled, self._report_progress)
            for grouping in groupings
        }

    def predict(
        self,
        data_directory: str | Path,
        *,
        tasks: Collection[str] = (),
        split: str | None = None,
        index_path: str | Path | None = None,
        explain: int = 0,
    ) -> pl.DataFrame:
        """Return one row per subject, prediction time and task of `tasks` (default: all).

        The subjects and times come from the Parquet file `index_path`, else from the label files of
        `tasks`, else from those of the model's other tasks, else from each subject's last event.
        A task with classes or horizons has a row for each, whose `task` is `TASK.CLASS` or `TASK.30d`.
        The columns are `subject_id`, `original_subject_id`, `prediction_time`, `task`, `prediction` (a
        probability, or a value in the label's unit), `label` (null if unknown), `is_stale`,
        `lacks_evidence`, `has_events` (false if no event of the schema is known yet), `is_input_suspect`
        with its cause in `input_warning`, `version` and `model_hash`. A recalibrated export adds
        `is_recalibrated`, and `explain` adds `explanation`, with that many codes and their effects.
        """
        directory, selected = Path(data_directory), self.select_trained_tasks(tasks)
        features, rules = self.export.definition.features, self.export.rules
        checker, marks = InputChecker(features, read_directory_mapping(directory, rules)), list[InputMarks]()
        if index_path is None and (
            labelled := self._select_labelled_tasks(directory, self.select_tasks(tasks))
            or self._select_labelled_tasks(directory, self.tasks)
        ):
            dataset = load_dataset(
                directory,
                features=features,
                tasks=labelled,
                split=split,
                includes_unknown_labels=True,
                rules=rules,
                observe_events=lambda events: marks.append(checker.find_marks(events)),
            )
        else:
            dataset = load_unlabelled_dataset(
                directory,
                features=features,
                index_path=None if index_path is None else Path(index_path),
                split=split,
                rules=rules,
                observe_events=lambda events: marks.append(checker.find_marks(events)),
            )
        assert isinstance(dataset.features, EventFeatures)
        rows = _identify_rows(directory, dataset).hstack(
            describe_rows(marks, dataset.subject_ids, dataset.features.prediction_times)
        )
        self._warn_of_heads(selected)
        _warn_of_marked_rows(rows)
        return self._predict_rows(rows, dataset.features, selected, dataset.labels, explain)

    def score(
        self,
        events: pl.DataFrame,
        prediction_time: datetime,
        *,
        tasks: Collection[str] = (),
        explain: int = 0,
    ) -> pl.DataFrame:
        """Return the rows of `predict` for one patient, whose `events` have the columns of a MEDS file.

            model.score(pl.DataFrame({"time": [...], "code": [...], "numeric_value": [...]}), datetime.now())

        Only the events that are known at `prediction_time` count. It may be called from several threads.
        """
        selected = self.select_trained_tasks(tasks)
        stored = self._patient_reader[0].convert_events(events, prediction_time)
        predictions, patient = self.score_patient(stored, selected, explain=explain)
        self._warn_of_heads(selected)
        for message in patient.warnings:
            warnings.warn(message, DataWarning, stacklevel=2)
        return predictions

    def score_patient(
        self, stored: StoredPatient, tasks: Mapping[str, TaskSettings], *, explain: int = 0
    ) -> tuple[pl.DataFrame, Patient]:
        """Like `score`, for trained `tasks`. The patient has the warnings, which are not raised."""
        with self._lock:
            reader, checker = self._patient_reader
            patient = reader.read_patient(stored)
            keys = (patient.row[name].to_numpy() for name in ROW_KEY)
            rows = patient.row.hstack(describe_rows([checker.find_marks(patient.events)], *keys))
            return self._predict_rows(rows, patient.features, tasks, {}, explain), patient

    @functools.cached_property
    def _patient_reader(self) -> tuple[PatientReader, InputChecker]:
        features, rules = self.export.definition.features, self.export.rules or DataRules()
        mapping, modifier_columns = CodeMapping.from_records(rules.mapping), [MODIFIER_COLUMN]
        if self._data_directory is not None:
            reader = open_reader(resolve_directory(self._data_directory), UNRESTRICTED, self.export.rules)
            rules, mapping, modifier_columns = reader.rules, reader.mapping, reader.modifier_columns
        return PatientReader(features, rules, mapping, modifier_columns), InputChecker(features, mapping)

    def _predict_rows(
        self,
        rows: pl.DataFrame,
        features: RowFeatures,
        tasks: Mapping[str, TaskSettings],
        labels: Mapping[str, Vector],
        explained_count: int,
    ) -> pl.DataFrame:
        if explained_count < 0:
            raise ConfigurationError(f"explain is {explained_count}, but must be a number of codes")
        table = self._get_table(tuple(tasks))
        outputs = self._run_model(features, tasks, self._report_progress)
        self._check_outputs(outputs, rows["subject_id"].to_numpy())
        predictions, explanation = table.convert_outputs(outputs), None
        if explained_count:
            explanation = explain_predictions(
                lambda others: table.convert_outputs(self._run_model(others, tasks, ignore_progress)),
                features,
                predictions,
                self._codes,
                code_count=explained_count,
                report_progress=self._report_progress,
            )
        return table.create_frame(rows.get_columns(), predictions, labels, explanation)

    def recalibrate(
        self,
        data_directory: str | Path,
        output_directory: str | Path,
        *,
        tasks: Collection[str] = (),
        split: str | None = None,
    ) -> dict[str, Recalibration]:
        """Write a copy of the export whose mean predictions match the labels, and return the new offsets.

        Without `split`, it uses the train and tuning subjects, so that the held-out ones can test the result.
        """
        directory, selected = Path(data_directory), self.select_trained_tasks(tasks)
        dataset = self._load_labelled_rows(directory, self._select_labelled_tasks(directory, selected), split)
        is_usable = np.full(dataset.row_count, True) if split else ~_find_test_rows(directory, dataset)
        reasons = {name: "it has no labels" for name in tasks if name not in dataset.labels}
        reasons |= find_conflicting_units(dataset.label_units, selected)
        outputs = self.compute_outputs(dataset, [name for name in dataset.labels if name not in reasons])
        export, fitted_names = shift_heads(self.export, dataset, outputs, is_usable, reasons.__setitem__)
        for name, reason in reasons.items():
            warnings.warn(f"task {name} is not recalibrated: {reason}", stacklevel=2)
        if not fitted_names:
            details = "; ".join(f"{name}: {reason}" for name, reason in reasons.items())
            raise DataError(
                f"no task can be recalibrated on split {split or 'train or tuning'} of {directory}: "
                + (details or f"no trained task ({', '.join(selected)}) has labels")
            )
        with stage_output(Path(output_directory)) as staging_directory:
            write_export(staging_directory, export)
        return {name: export.recalibrations[name] for name in fitted_names}

    def compute_outputs(self, dataset: Dataset, task_names: Collection[str]) -> dict[str, Vector]:
        """Return each task's logits or standardized values, or raise if the encoder is invalid."""
        self._warn_of_heads(task_names)
        outputs = self._run_model(dataset.features, task_names, self._report_progress)
        self._check_outputs(outputs, dataset.subject_ids)
        return split_columns(outputs, self.export.model, task_names)

    @functools.cached_property
    def _encoder(self) -> Encoder:
        check_trained_encoder(self.export.definition, self.export.model.encoder)
        return load_encoder(self.export.definition, device=self._device)

    def _run_model(
        self, features: RowFeatures, task_names: Collection[str], report_progress: ProgressCallback
    ) -> Vector:
        with self._lock, _use_float32():
            return compute_outputs(
                self._encoder, self.export.model, task_names, features, report_progress=report_progress
            )

    def _check_outputs(self, outputs: Vector, subject_ids: NDArray[np.int64]) -> None:
        if len(invalid_ids := subject_ids[~np.isfinite(outputs).all(axis=1)]):
            raise ConfigurationError(
                f"the output of encoder {self.export.definition.encoder!r} is NaN or infinite for "
                f"{len(invalid_ids):,} of {len(outputs):,} rows, such as subject_id {invalid_ids[0]}; an "
                "encoder must also handle a row without events, whose features are all zero"
            )

    def write_predictions(
        self,
        predictions: pl.DataFrame,
        output_directory: str | Path,
        *,
        thresholds: Mapping[str, float] | None = None,
    ) -> list[Path]:
        """Write the result of `predict` into a new directory, and return the paths.

        The labelled rows of each binary task are also written for `meds-evaluation`. A row is predicted
        positive from its task's value in `thresholds`, by default the mean prediction of those rows.
        """
        return write_prediction_files(
            predictions, Path(output_directory), binary_tasks=self.binary_tasks, thresholds=thresholds or {}
        )

    def select_tasks(self, names: Collection[str]) -> dict[str, TaskSettings]:
        if unknown := [name for name in names if name not in self.tasks]:
            raise ConfigurationError(
                f"version {self.version} has no task {unknown[0]!r}; its tasks are {', '.join(self.tasks)}"
            )
        return {name: self.tasks[name] for name in names or self.tasks}

    def select_trained_tasks(self, names: Collection[str], *, warns: bool = True) -> dict[str, TaskSettings]:
        selected = self.select_tasks(names)
        trained = {name: task for name, task in selected.items() if name not in self.untrained_tasks}
        if omitted := [name for name in selected if name not in trained]:
            message = (
                f"version {self.version} has no prediction for {', '.join(omitted)}: "
                "the head has never been trained"
            )
            if names or not trained:
                raise ConfigurationError(message)
            if warns:
                warnings.warn(message, StaleHeadWarning, stacklevel=3)
        return trained

    def _select_labelled_tasks(
        self, directory: Path, tasks: dict[str, TaskSettings]
    ) -> dict[str, TaskSettings]:
        labelled_names = select_labelled_tasks(directory, self.tasks)
        return {name: task for name, task in tasks.items() if name in labelled_names}

    def _load_labelled_rows(
        self,
        directory: Path,
        tasks: dict[str, TaskSettings],
        split: str | None,
        groupings: Sequence[Grouping] = (),
    ) -> Dataset:
        def observe_events(events: pl.DataFrame) -> None:
            for grouping in groupings:
                grouping.observe_events(events)

        return load_dataset(
            directory,
            features=self.export.definition.features,
            tasks=tasks,
            split=split,
            rules=self.export.rules,
            observe_events=observe_events,
        )

    def _warn_of_heads(self, task_names: Collection[str]) -> None:
        for name in task_names:
            head = self.export.manifest.heads[name]
            if name in self.stale_tasks:
                message = (
                    f"the head of task {name} is stale: it last changed at version {head.changed_version}, "
                    f"and the encoder is at version {self.version}"
                )
                warnings.warn(message, StaleHeadWarning, stacklevel=3)
            if name in self.no_evidence_tasks:
                message = (
                    f"the head of task {name} is no_evidence: version {self.version} predicts the mean for "
                    "every patient, because the federation's data has shown nothing better"
                )
                warnings.warn(message, StaleHeadWarning, stacklevel=3)


@contextlib.contextmanager
def _use_float32() -> Iterator[None]:
    """Suspend the calling program's default dtype and autocast, with which the model was not trained."""
    default_type = torch.get_default_dtype()
    torch.set_default_dtype(torch.float32)
    try:
        with torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
            yield
    finally:
        torch.set_default_dtype(default_type)


def _warn_of_marked_rows(rows: pl.DataFrame) -> None:
    indexes, input_warnings = rows["is_input_suspect"].arg_true(), rows["input_warning"]
    if len(indexes) > _USUAL_SUSPECT_FRACTION * rows.height:
        message = (
            f"{len(indexes):,} of {rows.height:,} rows have is_input_suspect, and may be scored wrongly. "
            f"The first is of subject {rows['original_subject_id'][indexes[0]]}: {input_warnings[indexes[0]]}"
        )
        warnings.warn(message, DataWarning, stacklevel=3)


def _find_test_rows(directory: Path, dataset: Dataset) -> NDArray[np.bool_]:
    splits = MedsReader(directory).read_splits().filter(~pl.col("split").is_in([TRAIN_SPLIT, TUNING_SPLIT]))
    return np.isin(dataset.subject_ids, splits["subject_id"].to_numpy())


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
