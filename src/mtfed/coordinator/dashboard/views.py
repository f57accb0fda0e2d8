"""The history that the dashboard shows. The cost of each view is independent of the version count."""

import asyncio
from collections.abc import Sequence
from typing import Protocol

from async_lru import alru_cache
from msgspec.structs import replace

from mtfed.coordinator.dashboard.tables import Page, TableQuery, UpdateRow, select_update_page
from mtfed.learning.state import read_state
from mtfed.protocol.admin_api import ClusterStatus
from mtfed.protocol.base import Struct, decode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.protocol.listings import extract_validation
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult, VersionRecord
from mtfed.protocol.validation import BestVersion, ValidationSummary
from mtfed.reporting.elements import Element
from mtfed.storage import records

MAXIMUM_POINT_COUNT = 128
RECENT_ROUND_COUNT = 60
_CACHED_POINT_COUNT = 4 * MAXIMUM_POINT_COUNT


class Highlights(Struct, frozen=True, kw_only=True):
    tags: dict[str, int]
    best_versions: dict[str, BestVersion]
    task_alerts: dict[str, str]
    commit_times: dict[int, float | None]
    """The Unix time of each of `best_versions`."""


class DashboardSource(Protocol):
    """The reads of the administration API, inside the replica."""

    async def get_status(self) -> ClusterStatus: ...

    async def get_highlights(self) -> Highlights: ...

    async def create_card_page(self, version: int) -> Element: ...

    async def get_commit_time(self, version: int) -> float | None: ...

    async def list_versions(self, first_version: int, version_count: int) -> Sequence[VersionRecord]: ...

    async def list_rounds(self, first_round: int, round_count: int) -> Sequence[RoundResult]: ...

    async def read_blob(self, key: BlobKey) -> bytes | None: ...


class CurvePoint(Struct, frozen=True, kw_only=True):
    version: int
    """The version that the sites evaluated, which is the parent of the one that records the metrics."""
    committed_at: float | None
    tasks: dict[str, ValidationSummary]
    stale_tasks: tuple[str, ...]


class HeadView(Struct, frozen=True, kw_only=True):
    state: str
    applied_count: int
    withheld_count: int


class VersionView(Struct, frozen=True, kw_only=True):
    manifest: Manifest
    """It lacks the lists of sites, and has only the affinity of the learner's state."""
    committed_at: float | None
    heads: dict[str, HeadView]
    updates: Page[UpdateRow]
    has_challenger: bool
    """Whether its updates are in a challenger, and so not in its predictions."""
    keeps_forgotten_influence: bool
    """Whether its predictions have the influence of a site that its challenger is to forget."""


class RoundView(Struct, frozen=True, kw_only=True):
    round_number: int
    version: int | None
    update_count: int
    stale_tasks: tuple[str, ...]
    refusal_message: str | None
    finished_at: float
    seal_to_finish_seconds: float


def sample_versions(last_version: int, version_count: int) -> list[int]:
    """Select up to `MAXIMUM_POINT_COUNT` + 2 of the `version_count` versions that end at `last_version`.

    The stride is a power of two, so successive calls select mostly the same versions.
    """
    first_version = max(1, last_version - version_count + 1)
    if last_version < first_version:
        return []
    stride = 1 << ((last_version - first_version) // MAXIMUM_POINT_COUNT).bit_length()
    multiples = range(first_version + -first_version % stride, last_version, stride)
    return sorted({first_version, *multiples, last_version})


class HistoryViews:
    def __init__(self, source: DashboardSource) -> None:
        self._source = source
        self._get_point = alru_cache(_CACHED_POINT_COUNT)(self._read_point)
        self._points_lock = asyncio.Lock()

    async def describe_version(self, version: int, query: TableQuery) -> VersionView:
        manifest = decode(await self._read_manifest(await self._get_version(version)), Manifest)
        heads, state = manifest.heads.items(), read_state(manifest)
        return VersionView(
            manifest=replace(
                manifest,
                updates=(),
                learning_state={"affinity": state.affinity},
                heads={task: replace(head, site_weights={}, withheld_sites=()) for task, head in heads},
            ),
            committed_at=await self._source.get_commit_time(version),
            heads={
                task: HeadView(
                    state=head.state,
                    applied_count=len(head.site_weights),
                    withheld_count=len(head.withheld_sites),
                )
                for task, head in heads
            },
            updates=select_update_page(manifest, query),
            has_challenger=state.incumbent is not None,
            keeps_forgotten_influence=state.cycle is not None
            and state.cycle.forgetting_count != state.forgotten_count,
        )

    async def list_curve_points(self, last_version: int, version_count: int) -> list[CurvePoint]:
        # One manifest is read at a time, however many browsers ask, so that rounds are not disturbed.
        async with self._points_lock:
            return [
                await self._get_point(version) for version in sample_versions(last_version, version_count)
            ]

    async def list_recent_rounds(self, last_round: int) -> list[RoundView]:
        results = await self._source.list_rounds(
            max(1, last_round - RECENT_ROUND_COUNT + 1), RECENT_ROUND_COUNT
        )
        return [await self._describe_round(result) for result in results]

    async def _read_point(self, version: int) -> CurvePoint:
        validation = extract_validation(await self._read_manifest(await self._get_version(version)))
        scored = await self._get_version(validation.version)
        return CurvePoint(
            version=scored.version,
            committed_at=await self._source.get_commit_time(scored.version),
            tasks=validation.tasks,
            stale_tasks=scored.marked_tasks,
        )

    async def _describe_round(self, result: RoundResult) -> RoundView:
        record = result.version
        refusal = None if record else decode(await self._read_blob(records.get_refusal_key(result)), Refusal)
        return RoundView(
            round_number=result.round_number,
            version=record.version if record else None,
            update_count=result.update_count,
            stale_tasks=record.marked_tasks if record else (),
            refusal_message=refusal.message if refusal else None,
            finished_at=result.finished_at,
            seal_to_finish_seconds=result.seal_to_finish_seconds,
        )

    async def _get_version(self, version: int) -> VersionRecord:
        versions = await self._source.list_versions(version, 1)
        if not versions:
            raise RequestError(ErrorCode.NOT_FOUND, f"there is no version {version}")
        return versions[0]

    async def _read_manifest(self, record: VersionRecord) -> bytes:
        return await self._read_blob(records.get_manifest_key(record))

    async def _read_blob(self, key: BlobKey) -> bytes:
        data = await self._source.read_blob(key)
        if data is None:
            raise UnavailableError(f"no reachable replica has blob {key}")
        return data
