"""Taking one replica out of the cluster for maintenance."""

from pathlib import Path

from mtfed.admin.client import AdminClient
from mtfed.protocol.admin_api import DRAIN, DrainRequest
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import UnavailableError

_TIMEOUT_SECONDS = 40.0


async def drain_replica(admin_directory: Path, name: str, *, reason: str = "") -> None:
    """Return once the replica `name` is drained, which it stays until its process is restarted.

    Raise `UnavailableError` unless it serves, and every other replica is ready or drained.
    """
    async with AdminClient(admin_directory) as client:
        client.configuration.get_replica(name)  # It refuses an unknown name.
        (replica,) = (item for item in (await client.get_status()).replicas if item.address.name == name)
    if replica.state == "drained":
        return
    if replica.state in ("joining", "unreachable"):
        raise UnavailableError(
            f"{name} is {replica.state}, and only a ready replica or a degraded one can be drained. Start it "
            "first, or if it is permanently lost, run `mtfed coordinator replace`"
        )
    urls = [replica.address.get_url(Service.API)]
    async with AdminClient(admin_directory, urls=urls, timeout_seconds=0, reason=reason) as client:
        await client.call_endpoint(DRAIN, DrainRequest(name=name), timeout_seconds=_TIMEOUT_SECONDS)
