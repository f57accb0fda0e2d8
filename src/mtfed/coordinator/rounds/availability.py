"""Whether a replica that reaches the metadata store can also take part in rounds."""

import time

from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.blobs import BlobStore

_WRITE_TIMEOUT_SECONDS = 30.0
_ISOLATION_TIMEOUT_SECONDS = 5.0


def require_availability(blobs: BlobStore, peers: Peers, monitor: SiteMonitor) -> None:
    """Raise `UnavailableError` if this replica should leave its sites and the leader's role to its peers."""
    if blobs.is_slow:
        raise UnavailableError(f"the disk of replica {peers.name} is much slower than those of its peers")
    try:
        if blobs.get_longest_write_seconds() > _WRITE_TIMEOUT_SECONDS and peers.get_names():
            raise UnavailableError(
                f"a write to the disk of replica {peers.name} has taken over {_WRITE_TIMEOUT_SECONDS:g} s"
            )
        monitor.require_majority(tolerated_seconds=_ISOLATION_TIMEOUT_SECONDS)
    except UnavailableError:  # The peers may refuse the sites too, so their silence proves nothing.
        now = time.monotonic()
        monitor.record_outage(now - _ISOLATION_TIMEOUT_SECONDS - TIMEOUT_SECONDS, now)
        raise
