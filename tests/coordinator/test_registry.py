import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import RequestError
from mtfed.protocol.learning import TaskSettings
from mtfed.site.client import connect_site
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, Policy
from tests.coordinator.clusters import apply_settings, train_until


async def test_a_removed_task_returns_with_its_head_and_only_with_its_type(start_cluster):
    async def fetch_head(version):
        return (await cluster.admin.fetch_model(version)).heads["mortality"]

    cluster = await start_cluster(site_count=6, last_version=2)
    await cluster.wait_for_version(2)
    head = await fetch_head(2)
    assert head.any()
    tasks = (await cluster.admin.get_status()).settings.tasks
    await apply_settings(cluster, tasks={name: task for name, task in tasks.items() if name != "mortality"})
    await train_until(cluster, 3)

    with pytest.raises(RequestError, match="task mortality cannot change"):
        await apply_settings(cluster, tasks=tasks | {"mortality": TaskSettings(type="regression")})
    await apply_settings(cluster, tasks=tasks | {"mortality": TaskSettings(type="binary", quorum=100)})
    await train_until(cluster, 4)
    assert "mortality" in (await cluster.admin.get_version(4)).stale_tasks
    np.testing.assert_array_equal(await fetch_head(4), head)
    await apply_settings(cluster, tasks=tasks)
    await train_until(cluster, 5)
    assert not np.array_equal(await fetch_head(5), head)


async def test_label_counts_of_unknown_tasks_are_not_stored(start_cluster):
    cluster = await start_cluster(site_count=1)
    site = cluster.sites["site-000"]
    await site.kill()
    label_counts = {f"unknown-{index}": 1 for index in range(255)} | {"mortality": 50}
    async with connect_site(site.state) as client:
        await client.call_endpoint(
            site_api.REGISTER_TASKS, site_api.RegisterTasksRequest(label_counts=label_counts)
        )
        assert (await client.call_endpoint(site_api.GET_FEDERATION, Empty())).label_counts == {
            "mortality": 50
        }


async def test_a_relation_can_be_declared_for_an_existing_task(start_cluster):
    cluster = await start_cluster()
    tasks = (await cluster.admin.get_status()).settings.tasks
    tasks["mortality"] = replace(tasks["mortality"], related={max(tasks): 0.7})
    await apply_settings(cluster, tasks=tasks)
    assert (await cluster.admin.get_status()).settings.tasks == tasks


async def test_a_site_that_misses_the_removal_of_a_task_learns_of_its_return(start_cluster):
    cluster = await start_cluster(site_count=1)
    await cluster.sites["site-000"].kill()
    async with connect_site(cluster.sites["site-000"].state) as client:
        before = await client.get_federation()
        await apply_settings(cluster, tasks={"mortality": before.tasks["mortality"]})
        await apply_settings(cluster, tasks=before.tasks)
        response = await client.call_endpoint(site_api.POLL, site_api.PASSIVE_POLL)
        assert before.tasks_hash != response.tasks_hash == (await client.get_federation()).tasks_hash


async def test_a_site_that_enrolls_after_a_task_was_added_does_not_raise_its_quorum(
    start_cluster, small_cohort, tmp_path
):
    cluster = await start_cluster()
    await apply_settings(cluster, tasks={"added": TaskSettings(type="binary")})
    for _ in range(2):  # The second enrollment follows a revocation.
        for site_id in "abcd":
            await enroll_site(
                await cluster.admin.invite_site(site_id),
                state_directory=tmp_path / site_id,
                data_directory=small_cohort / "sites" / "site-000",
                policy=Policy(),
                network=NetworkSettings(proxy=""),
            )
        assert (await cluster.admin.get_status()).tasks["added"].quorum == 2
        for site_id in "abcd":
            await cluster.admin.revoke_site(site_id)
