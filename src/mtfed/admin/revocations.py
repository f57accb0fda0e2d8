"""The administration directory's own record of revocations and invitations.

Each may have invalidated a site's key, and a restore of an older backup must not undo that.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from mtfed.admin.directory import AdminDirectory
from mtfed.protocol.base import Count, Digest, Name, Struct, T, encode, hash_bytes
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.storage.files import synchronize_path, write_atomically
from mtfed.storage.records import SITE_PREFIX, SiteRecord
from mtfed.storage.seed import get_round, get_sites


class Revocation(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    site_id: Name
    round_number: Count
    """The cluster's last round just after the revocation. Round numbers also rise across epochs."""


class IssuedInvitation(Struct, frozen=True, kw_only=True):
    """A site's newest invitation. A later revocation deletes it."""

    format_version: Literal[1] = 1
    site_id: Name
    round_number: Count
    token_hash: Digest


def record_invitation(admin: AdminDirectory, invitation: IssuedInvitation) -> None:
    write_atomically(
        _get_record_path(admin.invitation_directory, invitation.site_id), format_toml(invitation)
    )


def record_revocation(admin: AdminDirectory, revocation: Revocation) -> None:
    write_atomically(
        _get_record_path(admin.revocation_directory, revocation.site_id), format_toml(revocation)
    )
    if (path := _get_record_path(admin.invitation_directory, revocation.site_id)).exists():
        path.unlink()
        synchronize_path(path.parent)


def reapply_revocations(admin: AdminDirectory, dump: MetadataDump) -> MetadataDump:
    """Return `dump` without the keys that may have been revoked or replaced since it was taken.

    A site that has enrolled since is left without a key, and registers it again with its enrollment proof.
    Any site may have spent its privacy budget since, so each counts as having registered.
    """
    round_number = get_round(dump).round_number
    dumped_sites = get_sites(dump)
    sites = {
        site_id: _apply_invitation(site, site.unused_token_hash) if site.unused_token_hash else site
        for site_id, site in dumped_sites.items()
    }
    for revocation in _read_records(admin.revocation_directory, Revocation):
        # A site that `dump` lacks gets a record too, because the number of records decides the masking.
        if revocation.round_number >= round_number or revocation.site_id not in sites:
            sites[revocation.site_id] = sites.get(revocation.site_id, SiteRecord()).mark_revoked()
    for invitation in _read_records(admin.invitation_directory, IssuedInvitation):
        if invitation.round_number >= round_number:
            site = dumped_sites.get(invitation.site_id, SiteRecord())
            sites[invitation.site_id] = _apply_invitation(site, invitation.token_hash)
    entries = {
        SITE_PREFIX + site_id: encode(replace(site, has_registered=True)) for site_id, site in sites.items()
    }
    return MetadataDump(entries=dump.entries | entries)


def _apply_invitation(site: SiteRecord, token_hash: Digest) -> SiteRecord:
    if token_hash == site.used_token_hash and site.unused_token_hash is None:
        return site
    keyless = SiteRecord(label_counts=site.label_counts, budget_spending=site.budget_spending)
    if token_hash in (site.used_token_hash, site.unused_token_hash):
        return replace(keyless, unused_token_hash=site.unused_token_hash)
    return replace(keyless, used_token_hash=token_hash)


def _get_record_path(directory: Path, site_id: str) -> Path:
    # A case-insensitive file system would confuse two site IDs, but not their hashes.
    return directory / f"{hash_bytes(site_id.encode())}.toml"


def _read_records(directory: Path, record_type: type[T]) -> Iterator[T]:
    return (read_toml(path, record_type) for path in directory.glob("[!.]*.toml"))
