"""A status that takes long to compute does not stop the replica's event loop."""

import asyncio
import threading

from mtfed.coordinator.api import status
from mtfed.coordinator.cluster import quorums
from tests.support.open_bugs import mark_open_bug


async def test_the_event_loop_runs_while_the_tasks_are_described(start_federation, monkeypatch):
    federation, loop = await start_federation(), asyncio.get_running_loop()
    describe_task, results = status.describe_task, []

    def describe_after_loop_has_run(*arguments, **options):
        has_run = threading.Event()
        loop.call_soon_threadsafe(has_run.set)
        results.append(has_run.wait(timeout=20))
        return describe_task(*arguments, **options)

    monkeypatch.setattr(status, "describe_task", describe_after_loop_has_run)
    await federation.admin.get_status()
    assert results and all(results)


@mark_open_bug("each registration recomputes the quorums from all sites, on the event loop")
async def test_a_registration_makes_no_pass_over_all_sites_on_the_event_loop(start_federation, monkeypatch):
    federation, loop_thread = await start_federation(), threading.current_thread()
    select_members, site_counts = quorums.select_members, []

    def count_sites(settings, label_counts, *arguments, **options):
        if threading.current_thread() is loop_thread:
            site_counts.append(len(label_counts))
        return select_members(settings, label_counts, *arguments, **options)

    monkeypatch.setattr(quorums, "select_members", count_sites)
    for site_id in "abc":
        await federation.enroll_site(site_id, registers_tasks=True)
        await federation.admin.get_status()
    assert max(site_counts, default=0) < 3
