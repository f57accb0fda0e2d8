"""The handler of `admin_api.DRAIN`, which acts on the replica that receives it."""

import asyncio
import contextlib

from aiohttp import web

from mtfed.coordinator.api.admin_access import AdminAccess
from mtfed.coordinator.api.status import StatusReporter
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.peer_api import PROBE_DISK
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.admin_api import DRAIN, DrainRequest
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.membership import KEY_PREFIX
from mtfed.storage.metadata import ABSENT
from mtfed.storage.records import encode_change

_CLAIM_KEY = KEY_PREFIX + "drain"
"""Each drain swaps it. The replica is `draining` from before then, so a later check sees that."""


def create_drain_route(
    health: ReplicaHealth, view: ClusterView, peers: Peers, status: StatusReporter, access: AdminAccess
) -> web.RouteDef:
    lock = asyncio.Lock()

    async def probe_disk(name: str) -> None:
        with contextlib.suppress(UnavailableError):  # The peer's status has the cause.
            await peers.call_endpoint(name, PROBE_DISK, Empty())

    async def require_ready_majority() -> None:
        """Each peer first writes a file, because between rounds nothing else shows that it cannot."""
        markers = health.get_peer_status().drain_markers
        await asyncio.gather(*(probe_disk(name) for name in peers.get_names() if name not in markers))
        others = [item for item in await status.list_replicas() if item.address.name != peers.name]
        if causes := [
            f"{item.address.name} is {item.state}"
            + (f" ({item.alerts[0]})" if item.state == "degraded" else "")
            for item in others
            if item.state not in ("ready", "drained")
        ]:
            raise UnavailableError(f"{peers.name} is not drained, because {', '.join(causes)}")
        if sum(item.state == "ready" for item in others) < peers.majority:
            raise UnavailableError(
                f"{peers.name} is not drained, because the other ready replicas are no majority"
            )

    async def drain_replica(message: DrainRequest, request: web.Request) -> Empty:
        if (name := peers.name) != message.name:
            raise UnavailableError(f"the request to drain {message.name} has reached {name}")
        async with lock:
            if health.supervisor and health.supervisor.drain.is_complete:
                return Empty()
            author = access.authorize_request(request, DRAIN.role)
            claims = (await view.store.get_range(_CLAIM_KEY)).entries
            await require_ready_majority()
            assert health.supervisor is not None, "a replica with SQLite has no peers"
            puts = encode_change(
                author, f"asked {name} to drain", position=view.get_position(), command_id=name
            )
            health.is_drain_claimed = True
            try:
                conditions = {_CLAIM_KEY: claims[0].revision if claims else ABSENT}
                if not await view.commit_transaction(conditions=conditions, puts=puts | {_CLAIM_KEY: b""}):
                    raise UnavailableError("another replica has just begun to drain")
                await health.supervisor.drain.request_drain()
            except UnavailableError as error:
                raise UnavailableError(f"{name} is not drained, and stays a member: {error}") from error
            finally:
                health.is_drain_claimed = False
        return Empty()

    return access.create_route(DRAIN, drain_replica)
