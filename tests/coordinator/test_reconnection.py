"""After an outage of the replicas, a running site may need long to reach them, as behind a gateway."""

import time
from types import SimpleNamespace

import pytest

from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.site_api import Caller, Phase
from tests.site.federation import get_site_status, wait_until


async def test_no_site_is_excluded_before_it_could_reconnect_to_a_restarted_cluster(start_cluster):
    cluster = await start_cluster(site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    replica, (early, late) = cluster.replicas["replica-1"], cluster.sites.values()
    early.pause()
    late.pause()
    await replica.kill()
    await replica.start()

    async def is_absent(site, *, expected):
        return ((await get_site_status(cluster.admin, site.name)).outcome == "absent") == expected

    await wait_until(lambda: is_absent(late, expected=True))
    with pytest.raises(UnavailableError, match="no site has reached"):
        await replica.admin.exclude_absent_sites()
    early.resume()
    await wait_until(lambda: is_absent(early, expected=False))
    with pytest.raises(UnavailableError, match=f"may still be reconnecting: {late.name};"):
        await replica.admin.exclude_absent_sites()
    late.resume()
    await wait_until(lambda: is_absent(late, expected=False))
    assert await cluster.admin.exclude_absent_sites() == ()


@pytest.mark.parametrize(
    ("seen_at", "now", "is_refused"),
    [(None, 1359, True), (None, 1361, False), (995, 1359, True), (900, 1320, False), (1300, 1320, False)],
)
def test_only_a_site_that_fell_silent_in_the_outage_gets_time_to_reconnect(
    monkeypatch, seen_at, now, is_refused
):
    view = SimpleNamespace(
        is_connected=True,
        outage_started_at=1000,
        outage_ended_at=1100,
        round=SimpleNamespace(round_number=1, latest=SimpleNamespace(version=1)),
        round_age_seconds=0,
    )
    monitor = SiteMonitor(view, SimpleNamespace(get_names=list))
    for site_id, request_time in (("silent", seen_at), ("returned", 1300)):
        if request_time is not None:
            monkeypatch.setattr(time, "monotonic", lambda value=request_time: value)
            caller = Caller(site_id=site_id, known_version=None, instance_id=1)
            monitor.table.record_request(caller, Phase.IDLE, monitor.get_context())
    monitor.get_context()
    monkeypatch.setattr(time, "monotonic", lambda: now)
    if is_refused:
        with pytest.raises(UnavailableError, match="repeat the command in 1 s"):
            monitor.require_known_absence(["silent"])
    else:
        monitor.require_known_absence(["silent"])
