"""A head whose next cycle is deferred meets its quorum and is not stale, so it needs an alert."""

from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.cluster import ClusterOptions
from tests.cluster.validating_sites import SITE_ID
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until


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
