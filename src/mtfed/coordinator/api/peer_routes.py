"""The handlers of `mtfed.coordinator.cluster.peer_api`."""

import asyncio
from collections.abc import Sequence

from aiohttp import web

from mtfed.coordinator.api import serving
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.disk_monitor import DiskMonitor
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.rounds.collection import SUMMARIZE_UPDATES, BatchRequest, UpdateBatch, UpdateCollector
from mtfed.coordinator.rounds.ingest import Ingest
from mtfed.coordinator.rounds.site_monitor import REPORT_LIVENESS, SiteMonitor
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import ErrorCode, RequestError


def create_peer_routes(
    health: ReplicaHealth,
    replicator: Replicator,
    monitor: SiteMonitor,
    disk_monitor: DiskMonitor,
    collector: UpdateCollector,
    ingests: Sequence[Ingest],
) -> list[web.RouteDef]:
    async def get_status(_: Empty) -> peer_api.PeerStatus:
        return health.get_peer_status()

    async def probe_disk(_: Empty) -> Empty:
        health.require_serving()
        await asyncio.shield(disk_monitor.start_probe())
        return Empty()

    async def summarize_updates(request: BatchRequest) -> UpdateBatch:
        health.require_serving()
        return await collector.summarize_updates(request)

    async def read_upload(request: peer_api.UploadRangeRequest) -> peer_api.UploadRange:
        return peer_api.UploadRange(data=b"".join([await ingest.read_upload(request) for ingest in ingests]))

    async def download_blob(request: web.Request) -> web.StreamResponse:
        # Also served while catching up: the receiver verifies the hash, and a cold start depends on it.
        key = serving.parse_blob_key(request)
        if replicator.blobs.is_damaged(key):
            await asyncio.to_thread(replicator.blobs.verify_blob, key)
        if not replicator.blobs.contains_blob(key):
            if replicator.incarnation is not None:
                raise RequestError(ErrorCode.NOT_FOUND, f"this replica has no blob {key}")
            raise RequestError(ErrorCode.NOT_CAUGHT_UP, f"this replica has no blob {key}, but is catching up")
        return await serving.send_file(request, replicator.blobs.get_path(key))

    return [
        serving.create_route(peer_api.STORE_PIECES, replicator.receive_pieces),
        serving.create_route(peer_api.SELECT_KNOWN_BLOBS, replicator.select_known_blobs),
        serving.create_route(peer_api.READ_UPLOAD, read_upload),
        serving.create_route(SUMMARIZE_UPDATES, summarize_updates),
        serving.create_route(REPORT_LIVENESS, monitor.merge_report),
        serving.create_route(peer_api.GET_STATUS, get_status),
        serving.create_route(peer_api.PROBE_DISK, probe_disk),
        web.get(peer_api.BLOB_PATH.format(key=serving.BLOB_KEY_PATTERN), download_blob, allow_head=False),
    ]
