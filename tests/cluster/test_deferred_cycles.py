"""A head whose next cycle is deferred meets its quorum and is not stale, so it needs an alert."""

from mtfed.learning.state import read_state
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.simulation.cluster import ClusterOptions
from tests.cluster.validating_sites import SITE_ID
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import wait_for_installation, wait_until


async def test_a_deferred_cycle_raises_an_alert_until_its_task_can_train(start_cluster, small_cohort):
    cluster = await start_cluster(
        minimum_site_count=3,
        encoder_quorum=2,
        tasks={
            "mortality": TaskSettings(type="binary", quorum=3),
            "readmission": TaskSettings(type="binary"),
        },
        options=ClusterOptions(site_modules=["tests.cluster.validating_sites"]),
    )
    sources = {"site-000": "site-000", "site-001": "site-000", SITE_ID: SITE_ID}  # These have both tasks.
    await cluster.add_sites({site_id: small_cohort / "sites" / name for site_id, name in sources.items()})

    async def get_deferred_status():
        status = await cluster.admin.get_status()
        return "the next attempt follows" in (status.tasks["mortality"].advice or "") and status

    status = await wait_until(get_deferred_status, timeout_seconds=300)
    task = status.tasks["mortality"]
    assert (task.changed_version, status.latest.stale_tasks) == (0, ()) and SITE_ID in task.advice
    assert f"the training of mortality is deferred: {task.advice}" in status.alerts

    async def get_trained_status():
        return (status := await cluster.admin.get_status()).tasks["mortality"].changed_version and status

    tasks = status.settings.tasks | {"mortality": TaskSettings(type="binary", quorum=2)}
    await apply_settings(cluster, tasks=tasks)
    assert not any("is deferred" in alert for alert in (await wait_until(get_trained_status)).alerts)


async def test_a_site_that_is_down_for_just_the_training_rounds_starts_another_cycle(
    start_cluster, small_cohort
):
    tasks = {"mortality": TaskSettings(type="binary", quorum=3), "readmission": TaskSettings(type="binary")}
    cluster = await start_cluster(minimum_site_count=3, encoder_quorum=3, tasks=tasks, last_version=2)
    await cluster.add_sites(dict.fromkeys(("a", "b", "crashing"), small_cohort / "sites" / "site-000"))
    await cluster.wait_for_version(2)
    site, version = cluster.sites["crashing"], 2

    async def run_rounds(round_count, *, encoder_quorum):
        nonlocal version
        version += round_count
        await apply_settings(cluster, encoder_quorum=encoder_quorum)
        await train_until(cluster, version)
        return read_state(await cluster.admin.get_manifest(version)).cycle

    async def restart_site():
        """Restart the site, and let it deliver one validation round."""
        await cluster.start_sites([site.name])
        await wait_for_installation(site.state, version)
        assert (await run_rounds(1, encoder_quorum=3)).has_ended

    await site.kill()
    while not (await run_rounds(1, encoder_quorum=2)).has_ended:
        pass
    await restart_site()
    await site.kill()
    while not (cycle := await run_rounds(1, encoder_quorum=2)).outcome:
        pass
    assert (cycle.reason, cycle.outcome, cycle.has_ended) == (CycleReason.RETURN, "incomplete", False)
    await restart_site()
    cycle = await run_rounds(1, encoder_quorum=3)
    assert (cycle.reason, cycle.base_version) == (CycleReason.RETURN, version)
