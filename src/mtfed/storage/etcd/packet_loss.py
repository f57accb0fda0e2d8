"""Ends the term of an etcd leader whose small heartbeats reach its followers, but whose entries do not."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from typing import NoReturn

from mtfed.protocol.cluster import get_majority
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.gateway import Gateway, Message
from mtfed.storage.etcd.maintenance import fetch_leader_state
from mtfed.storage.etcd.process import EtcdProcess

_CHECK_INTERVAL_SECONDS = 1.5
_PROBE_PATH = "/version?padding=" + "0" * 10_000
"""The request exceeds a jumbo frame, and its response needs no disk."""
_PROBE_TIMEOUT_SECONDS = 3.0
_PAUSE_SECONDS = 4.0
"""Twice etcd's longest election timeout."""

_logger = logging.getLogger(__name__)


async def monitor_replication(
    process: EtcdProcess,
    gateway: Gateway,
    list_peers: Callable[[], Sequence[Gateway]],
    is_leader: Callable[[], bool],
) -> NoReturn:
    """Pause the member if it commits nothing, and no majority receives a large request.

    Slow disks also stall the commits, but do not fail that request. A transfer of the leadership would need
    a follower with the whole log, and a restart can need every replica.
    """
    stall = None
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        previous_stall, stall = stall, await _find_stall(gateway) if is_leader() else None
        if stall is None or stall != previous_stall:
            continue
        results = await asyncio.gather(*map(_send_probe, list_peers()))
        if 1 + sum(results) < get_majority(1 + len(results)) and await _find_stall(gateway) == stall:
            _logger.warning(
                "pausing etcd's leader for an election: no majority receives its large packets. "
                "Check the MTU of this host's network"
            )
            with process.pause_execution():
                await asyncio.sleep(_PAUSE_SECONDS)


async def _find_stall(gateway: Gateway) -> tuple[int, int] | None:
    """Return the term and the commit index, if the member leads and has an uncommitted entry."""
    try:
        state = await fetch_leader_state(gateway)
    except UnavailableError:
        return None
    last_index = max(progress.match for progress in state.progress.values())
    return (state.term, state.commit) if last_index > state.commit else None


async def _send_probe(peer: Gateway) -> bool:
    try:
        await peer.call_endpoint(_PROBE_PATH, None, Message, timeout_seconds=_PROBE_TIMEOUT_SECONDS)
    except UnavailableError:
        return False
    return True
