"""`mtfed data import`: converting tables and OMOP and FHIR exports to MEDS."""

import os
from pathlib import Path
from typing import Annotated, Literal

import typer

from mtfed.cli.data_labels import refresh_derived_labels
from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    print_warning,
    show_progress,
)
from mtfed.data.importing.records import ImportOptions, ImportSummary, LabelSource
from mtfed.data.store.batches import SourceFormat


def import_data(
    output_directory: OutputDirectoryOption,
    events: Annotated[
        list[Path] | None,
        typer.Argument(
            help="CSV or Parquet files with columns subject_id, time, code, and optionally "
            "numeric_value and unit. With --format, the directory of an export."
        ),
    ] = None,
    source_format: Annotated[
        SourceFormat,
        typer.Option("--format", help="Read OMOP CDM 5.3 or 5.4 tables, or a FHIR R4 bulk export."),
    ] = "table",
    labels: Annotated[
        list[str] | None,
        typer.Option(
            metavar="TASK=FILE",
            help="A file with columns subject_id, prediction_time and label. Without TASK=, the task is "
            "in a task column, or is the file's name. Repeatable.",
        ),
    ] = None,
    append: Annotated[
        bool,
        typer.Option(
            "--append", help="Add to the dataset in the output directory. A site may be running on it."
        ),
    ] = False,
    mapping: Annotated[
        Path | None, typer.Option(help="A CSV file that maps local codes and units. Other stored lines stay.")
    ] = None,
    rename: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN=ROLE",
            help="Give a column another name or a role, as in MRN=subject_id or issued=known_time, or ignore "
            "it with COLUMN=. The answer is stored. Repeatable.",
        ),
    ] = None,
    status: Annotated[
        list[str] | None,
        typer.Option(
            metavar="VALUE=include|exclude",
            help="Whether the rows with this value in a status column count. It is stored. Repeatable.",
        ),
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
    time_unit: Annotated[
        Literal["seconds", "minutes", "hours", "days"] | None,
        typer.Option(help="Read all times as offsets in this unit, for example since admission."),
    ] = None,
    prediction_date: Annotated[
        Literal["start", "end"],
        typer.Option(
            help="Whether a prediction_time that is only a date is the start or the end of that day."
        ),
    ] = "start",
    similar_identifiers: Annotated[
        Literal["same", "distinct"] | None,
        typer.Option(help="Whether spellings such as 00417 and 417 are one patient."),
    ] = None,
    dated_results: Annotated[
        Literal["add", "replace"] | None,
        typer.Option(help="Whether a result with only a date adds to the stored ones of that date."),
    ] = None,
    changed_results: Annotated[
        Literal["add", "replace"] | None,
        typer.Option(
            help="Whether a row that may be a correction or a second result is added. It is stored."
        ),
    ] = None,
    changed_visits: Annotated[
        Literal["add", "replace"] | None,
        typer.Option(
            help="Whether an OMOP visit with a stored start date and a new identifier is added. It is stored."
        ),
    ] = None,
    omitted_rows: Annotated[
        Literal["keep", "remove"] | None,
        typer.Option(
            help="Whether a stored row stays that a complete OMOP or FHIR export omits. It is stored."
        ),
    ] = None,
    export_order: Annotated[
        Literal["older", "newer"] | None,
        typer.Option(help="Whether the export is older than imported ones, and so corrects none of theirs."),
    ] = None,
    held_out_fraction: Annotated[
        float | None,
        typer.Option(
            min=0, max=0.8, help="Keep this fraction of the new patients for evaluations. It is stored."
        ),
    ] = None,
    wide: Annotated[
        bool, typer.Option("--wide", help="An event file without a code column has one column per code.")
    ] = False,
    static: Annotated[
        bool,
        typer.Option(
            "--static", help="An event file without a time column is known before every prediction."
        ),
    ] = False,
    literal_quotes: Annotated[
        bool, typer.Option("--literal-quotes", help="The files quote no cell, so a quotation mark is text.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Convert CSV or Parquet tables of events and labels, or an OMOP or FHIR export, to a MEDS directory."""
    from mtfed.data.importing.importer import import_csv

    if not (events or (append and (labels or mapping))):
        raise typer.BadParameter("give an event file, or --append with --labels", param_hint="EVENTS")
    if malformed := [entry for entry in rename or [] if "=" not in entry]:
        raise typer.BadParameter(f"{malformed[0]!r} is not of the form OLD=NEW", param_hint="--rename")
    renames = dict(entry.rsplit("=", 1) for entry in rename or [])
    answers = [entry.rpartition("=") for entry in status or []]
    for value, separator, answer in answers:
        if not value or answer not in ("include", "exclude"):
            message = f"{value + separator + answer!r} is not of the form VALUE=include or VALUE=exclude"
            raise typer.BadParameter(message, param_hint="--status")
    options = ImportOptions(
        is_append=append,
        source_format=source_format,
        encoding=encoding,
        date_order=date_order,
        number_format=number_format,
        time_unit=time_unit,
        prediction_date=prediction_date,
        renames=renames,
        statuses={value: answer == "include" for value, _, answer in answers},
        is_static=static,
        is_wide=wide,
        has_literal_quotes=literal_quotes,
        similar_identifiers=similar_identifiers,
        dated_results=dated_results,
        changed_results=changed_results,
        changed_visits=changed_visits,
        omitted_rows=omitted_rows,
        export_order=export_order,
        held_out_fraction=held_out_fraction,
        mapping_path=mapping,
    )
    sources = [_parse_label_source(entry) for entry in labels or []]
    with show_progress() as report_progress:
        summary = import_csv(
            events or [], output_directory, labels=sources, options=options, report_progress=report_progress
        )
    refresh_derived_labels(output_directory)
    for warning in summary.warnings:
        print_warning(warning)
    if as_json:
        print_json(summary)
    else:
        _print_import_summary(summary)
        contents = f"{summary.subject_count:,} subjects with {summary.code_count:,} codes"
        if append:
            _print_changes(summary)
        print_line(
            f"{output_directory} has {contents}." if append else f"Wrote {contents} to {output_directory}."
        )


def _parse_label_source(entry: str) -> LabelSource:
    task, separator, path = entry.partition("=")
    if not separator or Path(entry).exists():
        return LabelSource(Path(entry))
    return LabelSource(Path(os.path.expanduser(path)), task)  # noqa: PTH111 (it never raises)


def _print_import_summary(summary: ImportSummary) -> None:
    for file in summary.files:
        if not (file.imported_row_count or file.empty_row_count or file.diagnostics):
            print_line(f"{file.path}: no rows to import")
            continue
        print_line(f"{file.path}: {file.imported_row_count:,} rows imported, {file.empty_row_count:,} empty")
        if file.column_roles:
            roles = ", ".join(f"{name!r} as {role}" for name, role in file.column_roles.items())
            print_line(f"  read {roles}")
        if file.unused_columns:
            print_line(f"  unused columns: {', '.join(map(repr, file.unused_columns))}")
        for description, diagnostic in file.diagnostics.items():
            example = f": {diagnostic.example[:60]!r}" if diagnostic.example else ""
            print_line(
                f"  {description}: {diagnostic.row_count:,} (first on line {diagnostic.first_line}{example})"
            )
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


def _print_changes(summary: ImportSummary) -> None:
    changes = {"events": summary.event_changes}
    changes |= {f"{name} labels": task.changes for name, task in summary.tasks.items()}
    rows = (
        (name, counts.added_row_count, counts.replaced_row_count, counts.unchanged_row_count)
        for name, counts in changes.items()
    )
    print_table(["rows", "added", "replaced", "stored already"], rows)
