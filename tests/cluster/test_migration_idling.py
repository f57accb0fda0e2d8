"""A migration whose promotion waits for a task's quorum, at continuous pace."""

import asyncio

from msgspec.structs import replace

from mtfed.data.schema import read_features
from mtfed.protocol.configuration import FederationConfiguration, read_toml
from tests.cluster.test_migrations import apply_changes, assert_valid_history

ALERT = "the promotion of the changed model waits for "


async def wait_until_idle(cluster, *, after_version):
    """Fail after 100 further versions."""
    while True:
        status = await cluster.admin.get_status()
        if status.latest.version > after_version and (status.seconds_to_next_round or 0) >= 60:
            return status
        assert status.latest.version < after_version + 100
        await asyncio.sleep(0.5)


async def test_a_federation_idles_while_a_migration_waits_for_a_quorum(start_cluster, small_cohort):
    cluster = await start_cluster(site_count=4, last_version=3)
    await cluster.wait_for_version(3)
    heads = (await cluster.admin.get_manifest(3)).heads
    name = next(name for name, head in heads.items() if head.changed_version)
    tasks = read_toml(cluster.directory / "federation.toml", FederationConfiguration).tasks
    tasks = tasks | {name: replace(tasks[name], quorum=9)}
    features = read_features(small_cohort / "features.csv")
    await apply_changes(cluster, features=features[1:], tasks=tasks, last_version=None)
    status = await wait_until_idle(cluster, after_version=3)
    assert any(alert.startswith(ALERT) and name in alert for alert in status.alerts)


async def test_the_return_of_a_site_completes_an_idle_migration(start_cluster, small_cohort):
    name = "length_of_stay"
    task = read_toml(small_cohort / "federation.toml", FederationConfiguration).tasks[name]
    paths = [path for path in (small_cohort / "sites").iterdir() if (path / "labels" / name).exists()]
    directory = max(paths, key=lambda path: sum(item.stat().st_size for item in path.glob("data/*")))
    cluster = await start_cluster(tasks={name: replace(task, quorum=5)}, last_version=3, minimum_site_count=5)
    await cluster.add_sites({f"site-{index}": directory for index in range(5)})
    await cluster.wait_for_version(3)
    await cluster.sites["site-0"].kill()
    await apply_changes(cluster, features=read_features(small_cohort / "features.csv")[1:], last_version=None)
    status = await wait_until_idle(cluster, after_version=3)
    assert any(alert.startswith(ALERT + name) for alert in status.alerts)
    assert (await cluster.admin.get_manifest(status.latest.version)).served_specification_version == 0

    await cluster.start_sites(["site-0"])
    while status.cycle.challenger == "training":  # The returning site can miss the first rounds.
        status = await wait_until_idle(cluster, after_version=status.latest.version)
    assert (status.cycle.state, status.cycle.challenger) == ("converged", "promoted")
    assert not any(alert.startswith(ALERT) for alert in status.alerts)
    assert (await cluster.admin.get_manifest(status.latest.version)).served_specification_version == 4
    await assert_valid_history(cluster.admin, migration_versions=[4])
