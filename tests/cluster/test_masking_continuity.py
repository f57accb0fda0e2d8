"""Once five sites have been invited, a round is masked or does not open."""

import pytest

from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.cluster import run_cluster
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import wait_until, write_dataset


async def list_unmasked_versions(admin):
    versions = range(1, (await admin.get_latest()).version + 1)
    return [version for version in versions if not (await admin.get_manifest(version)).answers]


@pytest.mark.parametrize("is_invited_again", [False, True])
async def test_rounds_stay_masked_after_one_of_five_sites_is_revoked(start_cluster, is_invited_again):
    cluster = await start_cluster(site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    await cluster.sites["site-004"].kill()
    await cluster.admin.revoke_site("site-004")
    if is_invited_again:
        await cluster.admin.invite_site("site-004")
    await train_until(cluster, 2)
    assert await list_unmasked_versions(cluster.admin) == []


async def test_two_of_five_sites_wait_for_a_third_after_exclude_absent(start_cluster):
    cluster = await start_cluster(site_count=5, last_version=1)
    await cluster.wait_for_version(1)
    *departed, _, _ = cluster.sites.values()
    for site in departed:
        await site.kill()

    async def are_sites_absent():
        return sum(site.outcome == "absent" for site in (await cluster.admin.get_status()).sites) == 3

    await wait_until(are_sites_absent)
    assert len(await cluster.admin.exclude_absent_sites()) == 3
    await apply_settings(cluster, last_version=2)
    status = await cluster.admin.get_status()
    assert status.required_site_count == 3 and status.is_stalled
    assert "needs 3 key holders" in status.alerts[0] and "exclude-absent" not in status.alerts[0]
    await departed[0].start()
    await cluster.wait_for_version(2)
    assert await list_unmasked_versions(cluster.admin) == []


async def test_rounds_stay_masked_while_the_sites_register_a_replaced_task(tmp_path):
    write_dataset(tmp_path / "data", tasks=("mortality", "sepsis"))
    path = write_federation(tmp_path, last_version=1, tasks={"mortality": {"type": "binary"}})
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites(dict.fromkeys("abcde", tmp_path / "data"))
        await cluster.wait_for_version(1)
        _, *delayed_sites = cluster.sites.values()
        for site in delayed_sites:
            site.pause()
        await apply_settings(cluster, last_version=2, tasks={"sepsis": TaskSettings(type="binary")})
        status = await wait_for_status(cluster.admin_directory, lambda item: item.tasks["sepsis"].site_count)
        assert (status.required_site_count, status.last_round_number) == (3, 1)
        for site in delayed_sites:
            site.resume()
        await cluster.wait_for_version(2)
        assert await list_unmasked_versions(cluster.admin) == []


async def test_a_restore_of_a_backup_from_before_the_invitations_keeps_the_masks(
    start_cluster, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
    for site_id in "abcde":
        await cluster.admin.invite_site(site_id)
    await cluster.admin.revoke_site("e")
    await cluster.replicas["replica-1"].kill()
    await run_command("coordinator", "restore", tmp_path / "backup", "--output-directory", tmp_path / "new")
    async with run_replicas(tmp_path / "new/replica-1"):
        status = await wait_for_status(cluster.admin_directory, are_replicas_ready)
    assert (status.required_site_count, status.sites[-1].state) == (3, "revoked")
