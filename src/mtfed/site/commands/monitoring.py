"""`mtfed site monitor`: whether the last window's inputs and predictions are like the earlier ones'."""

from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta
from pathlib import Path

import polars as pl

from mtfed.data.dataset import open_reader
from mtfed.data.labels.rows import ROW_KEY
from mtfed.data.meds.directory import list_label_files
from mtfed.model.inference.input_drift import (
    REFERENCE_WINDOW_COUNT,
    InputChanges,
    compare_inputs,
    convert_end_time,
    find_last_time,
    select_window,
)
from mtfed.model.inference.prediction import Predictor, warn_of_unused_labels
from mtfed.model.inference.prediction_drift import PredictionChanges, compare_predictions, describe_changes
from mtfed.model.inference.prediction_files import check_thresholds
from mtfed.model.inference.prediction_table import map_prediction_names
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ConfigurationError, DataMismatchError
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.commands.served_model import ServedModel
from mtfed.tasks import create_task_type


class MonitoringReport(Struct, frozen=True, kw_only=True):
    version: int
    model_hash: str
    start_time: datetime
    end_time: datetime
    findings: list[str]
    inputs: InputChanges
    tasks: dict[str, PredictionChanges]


def monitor_model(
    served: ServedModel,
    *,
    window: timedelta,
    end_time: datetime | None = None,
    thresholds: Mapping[str, float] = {},
    index_path: Path | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> MonitoringReport:
    """A probability without one of `thresholds` alerts from its earlier rows' mean prediction."""
    export, configuration = served.export, served.configuration
    configuration.policy.check_encoder(export.definition)
    directory, policy = served.access.directory, served.access.local_policy
    predictor = Predictor(
        export, device=configuration.resources.device, policy=policy, report_progress=report_progress
    )
    trained_tasks = predictor.select_trained_tasks(())
    tasks = {name: task for name, task in trained_tasks.items() if configuration.policy.allows_task(name)}
    if not tasks:
        raise ConfigurationError(f"allowed_tasks has none of the trained tasks {', '.join(trained_tasks)}")
    warn_of_unused_labels(served.unusable_labels)
    task_names = map_prediction_names(tasks)
    settings = {name: tasks[task] for name, task in task_names.items()}
    label_stds = {name: task.std for name, task in settings.items() if create_task_type(task).is_continuous}
    check_thresholds(thresholds, [name for name in settings if name not in label_stds])
    reader = open_reader(directory, policy, export.rules, export.definition.features)
    end_time = convert_end_time(reader, end_time) if end_time else find_last_time(reader)
    inputs = compare_inputs(reader, export.definition.features, end_time, window)
    findings, changes = list(_describe_input_changes(inputs)), {}
    try:
        predictions = predictor.predict(directory, tasks=tasks, index_path=index_path)
    except DataMismatchError as error:
        findings.append(f"no row can be scored: {error}")
    else:
        windows = predictions.with_columns(select_window(pl.col("prediction_time"), end_time, window))
        for (name,), rows in windows.drop_nulls("window").group_by("task", maintain_order=True):
            if index_path is None and (paths := list_label_files(reader.directory, task_names[name])):
                rows = rows.join(reader.read_label_rows(paths), ROW_KEY, "semi")  # Omit other tasks' rows.
            # A recent row's time to an event is known only if the event has occurred.
            if settings[name].type == "time_to_event" or task_names[name] in served.unusable_labels:
                rows = rows.with_columns(label=pl.lit(None, pl.Float32))
            changes[name] = compare_predictions(
                rows, thresholds.get(name), is_probability=name not in label_stds
            )
            findings += (
                f"task {name}: {text}" for text in describe_changes(changes[name], label_stds.get(name))
            )
    return MonitoringReport(
        version=predictor.version,
        model_hash=predictor.model_hash,
        start_time=end_time - window,
        end_time=end_time,
        findings=findings,
        inputs=inputs,
        tasks=changes,
    )


def _describe_input_changes(inputs: InputChanges) -> Iterator[str]:
    if inputs.has_stopped:
        yield (
            f"the feed has stopped: {inputs.subject_count} subjects have events in the last window, and "
            f"{inputs.earlier_subject_count} in the {REFERENCE_WINDOW_COUNT} before it"
        )
    for item in inputs.missing_codes:
        yield f"code {item.code}: {item.recent:.1%} of the subjects have it, down from {item.earlier:.1%}"
    for item in inputs.missing_values:
        yield (
            f"code {item.code}: {item.recent:.1%} of the subjects have a usable value, "
            f"down from {item.earlier:.1%}"
        )
    for item in inputs.new_codes:
        yield (
            f"code {item.code}, which the model does not read: "
            f"{item.recent:.1%} of the subjects have it, up from {item.earlier:.1%}"
        )
    for item in inputs.drifting_codes:
        yield f"code {item.code}: the mean value has changed from {item.earlier:.4g} to {item.recent:.4g}"
