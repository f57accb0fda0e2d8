"""Scoring MEDS datasets with an exported version. `mtfed.load_model` is the entry point."""

import warnings
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray

from mtfed.codec import Vector, get_head
from mtfed.data.dataset import Dataset, load_dataset, load_unlabelled_dataset
from mtfed.data.features.event_table import EventFeatures
from mtfed.data.labels.derived.parts import find_outdated_labels
from mtfed.data.labels.derived.records import find_definition_conflicts
from mtfed.data.labels.scale import find_conflicting_units
from mtfed.data.meds.directory import TRAIN_SPLIT, TUNING_SPLIT, select_labelled_tasks
from mtfed.data.meds.reader import MedsReader
from mtfed.data.output import stage_output
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.model.evaluation import score_outputs, split_columns
from mtfed.model.inference.export import Export, Recalibration, select_directory_rules, write_export
from mtfed.model.inference.input_checks import InputChecker, InputMarks, describe_rows
from mtfed.model.inference.prediction_files import write_prediction_files
from mtfed.model.inference.prediction_table import identify_rows, warn_of_marked_rows
from mtfed.model.inference.recalibration import shift_heads
from mtfed.model.inference.scorer import Scorer
from mtfed.model.inference.subgroups import Grouping, SubgroupMetrics, score_subgroups
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning, StaleHeadWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.validation import ValidationMetrics
from mtfed.runtime.progress import ProgressCallback, ignore_progress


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
        policy: ReadPolicy = UNRESTRICTED,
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
        self.scorer = Scorer(export, device, data_directory, report_progress)
        self._policy, self._report_progress = policy, report_progress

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
        labelled, groupings = self._select_fitting_tasks(directory, selected), list(map(Grouping, codes))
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
        features, rules = self.export.definition.features, select_directory_rules(self.export, directory)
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
                policy=self._policy,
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
                policy=self._policy,
                rules=rules,
                observe_events=lambda events: marks.append(checker.find_marks(events)),
            )
        assert isinstance(dataset.features, EventFeatures)
        rows = identify_rows(directory, dataset).hstack(
            describe_rows(marks, dataset.subject_ids, dataset.features.prediction_times)
        )
        self._warn_of_heads(selected)
        warn_of_marked_rows(rows)
        conflicts = _find_label_conflicts(directory, {name: self.tasks[name] for name in dataset.labels})
        warn_of_unused_labels(conflicts)
        labels = {name: values for name, values in dataset.labels.items() if name not in conflicts}
        return self.scorer.predict_rows(rows, dataset.features, selected, labels, explain)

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
        stored = self.scorer.convert_events(events, prediction_time)
        predictions, patient = self.scorer.score_patient(stored, selected, explain=explain)
        self._warn_of_heads(selected)
        for message in patient.warnings:
            warnings.warn(message, DataWarning, stacklevel=2)
        return predictions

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
        dataset = self._load_labelled_rows(directory, self._select_fitting_tasks(directory, selected), split)
        is_usable = np.full(dataset.row_count, True) if split else ~self._find_test_rows(directory, dataset)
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
        if export.rules and export.site_mapping is None:  # A reader takes the stored mapping for the site's.
            mapping = read_directory_mapping(directory, export.rules).list_records()
            export = replace(export, rules=msgspec.structs.replace(export.rules, mapping=mapping))
        with stage_output(Path(output_directory)) as staging_directory:
            write_export(staging_directory, export)
        return {name: export.recalibrations[name] for name in fitted_names}

    def compute_outputs(self, dataset: Dataset, task_names: Collection[str]) -> dict[str, Vector]:
        """Return each task's logits or standardized values, or raise if the encoder is invalid."""
        self._warn_of_heads(task_names)
        outputs = self.scorer.compute_outputs(dataset.features, task_names, dataset.subject_ids)
        return split_columns(outputs, self.export.model, task_names)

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
        labelled_names = select_labelled_tasks(directory, self.tasks, self._policy)
        return {name: task for name, task in tasks.items() if name in labelled_names}

    def _select_fitting_tasks(
        self, directory: Path, tasks: dict[str, TaskSettings]
    ) -> dict[str, TaskSettings]:
        """Return the labelled `tasks`, except those whose labels have another definition or are outdated."""
        labelled = self._select_labelled_tasks(directory, tasks)
        conflicts = _find_label_conflicts(directory, labelled)
        if conflicts and len(conflicts) == len(labelled):
            details = "; ".join(f"task {name}: {reason}" for name, reason in conflicts.items())
            raise DataError(f"no labels in {directory} fit version {self.version}: {details}")
        warn_of_unused_labels(conflicts)
        return {name: task for name, task in labelled.items() if name not in conflicts}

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
            policy=self._policy,
            rules=select_directory_rules(self.export, directory),
            observe_events=observe_events,
        )

    def _find_test_rows(self, directory: Path, dataset: Dataset) -> NDArray[np.bool_]:
        splits = MedsReader(directory, self._policy).read_splits()
        splits = splits.remove(pl.col("split").is_in([TRAIN_SPLIT, TUNING_SPLIT]))
        return np.isin(dataset.subject_ids, splits["subject_id"].to_numpy())

    def _warn_of_heads(self, task_names: Collection[str]) -> None:
        for name in task_names:
            head = self.export.manifest.heads[name]
            if name in self.stale_tasks:
                message = (
                    f"the head of task {name} is stale: it last changed at version {head.changed_version}, "
                    f"and the encoder is at version {self.version}"
                )
                if head.mismatches:
                    message += f". It was not fitted to the current {' and '.join(head.mismatches)}"
                warnings.warn(message, StaleHeadWarning, stacklevel=3)
            if name in self.no_evidence_tasks:
                message = (
                    f"the head of task {name} is no_evidence: version {self.version} predicts the mean for "
                    "every patient, because the federation's data has shown nothing better"
                )
                warnings.warn(message, StaleHeadWarning, stacklevel=3)


def warn_of_unused_labels(reasons: Mapping[str, str]) -> None:
    for name, reason in reasons.items():
        warnings.warn(f"the labels of task {name} are not used: {reason}", DataWarning, stacklevel=3)


def _find_label_conflicts(directory: Path, tasks: dict[str, TaskSettings]) -> dict[str, str]:
    return find_outdated_labels(directory, tasks) | find_definition_conflicts(directory, tasks)
