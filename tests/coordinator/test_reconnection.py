"""After an outage of the replicas, a running site may need long to reach them, as behind a gateway."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from mtfed.coordinator.rounds.site_monitor import SiteMonitor
from mtfed.protocol.base import decode
from mtfed.protocol.errors import RefusalReason, UnavailableError
from mtfed.protocol.manifest import Refusal
from mtfed.protocol.site_api import Caller, Phase
from mtfed.runtime.failpoints import Failpoint
from mtfed.storage.records import get_refusal_key
from tests.coordinator.clusters import apply_settings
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


async def test_a_sealed_round_waits_for_key_holders_that_reconnect_late_after_a_restart(start_cluster):
    """The pause models a gateway's delay."""
    cluster = await start_cluster(site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    replica, last_round = cluster.replicas["replica-1"], (await cluster.admin.get_manifest(1)).round_number

    def is_next_round(arrival):
        return arrival.round_number > last_round

    with (
        cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_ANSWER_CREATED, is_next_round) as first,
        cluster.breakpoints.arm_breakpoint(Failpoint.HOLDER_ANSWER_CREATED, is_next_round) as second,
    ):
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(asyncio.gather(first, second), "two answers")
        for site in cluster.sites.values():
            site.pause()
        await replica.kill()
    await replica.start()
    await asyncio.sleep(20)  # A gateway that checks /readyz every 10 s needs at least this long.
    for site in cluster.sites.values():
        site.resume()
    await cluster.wait_for_version(2)
    keys = [get_refusal_key(result) for result in await cluster.admin.get_rounds(1) if result.version is None]
    reasons = [decode(await cluster.admin.get_blob(key), Refusal).reason for key in keys]
    assert RefusalReason.KEY_HOLDERS_LOST not in reasons


async def test_an_open_round_waits_for_a_site_that_passes_a_gateway_just_after_the_others(start_cluster):
    cluster = await start_cluster(site_count=3, last_version=1, round_seconds=600)
    await cluster.wait_for_version(1)
    replica, (*early_sites, late_site) = cluster.replicas["replica-1"], cluster.sites.values()
    for site in cluster.sites.values():
        site.pause()
    with cluster.breakpoints.arm_breakpoint(Failpoint.OPEN_WRITTEN, lambda _: True) as opening:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(opening, "the next round")
        await replica.kill()
    await replica.start()

    async def are_sites_absent():
        return all(site.outcome == "absent" for site in (await cluster.admin.get_status()).sites)

    async def have_early_sites_uploaded():
        status = await cluster.admin.get_status()
        return status.current_round is None or status.current_round.receipt_count == len(early_sites)

    await wait_until(are_sites_absent)
    for site in early_sites:
        site.resume()
    await wait_until(have_early_sites_uploaded)
    await asyncio.sleep(1)
    late_site.resume()
    await cluster.wait_for_version(2)
    assert len((await cluster.admin.get_manifest(2)).updates) == 3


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
        round=SimpleNamespace(round_number=1, latest=SimpleNamespace(version=1, snapshot_size=0)),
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
