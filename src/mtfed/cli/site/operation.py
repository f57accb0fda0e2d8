"""`mtfed site enroll | accept-epoch | run | import-snapshot`."""

import asyncio
import signal
from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.output import print_line, print_table, print_warning, show_progress
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads
from mtfed.protocol.errors import StorageError, UnavailableError
from mtfed.site.configuration import NetworkSettings, Policy
from mtfed.site.logs import configure_local_logging
from mtfed.site.state import SiteState


def enroll_site(
    invitation: Annotated[Path, typer.Argument(help="The file from `mtfed admin invite`.")],
    *,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    data_directory: Annotated[Path | None, typer.Option(help="The site's MEDS directory.")] = None,
    allow_task: Annotated[
        list[str] | None, typer.Option(help="A task that the site may train. Repeatable. Default: all.")
    ] = None,
    permit_encoder: Annotated[
        str | None,
        typer.Option(help="The custom encoder that the site may import, as package.module:factory."),
    ] = None,
    proxy: Annotated[str | None, typer.Option(help="An HTTP proxy URL. Default: HTTPS_PROXY.")] = None,
    ca_certificate: Annotated[
        Path | None, typer.Option(help="The PEM file of a TLS-inspecting proxy's CA.")
    ] = None,
) -> None:
    """Create the site's key and register it. With a new invitation, rotate the key of an enrolled site.

    Nothing that derives from the data is sent until `mtfed site run`.
    """
    limit_threads(state_directory, data_directory)
    from mtfed.site.commands import enrollment

    try:
        with show_progress():
            data = asyncio.run(
                enrollment.enroll_site(
                    enrollment.read_invitation(invitation),
                    state_directory=state_directory,
                    data_directory=data_directory,
                    policy=Policy(
                        allowed_tasks=tuple(allow_task) if allow_task else None,
                        permitted_encoder=permit_encoder,
                    ),
                    network=NetworkSettings(proxy=proxy, ca_certificate=ca_certificate),
                    is_preview=True,
                )
            )
    except StorageError:
        raise
    except UnavailableError as error:
        raise UnavailableError(
            f"{error}\nRun `mtfed site check --state-directory {state_directory}` to find the cause, "
            "then enroll again with the same invitation."
        ) from error
    state = SiteState(state_directory)
    print_line(f"Enrolled {state.read_identity().site_id} in {state.read_definition().name}.")
    if data.label_counts:
        print_table(["Task", "Training subjects"], sorted(data.label_counts.items()))
    else:
        print_warning("the policy and the data admit no task; `mtfed site check` says why")
    for task, explanation in data.admission.explanations.items():
        print_line(f"Task {task} is left out: {explanation}.")
    for task, explanation in data.admission.masked_only_tasks.items():
        print_line(f"Task {task} trains only in masked rounds: {explanation}.")
    print_line(
        f"The policy is in {state.configuration_path}. Next: `mtfed site check`, then `mtfed site run`."
    )


def accept_epoch(
    epoch: Annotated[int, typer.Argument(help="The epoch that the administrator announced.")],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Follow a coordinator that was restored from a backup, even to an older version."""
    from mtfed.site.commands import enrollment

    asyncio.run(enrollment.accept_epoch(state_directory, epoch))
    print_line(f"Accepted epoch {epoch}. A running site continues by itself.")


def run_site(state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY) -> None:
    """Take part in every round, until stopped."""
    limit_threads(state_directory)
    from mtfed.site import loop

    configure_local_logging()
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
