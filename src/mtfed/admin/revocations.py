"""The record of revocations and invitations in the directory of the administrator or operator who made them.

Each may have invalidated a site's key, and a restore of an older backup must not undo that. The cluster's log
orders them: a record follows a site's `access_position` if and only if that site's record lacks it.
"""

import asyncio
import contextlib
import functools
import secrets
import time
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

from msgspec.structs import replace

from mtfed.admin.directory import AdminDirectory
from mtfed.protocol.base import Count, Digest, Name, Struct, decode, encode, hash_bytes
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.storage.files import (
    lock_directory,
    lock_temporary_file,
    synchronize_path,
    translate_write_errors,
    write_atomically,
)
from mtfed.storage.records import SETTINGS_KEY, SITE_PREFIX, SettingsRecord, SiteRecord
from mtfed.storage.seed import get_accounts, get_round, get_sites


class Revocation(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4, 5] = 5
    site_id: Name
    round_number: Count
    """The cluster's last round just after the revocation. Round numbers also rise across epochs."""
    token_hash: Digest | None = None
    """From version 2: that of the site's newest invitation, which may have the same `round_number`."""
    revocation_id: str | None = None
    """From version 3: set if that invitation was unreadable. Only an invitation with this ID is later."""
    forgetting_round_number: Count | None = None
    """From version 4: the `round_number` of the site's last revocation with `--forget`."""
    position: LogPosition | None = None
    """From version 5: that of the command's header."""

    def follows_invitation(self, invitation: "IssuedInvitation") -> bool:
        if self.revocation_id not in (None, invitation.preceding_revocation_id):
            return True
        return self.round_number > invitation.round_number or self.token_hash == invitation.token_hash


class IssuedInvitation(Struct, frozen=True, kw_only=True):
    """A site's newest invitation."""

    format_version: Literal[1, 2, 3, 4] = 4
    site_id: Name
    round_number: Count
    token_hash: Digest
    earlier_token_hashes: tuple[Digest, ...] = ()
    """From version 2. They identify an outdated record of the site, even with a higher round number."""
    preceding_revocation_id: str | None = None
    position: LogPosition | None = None
    """From version 4: that of the command's header."""


class OperatorDirectory(NamedTuple):
    name: str
    directory: AdminDirectory
    is_revoked: bool


_AccessChange = Revocation | IssuedInvitation
_RecordT = TypeVar("_RecordT", Revocation, IssuedInvitation)
_CHECKSUM_PREFIX = "# checksum: "
_LOCK_TIMEOUT_SECONDS = 120.0


@contextlib.asynccontextmanager
async def lock_invitations(admin: AdminDirectory, site_ids: Collection[str] = ()) -> AsyncIterator[None]:
    """Wait until no other command is between the commit of an invitation and its record.

    With `site_ids`, the invitations of other sites continue.
    """
    directory, deadline = admin.invitation_directory, time.monotonic() + _LOCK_TIMEOUT_SECONDS
    locks = [functools.partial(lock_directory, directory, is_shared=bool(site_ids))]
    locks += (  # One order prevents a deadlock.
        functools.partial(lock_temporary_file, directory / f".{hash_bytes(site_id.encode())}.lock")
        for site_id in sorted(site_ids)
    )
    with contextlib.ExitStack() as stack:
        while locks:
            try:
                stack.enter_context(locks[0]())
                del locks[0]
            except ConfigurationError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(0.01)
        yield


def prepare_invitation_record(admin: AdminDirectory, site_id: str, token_hash: Digest) -> IssuedInvitation:
    """Return an invitation that follows the site's recorded revocation, with its lowest `round_number`.

    Raise `ConfigurationError` if a record of the site is unreadable, before the cluster has changed.
    """
    if (path := _get_record_path(admin.invitation_directory, site_id)).exists():
        _read_record(path, IssuedInvitation)
    invitation = IssuedInvitation(site_id=site_id, round_number=0, token_hash=token_hash)
    if not (path := _get_record_path(admin.revocation_directory, site_id)).exists():
        return invitation
    revocation = _read_record(path, Revocation)
    return replace(
        invitation, round_number=revocation.round_number, preceding_revocation_id=revocation.revocation_id
    )


def record_invitation(admin: AdminDirectory, invitation: IssuedInvitation) -> None:
    path = _get_record_path(admin.invitation_directory, invitation.site_id)
    if path.exists():
        earlier = _read_record(path, IssuedInvitation)
        invitation = replace(
            invitation, earlier_token_hashes=(*earlier.earlier_token_hashes, earlier.token_hash)
        )
    write_atomically(path, _format_record(invitation))


def record_revocation(admin: AdminDirectory, revocation: Revocation, *, forgets: bool = False) -> None:
    """The record alone voids the invitation, because a copy of the directory may keep a deleted file."""
    path = _get_record_path(admin.invitation_directory, revocation.site_id)
    if path.exists():
        try:
            revocation = replace(revocation, token_hash=_read_record(path, IssuedInvitation).token_hash)
        except ConfigurationError:
            revocation = replace(revocation, revocation_id=secrets.token_hex(16))
    path = _get_record_path(admin.revocation_directory, revocation.site_id)
    round_number = revocation.round_number if forgets else None
    if not forgets and path.exists():
        with contextlib.suppress(ConfigurationError):  # A repeated revocation repairs a corrupt record.
            round_number = _read_record(path, Revocation).forgetting_round_number
    write_atomically(path, _format_record(replace(revocation, forgetting_round_number=round_number)))


def record_pending_revocation(
    admin: AdminDirectory, revocation: Revocation, *, forgets: bool = False
) -> Callable[[], None]:
    """Record a revocation that is about to be sent. Return a function that restores the earlier record."""
    path = _get_record_path(admin.revocation_directory, revocation.site_id)
    with translate_write_errors(path):
        earlier_record = path.read_bytes() if path.exists() else None
    record_revocation(admin, revocation, forgets=forgets)
    pending_status = path.stat()

    def restore_record() -> None:
        status = path.stat()
        if (status.st_ino, status.st_mtime_ns) != (pending_status.st_ino, pending_status.st_mtime_ns):
            return  # A concurrent revocation has replaced it.
        if earlier_record is not None:
            write_atomically(path, earlier_record)
            return
        with translate_write_errors(path):
            path.unlink()
            synchronize_path(path.parent)

    return restore_record


def has_revocation(admin: AdminDirectory, site_id: str) -> bool:
    """Return whether the site has ever been revoked. The record precedes the command."""
    return _get_record_path(admin.revocation_directory, site_id).exists()


def list_valid_invitations(admin: AdminDirectory) -> list[IssuedInvitation]:
    """Return each site's newest invitation, unless a revocation has followed it."""
    revocations = {item.site_id: item for item in _read_records(admin.revocation_directory, Revocation)}
    return [
        invitation
        for invitation in _read_records(admin.invitation_directory, IssuedInvitation)
        if not (
            (revocation := revocations.get(invitation.site_id)) and revocation.follows_invitation(invitation)
        )
    ]


def reapply_revocations(
    admin: AdminDirectory, dump: MetadataDump, operators: Sequence[OperatorDirectory] = ()
) -> MetadataDump:
    """Return `dump` without the keys and invitations that may have been revoked or used since it was taken.

    A site that has enrolled since is left without a key, and registers it again with its enrollment proof.
    Any site may have spent its privacy budget since, so each counts as having registered.
    """
    round_number, accounts = get_round(dump).round_number, get_accounts(dump)
    settings = decode(dump.entries[SETTINGS_KEY], SettingsRecord)
    sites = {
        site_id: replace(
            site.pin_quorum_tasks(settings), unused_token_hash=site.get_open_token_hash(accounts)
        )
        for site_id, site in get_sites(dump).items()
    }
    changes = _list_missing_changes(admin, sites, round_number)
    for operator in operators:
        operator_changes = _list_missing_changes(operator.directory, sites, round_number)
        # A former operator can edit its files, which therefore only take access away.
        changes += map(_convert_to_revocation, operator_changes) if operator.is_revoked else operator_changes
    for directory in (admin, *(operator.directory for operator in operators)):
        for revocation in _read_records(directory.revocation_directory, Revocation):
            if (number := revocation.forgetting_round_number) is not None and number >= round_number:
                settings = replace(settings, forgetting_count=settings.forgetting_count + 1)
    newest_changes = {change.site_id: change for change in sorted(changes, key=_get_order)}
    entries = {SETTINGS_KEY: encode(settings)}
    # A site that `dump` lacks gets a record too, because the number of records decides the masking.
    for site_id in sites.keys() | newest_changes.keys():
        site = _restore_site(sites.get(site_id, SiteRecord()), newest_changes.get(site_id))
        entries[SITE_PREFIX + site_id] = encode(replace(site, has_registered=True, is_spending_outdated=True))
    return MetadataDump(entries=dump.entries | entries)


def _list_missing_changes(
    directory: AdminDirectory, sites: Mapping[str, SiteRecord], round_number: int
) -> list[_AccessChange]:
    """Return the directory's last change of each site, unless the dumped `sites` have it or a later one."""
    invitations = {
        item.site_id: item for item in _read_records(directory.invitation_directory, IssuedInvitation)
    }
    records: list[_AccessChange] = [
        *_read_records(directory.revocation_directory, Revocation),
        *list_valid_invitations(directory),
    ]
    changes: list[_AccessChange] = []
    for site_id, change in {item.site_id: item for item in records}.items():
        if (site := sites.get(site_id)) is None:
            changes.append(change)
        elif change.position is None:
            changes += _select_undated_change(change, invitations.get(site_id), site, round_number)
        elif site.access_position is None or change.position > site.access_position:
            changes.append(change)
    return changes


def _select_undated_change(
    change: _AccessChange, invitation: IssuedInvitation | None, site: SiteRecord, round_number: int
) -> list[_AccessChange]:
    """Order a record of release 0.5.0 or earlier by its round and the tokens of `invitation`."""
    token_hash = site.unused_token_hash or site.used_token_hash
    own_hashes = (None, invitation.token_hash, *invitation.earlier_token_hashes) if invitation else ()
    # A cluster whose disks were rolled back reaches a later round without the changes that it has lost.
    if token_hash in own_hashes and not site.is_revoked:
        return [change] if isinstance(change, Revocation) or change.token_hash != token_hash else []
    if change.round_number == round_number:  # Another directory's change may precede or follow it.
        return [_convert_to_revocation(change)]
    return [change] if change.round_number > round_number else []


def _convert_to_revocation(change: _AccessChange) -> Revocation:
    return Revocation(site_id=change.site_id, round_number=change.round_number, position=change.position)


def _get_order(change: _AccessChange) -> tuple[LogPosition, int, bool]:
    """A record without a position is of an earlier release. Where the order is unknown, a revocation wins."""
    position = change.position or LogPosition(epoch=1, revision=0)
    return position, change.round_number, isinstance(change, Revocation)


def _restore_site(site: SiteRecord, change: _AccessChange | None) -> SiteRecord:
    if isinstance(change, IssuedInvitation):
        site = _apply_invitation(site, change.token_hash)
    elif site.unused_token_hash:
        site = _apply_invitation(site, site.unused_token_hash)
    if isinstance(change, Revocation):
        site = site.mark_revoked()
    position = change.position if change else None
    return replace(site, inviter_token_hash=None, access_position=position or site.access_position)


def _apply_invitation(site: SiteRecord, token_hash: Digest) -> SiteRecord:
    """Treat the site's newest invitation as used, by a key that only an enrollment proof can name."""
    if token_hash == site.used_token_hash:
        if site.unused_token_hash is None:
            return site
        token_hash = site.unused_token_hash
    if site.has_departed:  # It is no member until it registers again.
        site = site.replace_label_counts({})
    return replace(
        site,
        public_key=None,
        is_revoked=False,
        is_suspended=False,
        revoked_at=None,
        unused_token_hash=None,
        used_token_hash=token_hash,
    )


def _get_record_path(directory: Path, site_id: str) -> Path:
    # A case-insensitive file system would confuse two site IDs, but not their hashes.
    return directory / f"{hash_bytes(site_id.encode())}.toml"


def _read_records(directory: Path, record_type: type[_RecordT]) -> Iterator[_RecordT]:
    return (_read_record(path, record_type) for path in directory.glob("[!.]*.toml"))


def _format_record(record: _AccessChange) -> bytes:
    document = format_toml(record)
    return document + f"\n{_CHECKSUM_PREFIX}{hash_bytes(document)}\n".encode()


def _read_record(path: Path, record_type: type[_RecordT]) -> _RecordT:
    """Raise `ConfigurationError` if it is corrupt. Before version 3, the checksum is optional."""
    record = read_toml(path, record_type)
    document, _, checksum = path.read_text(encoding="utf-8-sig").partition("\n" + _CHECKSUM_PREFIX)
    if checksum or record.format_version >= 3:
        is_complete = checksum.strip() == hash_bytes(document.encode())
    else:
        is_complete = document.endswith("\n")
    if not is_complete or hash_bytes(record.site_id.encode()) not in path.name:
        raise ConfigurationError(
            f"{path} is corrupt. Take it from a copy of the administration directory, or delete it and "
            "afterwards repeat its site's revocation or invitation"
        )
    return record
