"""Whether a replica that reaches the metadata store can also take part in rounds."""

import asyncio
import time
from collections.abc import Callable
from typing import NoReturn

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.coordinator.rounds.overload import TIMER_SECONDS
from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.blobs import BlobStore

_WRITE_TIMEOUT_SECONDS = 30.0
_ISOLATION_TIMEOUT_SECONDS = 5.0
_BACKLOG_SECONDS = 2.0
_BACKLOG_TIMER_COUNT = 4
"""The backlog after a pause ends sooner."""


def require_availability(blobs: BlobStore, peers: Peers, monitor: SiteMonitor) -> None:
    """Raise `UnavailableError` if this replica should leave its sites and the leader's role to its peers."""
    try:
        if blobs.get_longest_write_seconds() > _WRITE_TIMEOUT_SECONDS and peers.get_names():
            raise UnavailableError(
                f"a write to the disk of replica {peers.name} has taken over {_WRITE_TIMEOUT_SECONDS:g} s"
            )
        monitor.require_majority(tolerated_seconds=_ISOLATION_TIMEOUT_SECONDS)
    except UnavailableError:
        if not blobs.is_slow:  # The peers may refuse the sites too, so their silence proves nothing.
            now = time.monotonic()
            monitor.record_outage(now - _ISOLATION_TIMEOUT_SECONDS - TIMEOUT_SECONDS, now)
        raise
    if blobs.is_slow:
        raise UnavailableError(f"the disk of replica {peers.name} is much slower than those of its peers")


async def monitor_event_loop(
    monitor: SiteMonitor, admission: AdmissionQueue, probe_frontends: Callable[[], float], alerts: Alerts
) -> NoReturn:
    """Record an overload of this process or of a frontend as an outage, because requests time out unseen."""
    detector, backlog_count = monitor.overload_detector, 0
    while True:
        detector.start_timer(time.monotonic())
        try:
            await asyncio.sleep(TIMER_SECONDS)
            context = monitor.get_context()
        finally:
            detector.end_timer(time.monotonic())
        delay_seconds = max(admission.get_longest_wait_seconds(), probe_frontends())
        monitor.record_delay(delay_seconds)
        backlog_count = backlog_count + 1 if delay_seconds > _BACKLOG_SECONDS else 0
        if backlog_count:
            monitor.record_outage(context.now - delay_seconds, context.now)
        if detector.lacks_cpu_time or backlog_count >= _BACKLOG_TIMER_COUNT:
            alerts.update_alert(AlertKind.OVERLOAD, "this replica lacks the CPU time to answer its sites")
            admission.site_timeout.record_overload(max(delay_seconds, _BACKLOG_SECONDS), context.now)
        elif not context.is_recovering:
            alerts.update_alert(AlertKind.OVERLOAD, None)
