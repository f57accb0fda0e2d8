"""`mtfed data import`: converting CSV exports to MEDS."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    show_progress,
)
from mtfed.data.importing.records import ImportOptions, ImportSummary, LabelSource


def import_data(
    events: Annotated[
        list[Path], typer.Argument(help="CSV files with columns subject_id, time, code and numeric_value.")
    ],
    output_directory: OutputDirectoryOption,
    labels: Annotated[
        list[str] | None,
        typer.Option(
            metavar="TASK=FILE",
            help="A CSV file with columns subject_id, prediction_time and label. Without TASK=, the task is "
            "in a task column, or is the file's name. Repeatable.",
        ),
    ] = None,
    rename: Annotated[
        list[str] | None,
        typer.Option(metavar="OLD=NEW", help="Read a column under another name: MRN=subject_id. Repeatable."),
    ] = None,
    encoding: Annotated[str, typer.Option(help="The files' encoding, such as gb18030 or utf-16.")] = "utf-8",
    date_order: Annotated[
        Literal["day-first", "month-first"] | None,
        typer.Option(help="How to read 01/02/2024, if no other date in the file settles it."),
    ] = None,
    number_format: Annotated[
        Literal["decimal-point", "decimal-comma"] | None,
        typer.Option(help="How to read 1,234, if no other number in the file settles it."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Convert CSV exports of events and labels to a MEDS directory."""
    from mtfed.data.importing.importer import import_csv

    if malformed := [entry for entry in rename or [] if "=" not in entry]:
        raise typer.BadParameter(f"{malformed[0]!r} is not of the form OLD=NEW", param_hint="--rename")
    renames = dict(entry.rsplit("=", 1) for entry in rename or [])
    options = ImportOptions(
        encoding=encoding, date_order=date_order, number_format=number_format, renames=renames
    )
    sources = [_parse_label_source(entry) for entry in labels or []]
    with show_progress() as report_progress:
        summary = import_csv(
            events, output_directory, labels=sources, options=options, report_progress=report_progress
        )
    if as_json:
        print_json(summary)
    else:
        _print_import_summary(summary, output_directory)


def _parse_label_source(entry: str) -> LabelSource:
    task, separator, path = entry.partition("=")
    if not separator or Path(entry).exists():
        return LabelSource(Path(entry))
    return LabelSource(Path(path).expanduser(), task)


def _print_import_summary(summary: ImportSummary, output_directory: Path) -> None:
    for file in summary.files:
        print_line(f"{file.path}: {file.imported_row_count:,} rows imported, {file.empty_row_count:,} empty")
        for description, remark in file.remarks.items():
            example = f"first on line {remark.first_line}: {remark.example[:60]!r}"
            print_line(f"  {description}: {remark.row_count:,} ({example})")
    if summary.tasks:
        rows = (
            (name, task.type, task.label_count, task.label_count_without_events)
            for name, task in summary.tasks.items()
        )
        print_table(["task", "type", "labels", "labels without events"], rows)
    if summary.mapped_identifier_count:
        print_line(
            f"Mapped {summary.mapped_identifier_count:,} text identifiers; predictions carry the originals."
        )
    if summary.is_converted_to_utc:
        print_line("Converted all times to UTC.")
    print_line(
        f"Wrote {summary.subject_count:,} subjects with {summary.code_count:,} codes to {output_directory}."
    )
