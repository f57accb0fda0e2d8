"""`mtfed evaluate`, `mtfed predict` and `mtfed recalibrate`."""

import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    print_warning,
    show_progress,
)

if TYPE_CHECKING:
    from mtfed.model.comparison.confidence_intervals import Estimate
    from mtfed.model.inference.prediction import Predictor
    from mtfed.model.inference.subgroups import SubgroupMetrics

ModelArgument = Annotated[Path, typer.Argument(help="A directory written by `export` or `site export`.")]
DataArgument = Annotated[Path, typer.Argument(help="A MEDS directory.", exists=True, file_okay=False)]
TasksOption = Annotated[list[str] | None, typer.Option("--task", help="Only this task. Repeatable.")]
SplitOption = Annotated[str | None, typer.Option(help="Only this split, such as held_out.")]
DeviceOption = Annotated[str, typer.Option(help="auto, cpu or a PyTorch device such as cuda:1.")]
EncoderOption = Annotated[
    str | None, typer.Option(help="The custom encoder that may be imported, as package.module:factory.")
]
IndexOption = Annotated[
    Path | None,
    typer.Option(
        "--index",
        help="Parquet with the subject_id and prediction_time of each row to score. "
        "Default: the label files, or without labels each subject's last event.",
        exists=True,
    ),
]
ThresholdsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--threshold",
        metavar="TASK=PROBABILITY",
        help="The probability from which a prediction counts as positive. Repeatable.",
        show_default="the task's mean prediction",
    ),
]
RulesOption = Annotated[
    Path | None,
    typer.Option(
        "--rules",
        help="The rules by which to read the data, from `mtfed data prepare --output`.",
        show_default="those of the export and the directory",
        exists=True,
        dir_okay=False,
    ),
]

METRIC_TITLES = {
    "auroc": "AUROC",
    "auprc": "AUPRC",
    "calibration_error": "Calibration error",
    "r2": "R²",
    "mean_absolute_error": "MAE",
}


def evaluate_export(
    model_directory: ModelArgument,
    data_directory: DataArgument,
    tasks: TasksOption = None,
    split: SplitOption = None,
    codes: Annotated[
        list[str] | None,
        typer.Option(
            "--by",
            metavar="CODE[=50,75]",
            help="Also score each group of this code's values, such as SEX or MEDS_BIRTH=50,75. Repeatable.",
        ),
    ] = None,
    device: DeviceOption = "auto",
    permit_encoder: EncoderOption = None,
    rules_path: RulesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score an exported version against the labels of a MEDS dataset."""
    from mtfed.data.meds.directory import TRAIN_SPLIT
    from mtfed.data.meds.reader import MedsReader

    with _open_predictor(model_directory, device, permit_encoder, rules_path) as predictor:
        metrics, subgroups = predictor.evaluate_subgroups(
            data_directory, codes or (), tasks=tasks or (), split=split
        )
    if split is None and TRAIN_SPLIT in MedsReader(data_directory).read_splits()["split"]:
        print_warning("the scores include the train split; if the model was trained on it, set --split")
    results = {
        name: msgspec.structs.asdict(values)
        | {
            "is_stale": name in predictor.stale_tasks,
            "lacks_evidence": name in predictor.no_evidence_tasks,
            "is_recalibrated": name in predictor.recalibrated_tasks,
        }
        for name, values in metrics.items()
    }
    if as_json:
        print_json(
            {
                "version": predictor.version,
                "model_hash": predictor.model_hash,
                "tasks": results,
                "untrained_tasks": predictor.untrained_tasks,
            }
            | ({"subgroups": subgroups} if subgroups else {})
        )
        return
    print_table(
        ["Task", "Rows", *METRIC_TITLES.values(), "Head"],
        (
            [
                name,
                result["row_count"],
                *(None if result[key] is None else f"{result[key]:.3f}" for key in METRIC_TITLES),
                predictor.export.manifest.heads[name].state
                + (", recalibrated" if result["is_recalibrated"] else ""),
            ]
            for name, result in results.items()
        ),
        title=f"Version {predictor.version}",
    )
    for code, task_groups in subgroups.items():
        for name, groups in task_groups.items():
            _print_subgroups(f"{name} by {code}, with 95% intervals", groups)


def _print_subgroups(title: str, groups: Mapping[str, "SubgroupMetrics"]) -> None:
    keys = [key for key in METRIC_TITLES if any(key in group.metrics for group in groups.values())]
    print_table(
        ["Group", "Subjects", *(METRIC_TITLES[key] for key in keys)],
        (
            [
                name,
                group.subject_count,
                *(format_estimate(group.metrics[key]) if key in group.metrics else None for key in keys),
            ]
            for name, group in groups.items()
        ),
        title=title,
    )


def format_estimate(estimate: "Estimate", number_format: str = ".3f") -> str:
    value, lower, upper = (
        format(number, number_format) for number in (estimate.value, estimate.lower, estimate.upper)
    )
    return f"{value} ({lower} to {upper})"


def write_predictions(
    model_directory: ModelArgument,
    data_directory: DataArgument,
    output_directory: OutputDirectoryOption,
    tasks: TasksOption = None,
    split: SplitOption = None,
    index_path: IndexOption = None,
    explained_count: Annotated[
        int,
        typer.Option(
            "--explain", metavar="N", min=0, help="Add the N codes that moved each prediction most."
        ),
    ] = 0,
    threshold_texts: ThresholdsOption = None,
    device: DeviceOption = "auto",
    permit_encoder: EncoderOption = None,
    rules_path: RulesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write an exported version's predictions for a MEDS dataset."""
    from mtfed.model.inference.prediction_files import check_thresholds

    thresholds = parse_thresholds(threshold_texts)
    with _open_predictor(model_directory, device, permit_encoder, rules_path) as predictor:
        check_thresholds(thresholds, predictor.binary_tasks)
        predictions = predictor.predict(
            data_directory, tasks=tasks or (), split=split, index_path=index_path, explain=explained_count
        )
        paths = predictor.write_predictions(predictions, output_directory, thresholds=thresholds)
    if as_json:
        print_json(
            {
                "version": predictor.version,
                "model_hash": predictor.model_hash,
                "prediction_count": predictions.height,
                "suspect_prediction_count": predictions["is_input_suspect"].sum(),
                "stale_tasks": [name for name in predictor.stale_tasks if not tasks or name in tasks],
                "untrained_tasks": predictor.untrained_tasks,
                "no_evidence_tasks": [
                    name for name in predictor.no_evidence_tasks if not tasks or name in tasks
                ],
                "recalibrated_tasks": [
                    name for name in predictor.recalibrated_tasks if not tasks or name in tasks
                ],
                "files": paths,
            }
        )
        return
    names = ", ".join(predictor.recalibrated_tasks)
    suffix = f", recalibrated for {names}" if names else ""
    print_line(f"Wrote {predictions.height:,} predictions of version {predictor.version}{suffix}:")
    for path in paths:
        print_line(f"  {path}")
    if suspect_count := predictions["is_input_suspect"].sum():
        print_line(
            f"{suspect_count:,} of them have is_input_suspect; the column input_warning has the cause."
        )


def parse_thresholds(texts: list[str] | None) -> dict[str, float]:
    return dict(map(_parse_threshold, texts or ()))


def _parse_threshold(text: str) -> tuple[str, float]:
    task, _, number = text.rpartition("=")
    with suppress(ValueError):
        if task:
            return task, float(number)
    raise typer.BadParameter(f"{text!r} is not of the form sepsis=0.05", param_hint="--threshold")


def recalibrate_export(
    model_directory: ModelArgument,
    data_directory: DataArgument,
    output_directory: OutputDirectoryOption,
    tasks: TasksOption = None,
    split: Annotated[
        str | None, typer.Option(help="Only this split.", show_default="train and tuning")
    ] = None,
    device: DeviceOption = "auto",
    permit_encoder: EncoderOption = None,
    rules_path: RulesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy an export, shifting each head so that its mean prediction equals this dataset's prevalence."""
    with _open_predictor(model_directory, device, permit_encoder, rules_path) as predictor:
        recalibrations = predictor.recalibrate(
            data_directory, output_directory, tasks=tasks or (), split=split
        )
    if as_json:
        print_json({"version": predictor.version, "tasks": recalibrations})
        return
    print_table(
        ["Task", "Rows", "Mean label", "Mean prediction before", "Offset"],
        (
            [
                name,
                item.row_count,
                f"{item.mean_label:.4g}",
                f"{item.mean_prediction:.4g}",
                f"{item.offset:+.3f}",
            ]
            for name, item in recalibrations.items()
        ),
    )
    print_line(f"Wrote the recalibrated version {predictor.version} to {output_directory}.")


@contextmanager
def print_warnings() -> Iterator[None]:
    """Print the block's Python warnings in the commands' format when it ends."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", UserWarning)
        yield
    for message in dict.fromkeys(str(warning.message) for warning in caught):
        print_warning(message)


@contextmanager
def _open_predictor(
    model_directory: Path, device: str, permitted_encoder: str | None, rules_path: Path | None
) -> Iterator["Predictor"]:
    """Load an export, with progress bars and with its warnings in the commands' format."""
    from mtfed.data.rules.records import read_rules
    from mtfed.model.inference.export import check_encoder_is_permitted, load_export
    from mtfed.model.inference.prediction import Predictor

    with print_warnings(), show_progress() as report_progress:
        export = load_export(model_directory)
        check_encoder_is_permitted(export, permitted_encoder)
        if rules_path:
            export = replace(export, rules=read_rules(rules_path))
        yield Predictor(export, device=device, report_progress=report_progress)
