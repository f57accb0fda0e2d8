"""An idle replica finds that it cannot reach its peers, whenever their own reports arrive."""

import asyncio
from types import SimpleNamespace

import pytest

from mtfed.coordinator.rounds.site_monitor import LivenessReport, SiteMonitor
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.runtime.signals import Signal
from mtfed.storage.records import RoundState

PEER_NAMES = ["replica-2", "replica-3"]


async def test_the_reports_of_unreachable_peers_do_not_suppress_the_probes():
    """Real replicas have this timing only by chance, so the view and the peers are stubs."""
    called_names = set()

    async def refuse_call(name, _endpoint, _report):
        called_names.add(name)
        raise UnavailableError(f"{name} is blocked")

    view = SimpleNamespace(
        round=SimpleNamespace(state=RoundState.FINISHED),
        round_changed=Signal(),
        get_seconds_to_next_round=lambda: None,
    )
    peers = SimpleNamespace(
        name="replica-1",
        majority=2,
        disconnected_at={},
        get_names=lambda: PEER_NAMES,
        call_endpoint=refuse_call,
    )
    monitor = SiteMonitor(view, peers)
    task = asyncio.create_task(monitor.monitor_sites())
    for _ in range(300):
        for name in PEER_NAMES:
            await monitor.merge_report(LivenessReport(sender=name, processes=()))
        await asyncio.sleep(0.05)
        if called_names == set(PEER_NAMES):
            break
    await cancel_tasks([task])
    with pytest.raises(UnavailableError, match="cannot reach the peer ports of replica-2, replica-3"):
        monitor.require_majority()
