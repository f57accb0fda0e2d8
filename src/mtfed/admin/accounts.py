"""Adding and revoking the accounts of the administration API.

The administration directory has an empty file for each token that it has issued, and one for each that it has
revoked. So a restore revives no revoked account, and a rotation finds those that a thief has added.
"""

import shutil
from pathlib import Path
from typing import Literal

from mtfed.admin.client import AdminClient, UnknownOutcomeError, validate_new_name
from mtfed.admin.directory import AdminDirectory, create_token, hash_token
from mtfed.admin.provisioning import stage_directories
from mtfed.protocol import accounts
from mtfed.protocol.accounts import Account, Accounts, Author, ChangeRecord
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.protocol.roles import Role
from mtfed.storage import records, seed
from mtfed.storage.files import remove_path, write_atomically


async def list_accounts(client: AdminClient) -> dict[str, Account]:
    return (await client.call_endpoint(accounts.GET_ACCOUNTS, Empty())).users


async def add_user(client: AdminClient, name: str, role: Role, output_directory: Path) -> None:
    """Write an administration directory that has the new user's token, and no other secret."""
    admin, token = client.directory, create_token()
    request = accounts.AddUserRequest(
        name=validate_new_name("user name", name), account=Account(role=role, token_hash=hash_token(token))
    )
    # The files are written first, so that a full disk leaves no account whose token is lost.
    with stage_directories(output_directory.parent, [output_directory.name]) as staging_directory:
        user = AdminDirectory(staging_directory / output_directory.name)
        for path in (
            admin.configuration,
            admin.ca_certificate,
            admin.trust_chain,
            admin.dashboard_certificate,
        ):
            if path.exists():
                shutil.copy(path, user.root)
        write_atomically(user.token, token)
        write_atomically(marker_path := _get_marker_path(admin, request.account, "issued"), b"")
    try:
        await client.execute_command(accounts.ADD_USER, request)
    except UnknownOutcomeError:
        raise
    except MtfedError:
        remove_path(output_directory)
        marker_path.unlink()
        raise


async def revoke_user(client: AdminClient, name: str) -> None:
    users = await list_accounts(client)
    if name not in users:
        raise ConfigurationError(f"there is no user {name!r}; the users are: {', '.join(users) or 'none'}")
    # The record precedes the command, so that a restore undoes no revocation of unknown outcome.
    write_atomically(_get_marker_path(client.directory, users[name], "revoked"), b"")
    request = accounts.RevokeUserRequest(name=name, token_hash=users[name].token_hash)
    await client.execute_command(accounts.REVOKE_USER, request)


async def revoke_foreign_users(client: AdminClient) -> list[str]:
    """Revoke the accounts that the client's directory has not issued, and return their names."""
    names = [
        name
        for name, account in (await list_accounts(client)).items()
        if not _get_marker_path(client.directory, account, "issued").exists()
    ]
    for name in names:
        await revoke_user(client, name)
    return names


async def list_changes(client: AdminClient) -> list[ChangeRecord]:
    """Return every administrative change, the oldest first."""
    changes, request = [], accounts.ChangesRequest()
    while (page := await client.call_endpoint(accounts.LIST_CHANGES, request)).changes:
        changes += page.changes
        request = accounts.ChangesRequest(cursor=page.cursor)
    return changes


def restore_accounts(admin: AdminDirectory, dump: MetadataDump, *, epoch: int, reason: str) -> MetadataDump:
    """Return `dump` without the accounts that were revoked since, and with a record of the restore."""
    users = seed.get_accounts(dump).users
    revoked = [name for name, item in users.items() if _get_marker_path(admin, item, "revoked").exists()]
    description = f"started epoch {epoch} from version {seed.get_round(dump).latest.version}"
    entries = records.encode_change(
        Author(user=accounts.ADMINISTRATOR_NAME, role=Role.ADMINISTRATOR, reason=reason),
        description + (f", without the revoked users {', '.join(revoked)}" if revoked else ""),
        position=LogPosition(epoch=epoch, revision=0),
    )
    kept = Accounts(users={name: account for name, account in users.items() if name not in revoked})
    return MetadataDump(entries=dump.entries | entries | {records.ACCOUNTS_KEY: encode(kept)})


def _get_marker_path(admin: AdminDirectory, account: Account, state: Literal["issued", "revoked"]) -> Path:
    return admin.user_directory / f"{account.token_hash}.{state}"
