"""`mtfed site run` and `mtfed site import-snapshot`."""

import asyncio
import signal
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import print_line
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads
from mtfed.runtime.logs import configure_logging


def run_site(state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY) -> None:
    """Take part in every round, until stopped."""
    limit_threads(state_directory)
    from mtfed.site import loop

    configure_logging()
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The state is crash-safe, so no signal waits for training.
    asyncio.run(loop.run_site(state_directory))


def import_snapshot(
    snapshot: Annotated[
        Path, typer.Argument(help="The file from `mtfed export --snapshot`.", dir_okay=False, exists=True)
    ],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Take the model from a file instead of downloading it. The site must not be running."""
    from mtfed.site.commands import snapshot_import

    record = asyncio.run(snapshot_import.import_snapshot(state_directory, snapshot))
    print_line(f"Imported version {record.version}. The site downloads only the steps after it.")
