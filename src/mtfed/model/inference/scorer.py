"""Running an export on features or on one patient. `Predictor` selects the tasks and reads directories."""

import contextlib
import functools
import threading
from collections.abc import Collection, Iterator, Mapping
from datetime import datetime
from pathlib import Path

import numpy as np
import polars as pl
import torch
from numpy.typing import NDArray

from mtfed.codec import Vector
from mtfed.data.dataset import open_reader
from mtfed.data.features.sparse_rows import RowFeatures
from mtfed.data.importing.patient_import import PatientImporter, SourcePatient
from mtfed.data.labels.rows import ROW_KEY
from mtfed.data.legacy import resolve_directory
from mtfed.data.patient import MODIFIER_COLUMN, Patient, PatientReader, StoredPatient
from mtfed.data.read_policy import UNRESTRICTED
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.records import DataRules
from mtfed.model.encoders.encoder import Encoder, load_encoder
from mtfed.model.encoders.encoder_checks import check_trained_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.explanation import explain_predictions
from mtfed.model.inference.export import Export, select_directory_rules
from mtfed.model.inference.input_checks import InputChecker, describe_rows
from mtfed.model.inference.prediction_table import PredictionTable
from mtfed.protocol.errors import ConfigurationError, DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.progress import ProgressCallback, ignore_progress


class _InvalidOutputError(ConfigurationError, DataError):
    """The message names a subject."""


class Scorer:
    """It keeps the encoder and the compiled rules between calls, which may come from several threads."""

    def __init__(
        self, export: Export, device: str, data_directory: Path | None, report_progress: ProgressCallback
    ) -> None:
        self._export, self._device, self._data_directory = export, device, data_directory
        self._codes = [spec.code for spec in export.definition.features]
        self._lock, self._report_progress = threading.RLock(), report_progress
        tasks = export.manifest.settings.tasks
        self._get_table = functools.lru_cache(32)(
            lambda names: PredictionTable(export, {name: tasks[name] for name in names})
        )

    def convert_events(self, events: pl.DataFrame, prediction_time: datetime) -> StoredPatient:
        return self._patient_reader[0].convert_events(events, prediction_time)

    def import_patient(self, source: SourcePatient) -> StoredPatient:
        with self._lock:
            return self._patient_reader[2].import_patient(source)

    def score_patient(
        self, stored: StoredPatient, tasks: Mapping[str, TaskSettings], *, explain: int = 0
    ) -> tuple[pl.DataFrame, Patient]:
        """Like `Predictor.score`, for trained `tasks`. The patient has the warnings, which are not raised."""
        with self._lock:
            reader, checker, _ = self._patient_reader
            patient = reader.read_patient(stored)
            keys = (patient.row[name].to_numpy() for name in ROW_KEY)
            rows = patient.row.hstack(describe_rows([checker.find_marks(patient.events)], *keys))
            return self.predict_rows(rows, patient.features, tasks, {}, explain), patient

    @functools.cached_property
    def _patient_reader(self) -> tuple[PatientReader, InputChecker, PatientImporter]:
        features, rules = self._export.definition.features, self._export.rules or DataRules()
        mapping, modifier_columns = CodeMapping.from_records(rules.mapping), [MODIFIER_COLUMN]
        if directory := self._data_directory and resolve_directory(self._data_directory):
            model_rules = select_directory_rules(self._export, directory)
            reader = open_reader(directory, UNRESTRICTED, model_rules, features)
            rules, mapping, modifier_columns = reader.rules, reader.mapping, reader.modifier_columns
        patient_reader = PatientReader(features, rules, mapping, modifier_columns)
        importer = PatientImporter(rules, directory, patient_reader.list_read_codes)
        return patient_reader, InputChecker(features, mapping), importer

    def predict_rows(
        self,
        rows: pl.DataFrame,
        features: RowFeatures,
        tasks: Mapping[str, TaskSettings],
        labels: Mapping[str, Vector],
        explained_count: int,
    ) -> pl.DataFrame:
        """Return the table of predictions, given the columns that describe the `rows` of `features`."""
        if explained_count < 0:
            raise ConfigurationError(f"explain is {explained_count}, but must be a number of codes")
        table = self._get_table(tuple(tasks))
        outputs = self.compute_outputs(features, tasks, rows["subject_id"].to_numpy())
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

    @functools.cached_property
    def _encoder(self) -> Encoder:
        check_trained_encoder(self._export.definition, self._export.model.encoder)
        return load_encoder(self._export.definition, device=self._device)

    def _run_model(
        self, features: RowFeatures, task_names: Collection[str], report_progress: ProgressCallback
    ) -> Vector:
        with self._lock, _use_float32():
            return compute_outputs(
                self._encoder, self._export.model, task_names, features, report_progress=report_progress
            )

    def compute_outputs(
        self, features: RowFeatures, task_names: Collection[str], subject_ids: NDArray[np.int64]
    ) -> Vector:
        """Return `[row_count, output_count]`, or raise if the encoder is invalid."""
        outputs = self._run_model(features, task_names, self._report_progress)
        if len(invalid_ids := subject_ids[~np.isfinite(outputs).all(axis=1)]):
            raise _InvalidOutputError(
                f"the output of encoder {self._export.definition.encoder!r} is NaN or infinite for "
                f"{len(invalid_ids):,} of {len(outputs):,} rows, such as subject_id {invalid_ids[0]}; an "
                "encoder must also handle a row without events, whose features are all zero"
            )
        return outputs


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
