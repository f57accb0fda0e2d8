"""Adding and revoking the accounts of the administration API.

The administration directory has a file for each token that it has issued, and an empty one for each that it
has revoked. So a restore revives no revoked account, and a rotation finds those that a thief has added.
"""

import contextlib
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

from mtfed.admin.client import AdminClient, UnknownOutcomeError, validate_new_name
from mtfed.admin.directory import AdminDirectory, create_token, hash_token
from mtfed.admin.provisioning import stage_directories
from mtfed.admin.revocations import OperatorDirectory, list_valid_invitations, lock_invitations
from mtfed.protocol import accounts
from mtfed.protocol.accounts import Account, Accounts, Author, ChangeRecord
from mtfed.protocol.base import Name, Struct, encode
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.protocol.roles import Role
from mtfed.protocol.trust import TrustChain
from mtfed.storage import records, seed
from mtfed.storage.files import remove_path, write_atomically

_INVITED_PREFIX = "invited "


class _IssuedAccount(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    name: Name
    role: Role
    directory: str
    """The absolute path to which the user's directory was written."""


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
        record = _IssuedAccount(
            name=name, role=role, directory=os.fsencode(output_directory.resolve()).decode(errors="replace")
        )
        marker_path = _get_marker_path(admin, request.account.token_hash, "issued")
        write_atomically(marker_path, format_toml(record))
    try:
        await client.execute_command(accounts.ADD_USER, request)
    except UnknownOutcomeError:
        raise
    except MtfedError:
        remove_path(output_directory)
        marker_path.unlink()
        raise


async def revoke_user(client: AdminClient, name: str) -> None:
    """The user's unused invitations end with the account."""
    users = await list_accounts(client)
    if name not in users:
        raise ConfigurationError(f"there is no user {name!r}; the users are: {', '.join(users) or 'none'}")
    # The record precedes the command, so that a restore undoes no revocation of unknown outcome.
    write_atomically(_get_marker_path(client.directory, users[name].token_hash, "revoked"), b"")
    request = accounts.RevokeUserRequest(name=name, token_hash=users[name].token_hash)
    await client.execute_command(accounts.REVOKE_USER, request)


async def void_unattributed_invitations(client: AdminClient, name: str) -> list[str]:
    """Void the unused invitations that `name` has issued under release 0.5.0 or earlier. Return their sites.

    Their records name no account, so the history of changes decides whose they are.
    """
    account = (await list_accounts(client)).get(name)
    if account is None or account.role is not Role.OPERATOR:
        return []
    async with lock_invitations(client.directory):
        dump = await client.dump_metadata()
        own_hashes = {None, *(item.token_hash for item in list_valid_invitations(client.directory))}
        changes = [item for item in seed.list_changes(dump) if item.description.startswith(_INVITED_PREFIX)]
        site_ids = [
            site_id
            for site_id, site in seed.get_sites(dump).items()
            if site.unused_token_hash not in own_hashes
            and site.inviter_token_hash is None
            and _may_be_last_inviter(name, site_id, changes)
        ]
        for site_id in site_ids:
            await client.void_invitation(site_id)
    return site_ids


def _may_be_last_inviter(name: str, site_id: str, invitations: Sequence[ChangeRecord]) -> bool:
    """A truncated description can omit any site."""
    for change in reversed(invitations):
        is_named = f", {site_id}, " in f", {change.description.removeprefix(_INVITED_PREFIX)}, "
        if is_named or (change.author.user == name and change.description.endswith(" ...")):
            return change.author.user == name
    return False


async def revoke_foreign_users(client: AdminClient) -> list[str]:
    """Revoke the accounts that the client's directory has not issued, and return their names."""
    names = [
        name
        for name, account in (await list_accounts(client)).items()
        if not _is_own_account(client.directory, name, account)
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


def list_operator_names(admin: AdminDirectory, dump: MetadataDump) -> dict[str, str]:
    """Return, by token hash, each operator who may have made changes that `dump` lacks."""
    users = seed.get_accounts(dump).users
    return {
        token_hash: item.name
        for token_hash, item in _list_issued_accounts(admin).items()
        if item.role is Role.OPERATOR
    } | {item.token_hash: name for name, item in users.items() if item.role is Role.OPERATOR}


def find_operator_directories(
    admin: AdminDirectory, dump: MetadataDump, paths: Sequence[Path]
) -> list[OperatorDirectory]:
    """Return the directories at `paths`, and each other operator's that is still where it was written."""
    issued, names = _list_issued_accounts(admin), list_operator_names(admin, dump)
    directories = []
    for directory in map(AdminDirectory, paths):
        if directory.read_configuration().definition_hash != admin.read_configuration().definition_hash:
            raise ConfigurationError(f"{directory.root} belongs to another federation than {admin.root}")
        directories.append((hash_token(directory.token.read_bytes()), directory))
    for token_hash in sorted(names.keys() & issued.keys() - dict(directories).keys()):
        directory = AdminDirectory(Path(issued[token_hash].directory))
        with contextlib.suppress(OSError, UnicodeError):
            if hash_token(directory.token.read_bytes()) == token_hash:
                directories.append((token_hash, directory))
    return [
        OperatorDirectory(
            names.get(token_hash, "an unknown user"),
            directory,
            is_revoked=token_hash not in names or _get_marker_path(admin, token_hash, "revoked").exists(),
        )
        for token_hash, directory in directories
    ]


def restore_accounts(
    admin: AdminDirectory, dump: MetadataDump, *, trust_chain: TrustChain, epoch: int, reason: str
) -> MetadataDump:
    """Return `dump` without the accounts that were revoked since, and with a record of the restore.

    A later rotation of the token has ended every foreign account, also one that was deleted before it.
    """
    users = seed.get_accounts(dump).users
    token_hashes = {
        chain.latest and chain.latest.admin_token_hash for chain in (trust_chain, seed.get_trust_chain(dump))
    }
    revoked = [
        name
        for name, item in users.items()
        if _get_marker_path(admin, item.token_hash, "revoked").exists()
        or (len(token_hashes) > 1 and not _is_own_account(admin, name, item))
    ]
    description = f"started epoch {epoch} from version {seed.get_round(dump).latest.version}"
    entries = records.encode_change(
        Author(user=accounts.ADMINISTRATOR_NAME, role=Role.ADMINISTRATOR, reason=reason),
        description + (f", without the revoked users {', '.join(revoked)}" if revoked else ""),
        position=LogPosition(epoch=epoch, revision=0),
    )
    kept = Accounts(users={name: account for name, account in users.items() if name not in revoked})
    return MetadataDump(entries=dump.entries | entries | {records.ACCOUNTS_KEY: encode(kept)})


def _is_own_account(admin: AdminDirectory, name: str, account: Account) -> bool:
    """Whether `admin` has issued the token with this name and role, and has not revoked it."""
    path = _get_marker_path(admin, account.token_hash, "issued")
    if not path.exists() or _get_marker_path(admin, account.token_hash, "revoked").exists():
        return False
    record = _read_issued_account(path)
    return record is None or (record.name, record.role) == (name, account.role)


def _list_issued_accounts(admin: AdminDirectory) -> dict[str, _IssuedAccount]:
    paths = admin.user_directory.glob("*.issued")
    return {path.stem: record for path in paths if (record := _read_issued_account(path))}


def _read_issued_account(path: Path) -> _IssuedAccount | None:
    """Return None for the empty file of release 0.5.0 or earlier."""
    return read_toml(path, _IssuedAccount) if path.stat().st_size else None


def _get_marker_path(admin: AdminDirectory, token_hash: str, state: Literal["issued", "revoked"]) -> Path:
    return admin.user_directory / f"{token_hash}.{state}"
