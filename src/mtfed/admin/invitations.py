"""Writing the invitation files of one or many sites."""

import functools
import secrets
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.admin.client import AdminClient, report_unsaved_invitations, split_invitations, validate_new_name
from mtfed.protocol.base import format_json, hash_bytes
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.site_api import Invitation
from mtfed.runtime.concurrency import call_in_threads, map_concurrently
from mtfed.storage.files import create_directory, replace_durably, write_atomically
from mtfed.storage.seed import get_sites

_COLUMN_SEPARATORS = frozenset(',;\t"')
_HEADERS = frozenset({"site", "sites", "siteid", "sitename", "id", "name", "hospital", "hospitals"})
_MAXIMUM_FILE_NAME_SIZE = 255
"""In bytes. A site ID has up to 64 characters of 4 bytes."""


def read_site_ids(path: Path) -> list[str]:
    """Read one site ID per line. Empty lines and lines that start with `#` are skipped."""
    try:
        lines = [line.strip() for line in path.read_text(encoding="utf-8-sig").splitlines()]
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from error
    site_ids = [line for line in lines if line and not line.startswith("#")]
    for site_id in site_ids:
        if _COLUMN_SEPARATORS & set(site_id) or "".join(filter(str.isalnum, site_id.lower())) in _HEADERS:
            raise ConfigurationError(
                f"{path}, line {lines.index(site_id) + 1}: {site_id!r} looks like a header or a table row; "
                "expected one site ID per line"
            )
    return site_ids


def assign_paths(site_ids: Iterable[str], output_directory: Path) -> dict[str, Path]:
    """Validate `site_ids`, and return the path of each one's invitation."""
    spellings: dict[str, str] = {}
    for site_id in site_ids:
        other_id = spellings.setdefault(validate_new_name("site ID", site_id).casefold(), site_id)
        if other_id != site_id:
            raise ConfigurationError(f"the site IDs {other_id} and {site_id} differ only in letter case")
    return {site_id: output_directory / _create_file_name(site_id) for site_id in spellings.values()}


def _create_file_name(site_id: str) -> str:
    """A name that no file can have keeps the start of `site_id`, and a hash that distinguishes it."""
    name = f"{site_id}.invitation.json"
    if len(name.encode()) <= _MAXIMUM_FILE_NAME_SIZE:
        return name
    return f"{site_id[:48]}-{hash_bytes(site_id.encode())[:16]}.invitation.json"


async def list_skip_reasons(client: AdminClient) -> dict[str, Literal["departed", "enrolled", "restored"]]:
    """Return the sites that a list does not invite, each with the reason.

    A restore takes every invitation for used, and a site that did use it registers its key again.
    """
    return {
        site_id: "departed" if site.has_departed else "enrolled" if site.public_key else "restored"
        for site_id, site in get_sites(await client.dump_metadata()).items()
        if site.has_departed or site.public_key or (site.used_token_hash and not site.unused_token_hash)
    }


async def write_invitations(client: AdminClient, paths: Mapping[str, Path]) -> None:
    """Invite each site in `paths`. No site is invited if one of the paths holds another file."""
    for site_id, path in paths.items():
        if path.exists() and _read_invited_site(path) != site_id:
            raise ConfigurationError(
                f"{path} exists and is not an invitation for {site_id}; set --output or --output-directory"
            )
        create_directory(path.parent)
    batches, site_count = map(dict, split_invitations(list(paths.items()))), 0
    async for batch_size in map_concurrently(functools.partial(_write_batch, client), batches):
        site_count += batch_size
        client.report_progress("Inviting", site_count, len(paths))


async def _write_batch(client: AdminClient, paths: Mapping[str, Path]) -> int:
    """Return the number of sites."""
    invitations = {site_id: client.create_invitation(site_id) for site_id in paths}
    staged_paths = {
        site_id: path.with_name(f".{secrets.token_hex(8)}.tmp") for site_id, path in paths.items()
    }
    unsaved_ids = set(paths)

    def stage_invitation(site_id: str) -> None:
        write_atomically(staged_paths[site_id], format_json(invitations[site_id]))

    def save_invitation(site_id: str) -> None:
        replace_durably(staged_paths[site_id], paths[site_id])
        unsaved_ids.remove(site_id)

    try:
        # The files are written first, so that a full disk voids no earlier invitation.
        await call_in_threads(stage_invitation, paths)
        await client.register_invitations(list(invitations.values()))
        with report_unsaved_invitations(unsaved_ids):
            await call_in_threads(save_invitation, paths)
    finally:
        for path in staged_paths.values():
            path.unlink(missing_ok=True)
    return len(paths)


def _read_invited_site(path: Path) -> str | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Invitation).site_id
    except msgspec.DecodeError:
        return None
