"""`mtfed data undo` and `mtfed data remove`: taking rows out of a MEDS directory."""

from typing import Annotated

import typer

from mtfed.cli.data import MedsArgument
from mtfed.cli.output import JsonOption, print_json, print_line, print_warning
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from mtfed.site.state import SiteState


def undo_import(directory: MedsArgument, as_json: JsonOption = False) -> None:
    """Undo the last import: remove its rows, and restore those that it replaced."""
    from mtfed.data.importing.undo import undo_batch

    summary = undo_batch(directory)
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


def remove_subjects(
    directory: MedsArgument,
    subject: Annotated[
        list[str],
        typer.Option(
            metavar="ID", help="The patient's identifier as imported, or its subject_id. Repeatable."
        ),
    ],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Erase a patient from every file of the directory, and from the site's cache. It cannot be undone."""
    from mtfed.data.features.cache import clear_cache
    from mtfed.data.importing.erasure import erase_subjects

    state = SiteState(state_directory)
    if is_site := state.configuration_path.exists():
        clear_cache(state.cache_directory)  # After a kill, a repeated command would find no such subject.
    summary = erase_subjects(directory, subject)
    if is_site:
        clear_cache(state.cache_directory)
    else:
        print_warning(
            f"a site that reads {directory} keeps the patient's features until it next loads the data. To "
            "erase them now, delete `cache` in its state directory, which --state-directory would have done"
        )
    if as_json:
        print_json(summary)
        return
    print_line(
        f"Erased {summary.event_count:,} events and {summary.label_count:,} labels from "
        f"{summary.changed_file_count:,} files. Omit the patient from later exports."
    )
