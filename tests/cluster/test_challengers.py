"""Challengers on real processes: what users get meanwhile, crashes, and `mtfed admin revoke --forget`."""

import numpy as np

from mtfed import codec
from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.listings import list_influenced_tags
from mtfed.admin.revocations import reapply_revocations
from mtfed.data.schema import read_features
from mtfed.model.inference.export import load_export
from mtfed.protocol.base import decode
from mtfed.protocol.configuration import ModelConfiguration
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.simulation.members import SiteOptions
from mtfed.site.commands.export import export_site_version
from mtfed.site.configuration import Policy
from mtfed.storage.records import SETTINGS_KEY, SettingsRecord
from tests.admin.commands import run_command
from tests.cluster.test_migrations import CUSTOM_ENCODER, apply_changes, assert_promises_hold
from tests.coordinator.clusters import apply_settings, train_until
from tests.site.federation import wait_for_installation, wait_until

TASKS = {"mortality": TaskSettings(type="binary"), "readmission": TaskSettings(type="binary")}


async def train_until_converged(cluster, *, reason=None):
    """Wait for the end of a cycle with `reason`, or any. Return the latest version; no round follows it."""

    async def has_converged():
        cycle = (await cluster.admin.get_status()).cycle
        return (
            cycle
            and cycle.state == "converged"
            and not cycle.is_forgetting
            and reason in (None, cycle.reason)
        )

    await apply_settings(cluster, last_version=10**9)
    await wait_until(has_converged, timeout_seconds=300)
    async with cluster.hold_rounds():  # Otherwise the rounds could pass `version` before it is applied.
        version = (await cluster.admin.get_latest()).version + 3
        await apply_settings(cluster, last_version=version)
    await cluster.wait_for_version(version)
    return await cluster.admin.get_latest()


async def test_forgetting_serves_the_incumbent_until_the_challenger_replaces_it(
    start_cluster, small_cohort, tmp_path
):
    cluster = await start_cluster(replica_count=3, minimum_site_count=5, tasks=TASKS)
    await cluster.add_sites(dict.fromkeys("abcde", small_cohort / "sites" / "site-000"))
    options, site = ("--admin-directory", cluster.admin_directory), cluster.sites["a"]
    version = (await train_until_converged(cluster)).version
    incumbent = await cluster.admin.fetch_model(version)
    await run_command("admin", "tag", "clinical", version, *options)
    await create_backup(cluster.admin, tmp_path / "backup")

    await cluster.sites["e"].kill()
    output = await run_command("admin", "revoke", "e", "--forget", *options)
    assert f"clinical (version {version})" in " ".join(output.split())
    await train_until(cluster, version + 4)
    assert "still has the influence" in " ".join((await run_command("status", *options)).split())
    await wait_for_installation(site.state, version + 4)
    export_site_version(site.state.directory, tmp_path / "export", is_shared=True)
    export = load_export(tmp_path / "export")
    assert export.manifest.answers and export.model.challenger
    np.testing.assert_array_equal(export.model.encoder, incumbent.encoder)
    assert all(np.array_equal(export.model.heads[task], incumbent.heads[task]) for task in TASKS)

    for process in (cluster.replicas["replica-1"], site):
        await process.kill()
    await cluster.replicas["replica-1"].start()
    await cluster.start_sites([site.name])
    latest = await train_until_converged(cluster)
    cycle = (await cluster.admin.get_status()).cycle
    assert (cycle.reason, cycle.challenger) == (CycleReason.FORGET, "promoted")
    assert not np.array_equal((await cluster.admin.fetch_model(latest.version)).encoder, incumbent.encoder)
    await run_command("admin", "tag", "clean", latest.version, *options)
    assert await list_influenced_tags(cluster.admin, "e") == {"clinical": version}
    assert (await audit_federation(cluster.admin)).violations == ()
    await assert_promises_hold(cluster)

    # A restore of the earlier backup forgets the site again, also after a revocation without the option.
    await run_command("admin", "revoke", "e", *options)
    dump = reapply_revocations(AdminDirectory(cluster.admin_directory), open_backup(tmp_path / "backup").dump)
    assert decode(dump.entries[SETTINGS_KEY], SettingsRecord).forgetting_count == 1


async def test_a_custom_encoder_restarts_from_its_initial_weights_after_a_migration(
    start_cluster, small_cohort
):
    model = ModelConfiguration(encoder=CUSTOM_ENCODER)
    cluster = await start_cluster(minimum_site_count=3, tasks=TASKS, model=model, last_version=2)
    policy = Policy(permitted_encoder=CUSTOM_ENCODER)
    options = SiteOptions(data_directory=small_cohort / "sites" / "site-000", policy=policy)
    await cluster.add_sites(dict.fromkeys("abc", options))
    await cluster.wait_for_version(2)
    await apply_changes(cluster, features=read_features(small_cohort / "features.csv")[::-1])
    await cluster.wait_for_version(3)
    await cluster.sites["c"].kill()
    await cluster.admin.revoke_site("c", forgets=True)
    await train_until(cluster, 5)
    initial, challenger = await cluster.admin.fetch_model(0), (await cluster.admin.fetch_model(4)).challenger
    assert codec.hash_model(challenger) != codec.hash_model(initial)
    np.testing.assert_array_equal(np.sort(challenger.encoder), np.sort(initial.encoder))
    audit = await audit_federation(cluster.admin)
    assert audit.violations == () and 4 in audit.recomputed_versions
