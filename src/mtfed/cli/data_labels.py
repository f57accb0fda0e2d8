"""`mtfed data label` and `mtfed data templates`: labels from task definitions."""

from importlib import resources
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from mtfed.cli.data import MedsArgument
from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    print_warning,
    show_progress,
)
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.base import Name
from mtfed.protocol.errors import ConfigurationError, DataError, MtfedError
from mtfed.protocol.task_definitions.documents import read_definition
from mtfed.storage.files import create_directory, write_atomically

if TYPE_CHECKING:
    from mtfed.data.labels.derived.derivation import Results


def label_events(
    directory: MedsArgument,
    definitions: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[TASK=]FILE...",
            help="Definitions, by default the stored ones. TASK defaults to the file's name.",
        ),
    ] = None,
    isolate_subjects: Annotated[
        bool,
        typer.Option("--isolate-subjects", help="Derive them as a site with a privacy budget does."),
    ] = False,
    isolate_held_out: Annotated[
        bool,
        typer.Option("--isolate-held-out", help="Derive them as a site that allows no evaluation does."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Derive labels from task definitions. Each later import keeps them current."""
    from mtfed.data.labels.derived.derivation import derive_labels, refresh_labels

    texts = dict(map(_read_argument, definitions or []))
    policy = ReadPolicy(isolates_subjects=isolate_subjects, isolates_held_out=isolate_held_out)
    with show_progress() as report_progress:
        results = (
            derive_labels(directory, texts, policy=policy, report_progress=report_progress)
            if texts
            else refresh_labels(directory, report_progress, policy=policy)
        )
    if not results:
        raise DataError(f"{directory} has no derived labels yet; pass a definition's file")
    records = {task: item for task, item in results.items() if not isinstance(item, DataError)}
    for task, record in records.items():
        if absent := record.list_absent_predicates():
            print_warning(f"task {task}: no event has a code of {', '.join(absent)}")
        for message in record.list_held_out_errors():
            print_warning(f"task {task}: {message}")
    fields = ("label_count", "positive_count", "hash")
    rows = {task: {name: getattr(record, name) for name in fields} for task, record in records.items()}
    if as_json:
        print_json(rows)
    elif rows:
        print_table(
            ["Task", "Labels", "Not 0", "Definition"], ([task, *row.values()] for task, row in rows.items())
        )
    if errors := _list_errors(results):
        raise DataError("; ".join(errors))


def refresh_derived_labels(directory: Path) -> None:
    """Follow a committed change of the events, which a failure here does not undo."""
    from mtfed.data.labels.derived.derivation import refresh_labels

    try:
        with show_progress() as report_progress:
            errors = _list_errors(refresh_labels(directory, report_progress))
    except MtfedError as error:
        errors = [str(error)]
    for message in errors:
        print_warning(f"derived labels are outdated until `mtfed data label` succeeds: {message}")


def write_templates(output_directory: OutputDirectoryOption) -> None:
    """Write example definitions of common tasks. They are not clinically validated."""
    templates = sorted(resources.files("mtfed.data.labels.derived").joinpath("templates").iterdir(), key=str)
    if existing := [path for item in templates if (path := output_directory / item.name).exists()]:
        raise ConfigurationError(f"{existing[0]} exists already; choose another --output-directory")
    create_directory(output_directory)
    for item in templates:
        write_atomically(output_directory / item.name, item.read_bytes(), mode=0o644)
    print_line(f"Wrote {', '.join(item.name for item in templates)} to {output_directory}.")


def _list_errors(results: "Results") -> list[str]:
    return [f"task {task}: {item}" for task, item in results.items() if isinstance(item, DataError)]


def _read_argument(argument: str) -> tuple[str, str]:
    task, separator, name = argument.partition("=")
    if not separator or Path(argument).exists():
        task, name = Path(argument).stem, argument
    try:
        return msgspec.convert(task, Name), read_definition(Path(name))
    except msgspec.ValidationError as error:
        raise typer.BadParameter(f"{task!r} is no task name", param_hint="TASK=FILE") from error
