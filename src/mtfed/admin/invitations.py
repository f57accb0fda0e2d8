"""Writing the invitation files of one or many sites."""

import secrets
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from mtfed.admin.client import AdminClient, validate_new_name
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import ConfigurationError, StorageError
from mtfed.protocol.site_api import Invitation
from mtfed.storage.files import create_directory, replace_durably, write_atomically
from mtfed.storage.seed import get_sites

_COLUMN_SEPARATORS = frozenset(',;\t"')
_HEADERS = frozenset({"site", "sites", "siteid", "sitename", "id", "name", "hospital", "hospitals"})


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
    return {site_id: output_directory / f"{site_id}.invitation.json" for site_id in spellings.values()}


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
    for index, (site_id, path) in enumerate(paths.items()):
        # The file is written first, so that a full disk voids no earlier invitation.
        invitation, staged_path = (
            client.create_invitation(site_id),
            path.with_name(f".{secrets.token_hex(8)}.tmp"),
        )
        write_atomically(staged_path, format_json(invitation))
        try:
            await client.register_invitation(invitation)
            replace_durably(staged_path, path)
        except StorageError as error:  # These writes follow the cluster's change.
            raise StorageError(
                f"{site_id} is invited, and an earlier invitation of it is void, but the new one was not "
                f"saved; invite it again. Cause: {error}"
            ) from error
        finally:
            staged_path.unlink(missing_ok=True)
        client.report_progress("Inviting", index + 1, len(paths))


def _read_invited_site(path: Path) -> str | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Invitation).site_id
    except msgspec.DecodeError:
        return None
