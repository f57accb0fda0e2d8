"""Detects that this replica's disk refuses writes, or is much slower than those of a majority.

The comparison is relative, so a load or a storage system that slows all replicas changes nothing.
"""

import asyncio
import math
import time
from dataclasses import dataclass
from typing import NoReturn

from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.peers import Peers
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage.blobs import BlobStore

_SLOW_FLUSH_SECONDS = 1.0
_SLOWDOWN_FACTOR = 4
_INTERVAL_SECONDS = 1.0
_COMPARISON_COUNT = 8
"""The number of consecutive comparisons that change the state, in either direction."""


@dataclass
class DiskMonitor:
    _blobs: BlobStore
    _peers: Peers
    _election: Election

    def __post_init__(self) -> None:
        self._probe: asyncio.Task[None] | None = None
        self._probe_started_at = 0.0

    def start_probe(self) -> asyncio.Task[None]:
        """Return the running probe, or a new one. A hanging disk thus blocks only one thread."""
        if self._probe is None or self._probe.done():
            self._probe = create_shared_task(asyncio.to_thread(self._blobs.flush_probe_file))
            self._probe_started_at = time.monotonic()
        return self._probe

    async def monitor_writes(self) -> NoReturn:
        """Maintain `BlobStore.probe_failure`."""
        while True:
            if await asyncio.to_thread(self._blobs.is_probe_due):
                await asyncio.wait([self.start_probe()])
            await asyncio.sleep(_INTERVAL_SECONDS)

    def require_writable_disk(self) -> None:
        if failure := self._blobs.probe_failure:
            raise UnavailableError(f"replica {self._peers.name} cannot store blobs: {failure}")

    async def monitor_disk(self) -> NoReturn:
        """Maintain `BlobStore.is_slow`. No probe runs until the write of a blob has been slow."""
        blobs, contrary_count = self._blobs, 0
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            if blobs.is_slow or contrary_count or blobs.get_longest_write_seconds() > _SLOW_FLUSH_SECONDS:
                is_slow = await self._is_slower_than_majority()
                contrary_count = 0 if is_slow == blobs.is_slow else contrary_count + 1
                if contrary_count == _COMPARISON_COUNT:
                    blobs.is_slow, self._election.is_eligible, contrary_count = is_slow, not is_slow, 0

    async def _is_slower_than_majority(self) -> bool:
        names, majority = self._peers.get_names(), self._peers.majority
        if len(names) < majority:
            return False
        peer_seconds = sorted(await asyncio.gather(*map(self._time_peer_probe, names)))[majority - 1]
        if peer_seconds == math.inf:
            return False
        probe = self.start_probe()
        deadline = self._probe_started_at + max(_SLOW_FLUSH_SECONDS, _SLOWDOWN_FACTOR * peer_seconds)
        await asyncio.wait([probe], timeout=max(0.0, deadline - time.monotonic()))
        return not probe.done()

    async def _time_peer_probe(self, name: str) -> float:
        start_time = time.monotonic()
        try:
            await self._peers.call_endpoint(name, peer_api.PROBE_DISK, Empty())
        except UnavailableError:
            return math.inf
        return time.monotonic() - start_time
