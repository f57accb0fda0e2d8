"""`mtfed coordinator run | drain | backup | restore | recover | replace`."""

import contextlib
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from rich import filesize

from mtfed.cli import rotation
from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    ReasonOption,
    ReplicasOption,
    make_synchronous,
    run_with_client,
)
from mtfed.cli.admin import print_start_commands
from mtfed.cli.output import JsonOption, OutputDirectoryOption, print_json, print_line, show_progress
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.logs import configure_logging

if TYPE_CHECKING:
    from mtfed.admin.backup import OfflineArchive

app = typer.Typer(help="Run and maintain the coordinator's replicas.", no_args_is_help=True)
app.add_typer(rotation.app)

EpochOption = Annotated[
    int,
    typer.Option(
        min=1,
        max=99_999,
        help="The lowest acceptable new epoch. Set it if the admin directory is a copy older than a restore.",
    ),
]
OperatorDirectoriesOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--operator-directory",
        help="An operator's current directory, for its revocations and invitations. Repeatable.",
        show_default="where `user add` wrote it",
    ),
]


@app.command("run")
def run_coordinator(
    directory: Annotated[
        Path,
        typer.Argument(metavar="REPLICA_DIRECTORY", help="As written by `mtfed init`.", show_default=False),
    ],
) -> None:
    """Run one replica until it is stopped. It logs JSON lines to standard error."""
    from mtfed.coordinator.replica import serve_replica

    if not ReplicaPaths(directory).configuration.exists():
        raise ConfigurationError(
            f"{directory} has no replica.toml; expected one replica's directory, such as cluster/replica-1"
        )
    configure_logging()
    serve_replica(directory)


@app.command("drain")
@make_synchronous
async def drain_for_maintenance(
    name: Annotated[str, typer.Argument(help="The replica's name, such as replica-3.", show_default=False)],
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Take a running replica out of the cluster, so that the others survive restarts while it is down."""
    from mtfed.admin.drain import drain_replica

    await drain_replica(admin_directory, name, reason=reason)
    print_line(f"{name} is drained. Stop its process now. It rejoins at its next start.")


@app.command("backup")
def back_up_cluster(
    output_directory: Annotated[
        Path, typer.Option(help="A new directory, or an earlier backup to update.", show_default=False)
    ],
    as_json: JsonOption = False,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Copy a consistent, verified state of the running cluster. It contains no private key."""
    from mtfed.admin.backup import create_backup

    summary = run_with_client(admin_directory, lambda client: create_backup(client, output_directory))
    if as_json:
        print_json(summary)
        return
    print_line(
        f"{output_directory} holds versions 0 to {summary.version} (epoch {summary.epoch}). Copied "
        f"{summary.copied_blob_count} blobs ({filesize.decimal(summary.copied_bytes)}) and verified "
        f"{summary.verified_blob_count} earlier ones. A restore also needs the admin directory."
    )


@app.command("restore")
@make_synchronous
async def restore_backup(
    backup_directory: Annotated[Path, typer.Argument(metavar="BACKUP_DIRECTORY", show_default=False)],
    output_directory: OutputDirectoryOption,
    replica_texts: ReplicasOption = None,
    minimum_epoch: EpochOption = 1,
    operator_directories: OperatorDirectoriesOption = None,
    is_drill: Annotated[
        bool, typer.Option("--drill", help="Only test the backup. It is implied while the cluster runs.")
    ] = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Write new replica directories from a backup, in a new epoch that each site must accept.

    Without --replica the addresses stay the same.
    """
    from mtfed.admin.backup import open_backup

    archive = open_backup(backup_directory)
    await _start_epoch(
        archive,
        admin_directory,
        output_directory,
        replica_texts,
        minimum_epoch,
        operator_directories,
        reason,
        is_drill=is_drill,
    )


@app.command("recover")
@make_synchronous
async def recover_from_survivors(
    survivor_directories: Annotated[
        list[Path],
        typer.Argument(metavar="REPLICA_DIRECTORY...", help="Every stopped survivor.", show_default=False),
    ],
    output_directory: OutputDirectoryOption,
    backup_directory: Annotated[
        Path | None, typer.Option("--backup", help="A backup, for what the survivors lack.")
    ] = None,
    replica_texts: ReplicasOption = None,
    minimum_epoch: EpochOption = 1,
    operator_directories: OperatorDirectoriesOption = None,
    accepts_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Do not ask for confirmation.")
    ] = False,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Start a new epoch from the surviving disks after a majority of the replicas is permanently lost.

    Versions that only the lost replicas had are gone. If those machines can return, wait for them.
    """
    from mtfed.admin.survivors import open_survivors

    async with contextlib.AsyncExitStack() as stack:
        with show_progress() as report_progress:
            recovery = await stack.enter_async_context(
                open_survivors(
                    survivor_directories, backup_directory=backup_directory, report_progress=report_progress
                )
            )
        version = recovery.archive.versions[-1].version
        print_line(f"The newest metadata is that of {recovery.source_directory}.")
        print_line(f"The new epoch continues from version {version}. The risks:", style="bold")
        if recovery.recorded_version > version:
            print_line(
                f"  - Versions {version + 1} to {recovery.recorded_version} were committed and will be "
                "lost, because a blob is missing. --backup may supply it."
            )
        for error in recovery.metadata_errors:
            print_line(f"  - A survivor supplies only its blobs, and may have had newer metadata: {error}")
        if recovery.lost_refusal_rounds:
            print_line(
                "  - The records of these refused rounds are lost, unless --backup supplies them: "
                + ", ".join(map(str, recovery.lost_refusal_rounds))
            )
        print_line(
            "  - Any later version, receipt, enrollment or setting that only the lost replicas had is "
            "lost. `mtfed site status` shows the version that a site holds.\n"
            "  - If a majority of the old replicas ever runs again, there are two diverging federations."
        )
        if not accepts_data_loss:
            typer.confirm("Is the majority permanently lost, and do you accept these risks?", abort=True)
        await _start_epoch(
            recovery.archive,
            admin_directory,
            output_directory,
            replica_texts,
            minimum_epoch,
            operator_directories,
            reason,
        )


async def _start_epoch(
    archive: "OfflineArchive",
    admin_directory: Path,
    output_directory: Path,
    replica_texts: list[str] | None,
    minimum_epoch: int,
    operator_directories: list[Path] | None,
    reason: str,
    *,
    is_drill: bool = False,
) -> None:
    from mtfed.admin.accounts import find_operator_directories, list_operator_names
    from mtfed.admin.addresses import parse_addresses
    from mtfed.admin.client import AdminClient
    from mtfed.admin.restore import restore_cluster
    from mtfed.storage.seed import get_tags

    async with AdminClient(admin_directory, timeout_seconds=0, reason=reason) as client:
        is_drill = is_drill or await client.is_cluster_ready()
    operators = find_operator_directories(client.directory, archive.dump, operator_directories or [])
    with show_progress() as archive.report_progress:
        configuration = await restore_cluster(
            archive,
            admin_directory,
            output_directory,
            addresses=parse_addresses(replica_texts or []),
            operators=operators,
            minimum_epoch=minimum_epoch,
            is_drill=is_drill,
            reason=reason,
        )
    version = archive.versions[-1].version
    if is_drill:
        print_line(f"Restored version {version} as a drill. {admin_directory} is unchanged.", style="bold")
        print_line("For a real restore, stop every replica first, and omit --drill.\n")
        print_start_commands(output_directory, configuration.replicas)
        print_line(
            f"\nCheck it with: mtfed audit --admin-directory {shlex.quote(str(output_directory / 'admin'))}"
        )
        print_line(f"Then delete {output_directory}, which has valid private keys.")
        return
    print_line(f"Epoch {configuration.epoch} continues from version {version}.", style="bold")
    print_line("Stop every replica of the earlier epochs, and never start one again.\n")
    print_start_commands(output_directory, configuration.replicas)
    print_line(f"\nRepeat each `admin apply` that came after version {version}, and every unused invitation.")
    if tags := ", ".join(f"{tag} = {number}" for tag, number in get_tags(archive.dump).versions.items()):
        print_line(f"The tags are again: {tags}.")
        print_line("Move or delete any that you changed since, because `mtfed serve --tag` follows them.")
    print_line(f"The keys that were revoked or replaced with {admin_directory} stay invalid.")
    for operator in operators:
        print_line(f"So do those of {operator.name} that {operator.directory.root} has a record of.")
    # The directory that `user add` wrote may be only the original of the copy that its operator uses.
    current_names = {item.name for item in operators if item.directory.root in (operator_directories or [])}
    if names := sorted(set(list_operator_names(client.directory, archive.dump).values()) - current_names):
        if unread_names := sorted(set(names) - {item.name for item in operators}):
            print_line(f"No directory of these operators was read: {', '.join(unread_names)}.", style="bold")
        print_line(
            "A key is valid again if one of these operators has since revoked or replaced it from any other "
            f"directory: {', '.join(names)}. Before you start a replica, repeat this command with "
            "--operator-directory for each such directory."
        )
    print_line(
        f"Each site's operator then runs: mtfed site accept-epoch {configuration.epoch} --state-directory DIR"
    )


@app.command("replace")
@make_synchronous
async def replace_lost_replica(
    name: Annotated[str, typer.Argument(help="The replica's name, such as replica-2.", show_default=False)],
    output_directory: OutputDirectoryOption,
    address_text: Annotated[
        str | None, typer.Option("--address", metavar="HOST:PORT", show_default="the old address")
    ] = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Write a directory for a replica that is permanently lost. It copies the data when it starts."""
    from mtfed.admin.addresses import parse_address
    from mtfed.admin.client import AdminClient
    from mtfed.admin.provisioning import replace_replica

    async with AdminClient(admin_directory) as client:
        address = client.configuration.get_replica(name)
        if address_text is not None:
            address = parse_address(address_text, name=name)
        # admin.toml has a higher epoch than the cluster if the output of a restore was never started.
        epoch = await client.fetch_running_epoch()
    successor = replace_replica(admin_directory, output_directory, address=address, epoch=epoch)
    print_line(f"Wrote generation {successor.generation} of {name}.", style="bold")
    if epoch is None:
        print_line(
            f"{name} gets epoch {client.configuration.epoch} from admin.toml, because no majority of the "
            "replicas reports one. If that epoch was restored but never started, start the other replicas "
            "and repeat this command."
        )
    print_start_commands(output_directory, [successor])
    print_line("The other replicas and the sites learn of it by themselves. Watch `mtfed status`.")
