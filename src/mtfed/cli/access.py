"""The options that select a federation, and the opening of its cluster or of a backup.

The administration modules are imported inside the functions, which keeps `mtfed --help` quick.
"""

import asyncio
import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from mtfed.cli.output import show_progress
from mtfed.protocol.base import T

if TYPE_CHECKING:
    from mtfed.admin.archive import Archive
    from mtfed.admin.client import AdminClient

DEFAULT_ADMIN_DIRECTORY = Path("admin")


def _check_admin_directory(context: typer.Context, directory: Path) -> Path:
    """Only the default may be absent, for a command that can read a backup without it."""
    from mtfed.admin.directory import AdminDirectory

    if (source := context.get_parameter_source("admin_directory")) and source.name != "DEFAULT":
        AdminDirectory(directory).read_configuration()
    return directory


AdminDirectoryOption = Annotated[
    Path,
    typer.Option(
        envvar="MTFED_ADMIN_DIRECTORY",
        callback=_check_admin_directory,
        help="The directory that `mtfed init` or `mtfed admin user add` wrote.",
    ),
]
ReasonOption = Annotated[
    str, typer.Option(help="Why you make this change, for `mtfed admin history`.", show_default=False)
]
BackupOption = Annotated[
    Path | None, typer.Option("--backup", help="Read this backup directory instead of the running cluster.")
]
ReplicasOption = Annotated[
    list[str] | None,
    typer.Option(
        "--replica",
        metavar="HOST:PORT",
        help="A replica's address, given 1, 3 or 5 times. A replica uses PORT to PORT+3.",
    ),
]


def make_synchronous(command: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Typer calls only synchronous functions."""
    return functools.wraps(command)(lambda **options: asyncio.run(command(**options)))


def run_with_client(
    admin_directory: Path, operation: "Callable[[AdminClient], Awaitable[T]]", *, reason: str = ""
) -> T:
    """Run `operation`, which prints nothing, on the cluster, and show its progress."""
    from mtfed.admin.client import AdminClient

    async def run_operation() -> T:
        async with AdminClient(admin_directory, reason=reason) as client:
            with show_progress() as client.report_progress:
                return await operation(client)

    return asyncio.run(run_operation())


@asynccontextmanager
async def open_archive(admin_directory: Path, backup_directory: Path | None) -> AsyncIterator["Archive"]:
    """Yield the backup if `backup_directory` is set, and otherwise the cluster."""
    from mtfed.admin.authentication import authenticate_backup
    from mtfed.admin.backup import open_backup
    from mtfed.admin.client import AdminClient

    if backup_directory is not None:
        archive = open_backup(backup_directory)
        await authenticate_backup(archive, admin_directory)
        yield archive
    else:
        async with AdminClient(admin_directory) as client:
            yield client
