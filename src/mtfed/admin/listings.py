"""The listings of `mtfed versions`. They trust the archive; `mtfed audit` and `mtfed export` verify it."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

from msgspec.structs import asdict, replace

from mtfed.admin.archive import Archive
from mtfed.learning.state import read_state
from mtfed.protocol.base import T
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.listings import SiteContribution
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.protocol.validation import BestVersion, ValidationSummary

_UPDATES_PER_PAGE = 2**15
"""A replica scans the concurrent pages within one request's timeout, and a manifest has up to 5 kB a site."""


class ListedVersion(VersionRecord, frozen=True, kw_only=True):
    """Its `stale_tasks` has the record's `marked_tasks`."""

    committed_at: float | None
    """Unix time. Version 0 has none."""
    tags: list[str]
    best_tasks: list[str]
    """The tasks for which this version is the best."""
    validation: dict[str, ValidationSummary]
    """The metrics of this version, by task. The latest version has none yet."""


async def list_versions(
    archive: Archive, versions: range, *, best_versions: Mapping[str, BestVersion]
) -> list[ListedVersion]:
    tags = await archive.get_tags()
    (first_record,) = await archive.list_versions(versions.start, 1)
    results = await archive.get_rounds(first_record.round_number)
    commit_times = {result.round_number: result.finished_at for result in results}

    async def read_page(first_version: int, version_count: int) -> list[ListedVersion]:
        validation = {
            item.version: item.tasks for item in await archive.list_validation(first_version, version_count)
        }
        return [
            ListedVersion(
                **asdict(replace(record, stale_tasks=record.marked_tasks)),
                committed_at=commit_times[record.round_number] or None,
                tags=[tag for tag, version in tags.items() if version == record.version],
                best_tasks=[task for task, best in best_versions.items() if best.version == record.version],
                validation=validation.get(record.version, {}),
            )
            for record in await archive.list_versions(first_version, version_count)
        ]

    site_count = max(result.update_count for result in results)
    return await _read_pages(archive, read_page, versions, site_count=site_count)


async def list_site_contributions(archive: Archive, site_id: str) -> list[SiteContribution]:
    """Return the update of `site_id` in every version that contains one."""
    if site_id not in (site_ids := await archive.list_site_ids()):
        raise ConfigurationError(f"site {site_id} was never invited; `mtfed status --sites` lists the IDs")
    versions = range((await archive.get_latest()).version + 1)
    read_page = partial(archive.list_contributions, site_id)
    return await _read_pages(archive, read_page, versions, site_count=len(site_ids))


async def list_influenced_tags(archive: Archive, site_id: str) -> dict[str, int]:
    """Return the tags whose model or training state descends from an update of `site_id`."""
    tags = await archive.get_tags()
    versions = [item.version for item in await list_site_contributions(archive, site_id)] if tags else []
    influenced_tags = {}
    for tag, version in tags.items():
        state = read_state(await archive.get_manifest(version))
        if any(state.first_influence_version <= contribution <= version for contribution in versions):
            influenced_tags[tag] = version
    return influenced_tags


async def _read_pages(
    archive: Archive,
    read_page: Callable[[int, int], Awaitable[Sequence[T]]],
    versions: range,
    *,
    site_count: int,
) -> list[T]:
    page_length = min(_UPDATES_PER_PAGE // max(site_count, 1), MAXIMUM_VERSION_COUNT)
    pages = await archive.map_items(
        "Reading manifests",
        lambda start: read_page(start, min(page_length, versions.stop - start)),
        versions[::page_length],
    )
    return [item for page in pages for item in page]
