"""`mtfed admin evaluate` and `mtfed report`."""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    BackupOption,
    ReasonOption,
    make_synchronous,
    open_archive,
    run_with_client,
)
from mtfed.cli.output import JsonOption, create_console, print_json, print_line, print_table, print_warning
from mtfed.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from mtfed.admin.client import AdminClient
    from mtfed.reporting.model_card import ModelCard


def evaluate_tag(
    tag: Annotated[str, typer.Option(help="Evaluate the version that has this tag.", show_default=False)],
    refreshes: Annotated[
        bool, typer.Option("--refresh", help="Ask the sites again, although the version has a result.")
    ] = False,
    as_json: JsonOption = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Score a tagged version on the held_out subjects of all sites, which send only noisy counts."""
    from mtfed.admin.evaluation import evaluate_version, read_model_card
    from mtfed.reporting.card_page import SUMMARY_HEADINGS, list_summary_rows, list_warnings
    from mtfed.reporting.model_card import find_evaluation_version

    async def fetch_card(client: "AdminClient") -> "ModelCard":
        version = await client.get_tagged_version(tag)
        if refreshes or not await find_evaluation_version(
            await client.get_manifest(), version, client.get_manifest
        ):
            create_console(stderr=True).print(
                "Waiting for the next round. An interruption does not cancel it."
            )
            await evaluate_version(client, version)
        return await read_model_card(client, version)

    card = run_with_client(admin_directory, fetch_card, reason=reason)
    for warning in list_warnings(card):
        print_warning(warning)
    if as_json:
        print_json(card)
        return
    title = f"Version {card.version} on the held_out subjects, with 95% intervals"
    print_table(SUMMARY_HEADINGS, list_summary_rows(card), title=title)
    print_line(
        f"The sites were last asked on {card.evaluated_at:%Y-%m-%d at %H:%M} UTC. --refresh asks again."
    )
    print_line(f"For the curves and thresholds: mtfed report --tag {shlex.quote(tag)}")


@make_synchronous
async def write_report(
    version: Annotated[
        int | None, typer.Option(min=0, show_default="the last evaluated one, or the latest")
    ] = None,
    tag: Annotated[str | None, typer.Option(help="Report on the version that has this tag.")] = None,
    output_directory: Annotated[
        Path, typer.Option(help="Receives model_card.html and metrics.json.")
    ] = Path(),
    backup_directory: BackupOption = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Write a version's model card, with the result of its last `admin evaluate`."""
    from mtfed.admin.evaluation import read_model_card, write_model_card
    from mtfed.reporting.card_page import list_warnings

    if tag is not None and version is not None:
        raise ConfigurationError("give --version or --tag, not both")
    async with open_archive(admin_directory, backup_directory) as archive:
        if tag is not None:
            version = await archive.get_tagged_version(tag)
        elif version is None:
            versions = (await archive.get_manifest()).evaluation_index.manifest_versions
            version = max(versions, key=versions.__getitem__, default=None)
        card = await read_model_card(archive, version)
    for warning in list_warnings(card):
        print_warning(warning)
    paths = write_model_card(card, output_directory)
    print_line(f"Wrote the model card of version {card.version}: {' and '.join(map(str, paths))}.")
