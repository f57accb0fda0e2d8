"""The administration directory's own record of revocations, so that a restore does not undo one."""

from typing import Literal

from mtfed.admin.directory import AdminDirectory
from mtfed.protocol.base import Count, Name, Struct, decode, encode, hash_bytes
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.storage.files import write_atomically
from mtfed.storage.records import SITE_PREFIX, SiteRecord
from mtfed.storage.seed import get_round


class Revocation(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    site_id: Name
    round_number: Count
    """The cluster's last round just after the revocation. Round numbers also rise across epochs."""


def record_revocation(admin: AdminDirectory, revocation: Revocation) -> None:
    # A case-insensitive file system would confuse two site IDs, but not their hashes.
    file_name = f"{hash_bytes(revocation.site_id.encode())}.toml"
    write_atomically(admin.revocation_directory / file_name, format_toml(revocation))


def reapply_revocations(admin: AdminDirectory, dump: MetadataDump) -> MetadataDump:
    """Return `dump` with every recorded revocation that may be newer than it."""
    round_number = get_round(dump).round_number
    entries = dict(dump.entries)
    for path in admin.revocation_directory.glob("[!.]*.toml"):
        revocation = read_toml(path, Revocation)
        key = SITE_PREFIX + revocation.site_id
        if revocation.round_number >= round_number and key in entries:
            entries[key] = encode(decode(entries[key], SiteRecord).mark_revoked())
    return MetadataDump(entries=entries)
