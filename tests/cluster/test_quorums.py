"""Without the administrator, only a site's own withdrawal of a task lowers a quorum, and only that task's."""

from types import SimpleNamespace

import pytest

from mtfed.coordinator.cluster.changes import create_settings_record
from mtfed.coordinator.cluster.quorums import compute_next_quorums
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.simulation.cluster import run_cluster
from mtfed.site.configuration import Policy
from mtfed.storage.records import SettingsRecord, SiteRecord
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings, train_until
from tests.formats.sample import update_site_configuration
from tests.site.federation import get_site_status, wait_for_installation, wait_until, write_dataset

TASKS = ("mortality", "sepsis")


@pytest.fixture
async def cluster(tmp_path):
    """Seven sites, a to g, that have trained version 1 of both tasks with quorums of 5."""
    write_dataset(tmp_path / "data", tasks=TASKS)
    path = write_federation(tmp_path, last_version=1)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites(dict.fromkeys("abcdefg", tmp_path / "data"))
        await cluster.wait_for_version(1)
        yield cluster


async def get_quorums(cluster):
    return tuple(task.quorum for task in (await cluster.admin.get_status()).tasks.values())


async def set_policy(cluster, site_id, policy, *, expected_tasks):
    await cluster.sites[site_id].kill()
    update_site_configuration(cluster.sites[site_id].state, policy=policy)
    await cluster.sites[site_id].start()

    async def has_registered():
        return tuple((await get_site_status(cluster.admin, site_id)).label_counts) == expected_tasks

    await wait_until(has_registered)


async def revoke_sites(cluster, site_ids):
    for site_id in site_ids:
        await cluster.sites[site_id].kill()
        await cluster.admin.revoke_site(site_id)


async def test_a_withdrawal_does_not_make_revoked_sites_lower_a_quorum(cluster):
    await cluster.admin.pause_training()
    await apply_settings(cluster, last_version=2)
    await revoke_sites(cluster, "efg")
    await set_policy(cluster, "a", Policy(minimum_subject_count=1000), expected_tasks=())
    await cluster.admin.resume_training()
    await cluster.wait_for_version(2)
    assert await get_quorums(cluster) == (4, 4)
    await set_policy(cluster, "a", Policy(), expected_tasks=TASKS)
    assert await get_quorums(cluster) == (5, 5)
    await apply_settings(cluster)
    assert await get_quorums(cluster) == (3, 3)


async def test_dropping_a_task_from_allowed_tasks_lowers_only_its_quorum(cluster):
    await revoke_sites(cluster, "g")
    for site_id in "abc":
        await set_policy(cluster, site_id, Policy(allowed_tasks=("mortality",)), expected_tasks=TASKS[:1])
    assert await get_quorums(cluster) == (5, 3)


async def test_a_revocation_just_after_an_apply_lowers_no_quorum(cluster):
    await cluster.admin.pause_training()
    await apply_settings(cluster, last_version=2)
    await revoke_sites(cluster, "efg")
    await cluster.admin.resume_training()
    await cluster.wait_for_version(2)
    manifest = await cluster.admin.get_manifest(2)
    assert [(head.quorum, head.is_stale) for head in manifest.heads.values()] == [(5, True)] * 2


async def test_a_task_that_returns_counts_the_sites_that_have_not_registered_it_again(cluster):
    tasks = (await cluster.admin.get_status()).settings.tasks
    await apply_settings(cluster, tasks={"mortality": tasks["mortality"]})
    await train_until(cluster, 3)
    for site_id in "efg":
        await cluster.sites[site_id].kill()
    await apply_settings(cluster, tasks=tasks)
    await train_until(cluster, 5)
    head = (await cluster.admin.get_manifest(5)).heads["sepsis"]
    assert (head.quorum, head.is_stale, head.changed_version) == (5, True, 1)


@pytest.mark.parametrize("is_invited_again", [False, True])
async def test_a_restore_does_not_make_revoked_sites_lower_a_quorum(cluster, tmp_path, is_invited_again):
    options = ("--admin-directory", cluster.admin_directory)
    await apply_settings(cluster)
    await revoke_sites(cluster, "efg" * is_invited_again)
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup", *options)
    for site in cluster.sites.values():
        await site.kill()
    for site_id in "efg":
        await (cluster.admin.invite_site if is_invited_again else cluster.admin.revoke_site)(site_id)
    await cluster.replicas["replica-1"].kill()
    restore = ("coordinator", "restore", tmp_path / "backup", "--output-directory", tmp_path / "new")
    await run_command(*restore, *options)
    async with run_replicas(tmp_path / "new/replica-1"):
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        assert await get_quorums(cluster) == (5, 5)


@pytest.mark.parametrize("has_labels", [True, False])
async def test_an_added_task_counts_the_sites_that_have_not_looked_for_its_labels(tmp_path, has_labels):
    """Sites a to d have its labels. Sites e to g are down when it is added, and have them if `has_labels`."""
    write_dataset(tmp_path / "running", tasks=(*TASKS, "added"))
    write_dataset(tmp_path / "crashed", tasks=(*TASKS, "added") if has_labels else TASKS)
    path = write_federation(tmp_path, last_version=1)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites(
            dict.fromkeys("abcd", tmp_path / "running") | dict.fromkeys("efg", tmp_path / "crashed")
        )
        await cluster.wait_for_version(1)
        for site_id in "efg":
            await cluster.sites[site_id].kill()
        tasks = (await cluster.admin.get_status()).settings.tasks | {"added": TaskSettings(type="binary")}
        await apply_settings(cluster, tasks=tasks)

        async def wait_for_task(condition):
            async def get_task():
                task = (await cluster.admin.get_status()).tasks["added"]
                return condition(task) and task

            return await wait_until(get_task)

        task = await wait_for_task(lambda task: task.site_count == 4)
        await train_until(cluster, 2)
        head = (await cluster.admin.get_manifest(2)).heads["added"]
        assert (head.quorum, head.is_untrained) == (5, True)
        assert "count toward a default quorum: e, f, g." in task.advice
        await cluster.start_sites(["e"])
        await wait_for_installation(cluster.sites["e"].state, 2)
        await wait_for_task(lambda task: task.site_count >= task.quorum)
        await apply_settings(cluster, encoder_quorum=5)
        await train_until(cluster, 3)
        head = (await cluster.admin.get_manifest(3)).heads["added"]
        assert (head.quorum, head.changed_version) == (5 if has_labels else 4, 3)
        await revoke_sites(cluster, "fg")
        assert (await cluster.admin.get_status()).tasks["added"].quorum == head.quorum
        await apply_settings(cluster)
        assert (await cluster.admin.get_status()).tasks["added"].quorum == head.quorum - 1


@pytest.mark.parametrize("is_added_again", [False, True])
async def test_a_site_whose_tasks_were_dropped_counts_only_while_it_is_down(tmp_path, is_added_again):
    """Sites a and b have only the added task, and c to e only the dropped ones."""
    write_dataset(tmp_path / "added", tasks=("added",))
    write_dataset(tmp_path / "dropped", tasks=TASKS)
    async with run_cluster(write_federation(tmp_path), tmp_path / "run", replica_count=1) as cluster:
        await cluster.admin.pause_training()
        await cluster.add_sites(
            dict.fromkeys("ab", tmp_path / "added") | dict.fromkeys("cde", tmp_path / "dropped")
        )

        async def replace_tasks(name):
            async def have_sites_answered():
                task = (await cluster.admin.get_status()).tasks[name]
                return task.site_count == 2 * (name == "added") and "looked for" not in (task.advice or "")

            await apply_settings(cluster, tasks={name: TaskSettings(type="binary")})
            await wait_until(have_sites_answered)

        await replace_tasks("added")
        if is_added_again:
            await replace_tasks("unlabelled")
            for site_id in "cde":
                await cluster.sites[site_id].kill()
        await apply_settings(cluster, tasks={"added": TaskSettings(type="binary")})
        assert await get_quorums(cluster) == (4 if is_added_again else 2,)


def test_an_unchecked_task_does_not_raise_the_encoder_quorum():
    record = SettingsRecord(
        settings=Settings(tasks={"added": TaskSettings(type="binary")}), added_tasks=("added",)
    )
    sites = dict.fromkeys("abc", SiteRecord(label_counts={"added": 50}))
    sites |= dict.fromkeys("defg", SiteRecord(label_counts={"dropped": 50}))
    quorums = compute_next_quorums(sites, record, SimpleNamespace(quorums=None))
    assert (quorums.encoder, quorums.heads) == (2, {"added": 5})


def test_a_task_that_returns_is_checked_again():
    tasks = {"returning": TaskSettings(type="binary")}
    record = SettingsRecord(settings=Settings(tasks={"other": tasks["returning"]}), removed_tasks=tasks)
    assert create_settings_record(record, Settings(tasks=tasks)).added_tasks == ("returning",)


async def test_a_site_without_any_task_counts_toward_an_added_one_until_it_is_excluded(tmp_path):
    write_dataset(tmp_path / "running", tasks=(*TASKS, "added"))
    write_dataset(tmp_path / "crashed", tasks=("added",))
    path = write_federation(tmp_path, last_version=1)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites(
            dict.fromkeys("ab", tmp_path / "running") | dict.fromkeys("cd", tmp_path / "crashed")
        )
        await cluster.wait_for_version(1)
        for site_id in "cd":
            await cluster.sites[site_id].kill()
        await apply_settings(cluster, tasks={"added": TaskSettings(type="binary")})
        assert await get_quorums(cluster) == (3,)

        async def are_sites_absent():
            return all([(await get_site_status(cluster.admin, item)).outcome == "absent" for item in "cd"])

        await wait_until(are_sites_absent)
        await run_command("admin", "exclude-absent", "--admin-directory", cluster.admin_directory)
        assert await get_quorums(cluster) == (2,)
