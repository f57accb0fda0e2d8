"""The handler of `admin_api.DRAIN`, which acts on the replica that receives it."""

from aiohttp import web

from mtfed.coordinator.api.admin_access import AdminAccess
from mtfed.coordinator.api.status import StatusReporter
from mtfed.coordinator.cluster.health import ReplicaHealth
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.admin_api import DRAIN, DrainRequest
from mtfed.protocol.cluster import get_majority
from mtfed.protocol.commands import LogPosition
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.records import encode_change


def create_drain_route(
    health: ReplicaHealth, view: ClusterView, status: StatusReporter, access: AdminAccess
) -> web.RouteDef:
    async def drain_replica(message: DrainRequest, request: web.Request) -> Empty:
        author = access.authorize_request(request, DRAIN.role)
        if (name := health.get_status().address.name) != message.name:
            raise UnavailableError(f"the request to drain {message.name} has reached {name}")
        states = {item.address.name: item.state for item in await status.list_replicas()}
        others = [
            f"{other} is {state}" for other, state in states.items() if state not in ("ready", "drained")
        ]
        if others:
            raise UnavailableError(f"{name} is not drained, because {', '.join(others)}")
        if health.supervisor is None or list(states.values()).count("ready") <= get_majority(len(states)):
            raise UnavailableError(f"{name} is not drained, because the other ready replicas are no majority")
        position = LogPosition(epoch=view.federation.epoch, revision=view.revision)
        puts = encode_change(author, f"asked {name} to drain", position=position, command_id=name)
        await view.commit_transaction(conditions={}, puts=puts)
        try:
            await health.supervisor.drain.request_drain()
        except UnavailableError as error:
            raise UnavailableError(f"{name} is not drained, and stays a member: {error}") from error
        return Empty()

    return access.create_route(DRAIN, drain_replica)
