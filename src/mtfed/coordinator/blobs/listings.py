"""Scans of a replica's manifests."""

import asyncio
from collections.abc import Callable

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.protocol.base import T
from mtfed.protocol.listings import (
    SiteContribution,
    extract_contribution,
    extract_validation,
)
from mtfed.protocol.validation import VersionValidation
from mtfed.storage.records import get_manifest_key


class Listings:
    def __init__(self, history: History, replicator: Replicator) -> None:
        self._history = history
        self._replicator = replicator
        self._scan_lock = asyncio.Lock()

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
