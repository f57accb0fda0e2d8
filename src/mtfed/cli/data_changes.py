"""`mtfed data undo`, `remove` and `unblock`: taking rows out of a MEDS directory."""

from typing import Annotated

import typer

from mtfed.cli.data import MedsArgument
from mtfed.cli.data_labels import refresh_derived_labels
from mtfed.cli.output import JsonOption, print_json, print_line, print_warning
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from mtfed.site.state import SiteState

_SubjectsOption = Annotated[
    list[str],
    typer.Option(metavar="ID", help="The patient's identifier as imported, or its subject_id. Repeatable."),
]


def undo_import(directory: MedsArgument, as_json: JsonOption = False) -> None:
    """Undo the last import: remove its rows, and restore those that it replaced."""
    from mtfed.data.importing.undo import UndoSummary, undo_batch

    def report_summary(summary: UndoSummary) -> None:
        refresh_derived_labels(directory)
        for warning in summary.warnings:
            print_warning(warning)
        if as_json:
            print_json(summary)
            return
        print_line(
            f"Undid import {summary.batch_number} of {summary.imported_at:%Y-%m-%d %H:%M} UTC "
            f"({', '.join(summary.paths) or 'no file'}): removed {summary.removed_row_count:,} rows, and "
            f"restored {summary.restored_row_count:,}."
        )

    undo_batch(directory, report_summary)


def remove_subjects(
    directory: MedsArgument,
    subject: _SubjectsOption,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Erase a patient from every file of the directory, and from the site's state. It cannot be undone."""
    from mtfed.data.importing.erasure import erase_subjects, resolve_identifiers

    state, subject_ids = SiteState(state_directory), resolve_identifiers(directory, subject).values()

    def erase_at_site() -> None:
        if state.configuration_path.exists():
            from mtfed.site.commands.erasure import erase_site_subjects

            erase_site_subjects(state, subject_ids)

    erase_at_site()  # Also if the directory no longer has the subject, as after a kill.
    summary = erase_subjects(directory, subject)
    erase_at_site()  # A running site may have written its files meanwhile.
    refresh_derived_labels(directory)
    if not state.configuration_path.exists():
        print_warning(
            f"if a site reads {directory}, repeat this command with its --state-directory, so that the "
            "patient is also erased from the site's own files"
        )
    if as_json:
        print_json(summary)
        return
    print_line(
        f"Erased {summary.event_count:,} events and {summary.label_count:,} labels from "
        f"{summary.changed_file_count:,} files. Later imports skip the patient, until `mtfed data unblock`."
    )


def unblock_erased_subjects(directory: MedsArgument, subject: _SubjectsOption) -> None:
    """Let later imports add an erased patient again. It restores no row."""
    from mtfed.data.importing.erasure import unblock_subjects

    unblock_subjects(directory, subject)
    print_line(f"Later imports into {directory} add the rows of {', '.join(subject)} again.")
