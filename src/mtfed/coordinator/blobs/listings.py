"""Scans of a replica's manifests, and the ranking of versions that follows them."""

import asyncio
from collections.abc import Callable

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.learning.ranking import VersionRanking
from mtfed.protocol.base import T
from mtfed.protocol.listings import (
    SiteContribution,
    extract_contribution,
    extract_ranking_input,
    extract_validation,
)
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.protocol.validation import VersionValidation
from mtfed.storage.records import get_manifest_key


class Listings:
    def __init__(self, history: History, replicator: Replicator) -> None:
        self._history = history
        self._replicator = replicator
        self._scan_lock = asyncio.Lock()
        self._ranking = VersionRanking()
        self._ranking_lock = asyncio.Lock()
        self._ranked_version_count = 0

    async def list_validation(self, first_version: int, version_count: int) -> list[VersionValidation]:
        """Return the metrics of those versions that the sites have scored, which excludes the latest."""
        return await self._scan_manifests(first_version + 1, version_count, extract_validation)

    async def list_contributions(
        self, site_id: str, first_version: int, version_count: int
    ) -> list[SiteContribution]:
        contributions = await self._scan_manifests(
            first_version, version_count, lambda data: extract_contribution(data, site_id)
        )
        return [contribution for contribution in contributions if contribution is not None]

    async def update_ranking(self, latest_version: int) -> VersionRanking:
        """Add the versions below `latest_version`. The first call reads every manifest."""
        async with self._ranking_lock:
            while self._ranked_version_count < latest_version:
                for validation, site_weights in await self._scan_manifests(
                    self._ranked_version_count + 1, MAXIMUM_VERSION_COUNT, extract_ranking_input
                ):
                    await self._ranking.add_stored_version(
                        validation, site_weights, self._history.get_definition
                    )
                    self._ranked_version_count += 1
            return self._ranking

    async def _scan_manifests(
        self, first_version: int, version_count: int, extract: Callable[[bytes], T]
    ) -> list[T]:
        keys = list(map(get_manifest_key, await self._history.list_versions(first_version, version_count)))
        async with self._scan_lock:  # More threads would only take the interpreter lock from the event loop.
            results = await asyncio.to_thread(
                lambda: {
                    key: extract(data)
                    for key in keys
                    if (data := self._replicator.blobs.get_blob(key)) is not None
                }
            )
        return [
            results[key] if key in results else extract(await self._replicator.read_required_blob(key))
            for key in keys
        ]
