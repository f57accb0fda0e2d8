"""`mtfed admin user add | list | revoke` and `mtfed admin history`."""

import shlex
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal

import typer

from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    BackupOption,
    ReasonOption,
    run_with_client,
)
from mtfed.cli.output import JsonOption, format_time, print_json, print_line, print_long_table, print_table
from mtfed.protocol.roles import Role

app = typer.Typer(
    help="Manage the accounts of the administration API and the dashboard.", no_args_is_help=True
)

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The user's name.", show_default=False)]


@app.command("add")
def add_user(
    name: NameArgument,
    role: Annotated[
        Literal["viewer", "operator", "approver"],
        typer.Option(
            help="A viewer reads. An operator also runs the federation, and an approver moves tags."
        ),
    ],
    output_directory: Annotated[
        Path | None, typer.Option(help="The user's administration directory.", show_default="admin-NAME")
    ] = None,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Create an account, and write a directory with its token, which the user passes as --admin-directory."""
    from mtfed.admin import accounts

    directory = (output_directory or Path(f"admin-{name}")).absolute()
    run_with_client(
        admin_directory, lambda client: accounts.add_user(client, name, Role(role), directory), reason=reason
    )
    print_line(f"Added {name} as {role}. Send {directory} to that user over a confidential channel.")
    print_line("Its file `token` signs in to the dashboard. For the commands, the user runs:")
    print_line(f"  export MTFED_ADMIN_DIRECTORY={shlex.quote(str(directory))}")


@app.command("list")
def list_users(
    as_json: JsonOption = False, admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY
) -> None:
    """Show each account and its role."""
    from mtfed.admin.accounts import list_accounts

    roles = {name: account.role for name, account in run_with_client(admin_directory, list_accounts).items()}
    if as_json:
        print_json(roles)
    else:
        print_table(["User", "Role"], roles.items())


@app.command("revoke")
def revoke_user(
    name: NameArgument,
    reason: ReasonOption = "",
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Make every replica refuse a user's token and unused invitations. The user's other changes stay."""
    from mtfed.admin import accounts
    from mtfed.admin.client import AdminClient

    async def revoke_access(client: AdminClient) -> list[str]:
        # The account ends last, so that an interrupted command can be repeated.
        site_ids = await accounts.void_unattributed_invitations(client, name)
        await accounts.revoke_user(client, name)
        return site_ids

    site_ids = run_with_client(admin_directory, revoke_access, reason=reason)
    print_line(f"Revoked {name}, and each unused invitation that this user has issued.")
    if site_ids:
        print_line(f"Those from release 0.5.0 or earlier were for: {', '.join(site_ids)}")
    print_line(f"That user's changes: mtfed admin history --user {shlex.quote(name)}")


def show_history(
    user: Annotated[str | None, typer.Option(help="Only this user's changes.")] = None,
    as_json: JsonOption = False,
    backup_directory: BackupOption = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Show every administrative change, with who made it and why."""
    from mtfed.admin.accounts import list_changes
    from mtfed.admin.backup import open_backup
    from mtfed.storage import seed

    if backup_directory is None:
        changes = run_with_client(admin_directory, list_changes)
    else:
        changes = seed.list_changes(open_backup(backup_directory).dump)
    changes = [change for change in changes if user in (None, change.author.user)]
    if as_json:
        print_json(
            [
                {
                    "time": datetime.fromtimestamp(change.time, UTC),
                    "user": change.author.user,
                    "role": change.author.role,
                    "description": change.description,
                    "reason": change.author.reason,
                }
                for change in changes
            ]
        )
        return
    print_long_table(
        ["Time", "User", "Role", "Change"],
        (
            [
                format_time(change.time),
                change.author.user,
                change.author.role,
                change.description + (f". Reason: {change.author.reason}" if change.author.reason else ""),
            ]
            for change in changes
        ),
    )
