"""Changing the features and the encoder of a running federation with `mtfed admin apply`."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.client import AdminClient
from mtfed.admin.evaluation import read_model_card
from mtfed.admin.export import export_version
from mtfed.admin.restore import restore_cluster
from mtfed.codec import apply_verified_step
from mtfed.coordinator.replica import run_replica
from mtfed.data.dataset import load_dataset
from mtfed.data.schema import read_features, write_features
from mtfed.learning.schedule import RESTART_PEAK_RATE
from mtfed.learning.state import read_state
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.export import load_export
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration, format_toml, read_toml
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import RequestError, VerificationError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.history.checker import check_history
from mtfed.simulation.history.events import Response, merge_events
from mtfed.simulation.history.observer import observe_cluster
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.commands.audit import audit_site
from mtfed.site.commands.check import check_site
from mtfed.site.commands.dry_run import perform_dry_run
from mtfed.site.commands.export import export_site_version
from mtfed.site.versions.retained import RetainedVersion
from mtfed.storage.files import write_atomically
from mtfed.storage.records import get_step_key
from tests.cluster.test_slow_sites import wait_until_awaited_alone
from tests.coordinator.clusters import apply_settings
from tests.formats.sample import run_in_background
from tests.site.federation import get_site_status, list_installations, wait_for_installation, wait_until
from tests.support.commands import invoke_successfully

CUSTOM_ENCODER = "tests.model.encoders:Plain"


async def apply_changes(cluster, *arguments, features=None, **changes):
    """Edit the cluster's federation.toml and features.csv, apply them, and return the command's output."""
    path = cluster.directory / "federation.toml"
    if features is not None:
        changes["features"] = cluster.directory / "features.csv"
        write_features(changes["features"], features)
    path.write_bytes(format_toml(replace(read_toml(path, FederationConfiguration), **changes)))
    arguments = ("admin", "apply", path, *arguments, "--admin-directory", cluster.admin_directory)
    return " ".join((await asyncio.to_thread(invoke_successfully, *arguments)).output.split())


async def compute_exported_outputs(archive, version, directory, cohort):
    await export_version(archive, version, output_directory=directory / "export")
    export = load_export(directory / "export")
    tasks = export.manifest.settings.tasks
    dataset = load_dataset(cohort / "test", features=export.definition.features, tasks=tasks)
    encoder = load_encoder(export.definition, device="cpu")
    return compute_outputs(encoder, export.model, sorted(export.model.heads), dataset.features)


async def assert_valid_history(archive, *, migration_versions):
    assert (await audit_federation(archive)).violations == ()
    records = await archive.get_versions(0, (await archive.get_latest()).version)
    manifests = [await archive.read_manifest(record) for record in records]
    assert [manifest.version for manifest in manifests if manifest.is_migration] == migration_versions


async def assert_promises_hold(cluster):
    """Check the sites' captured traffic, and return their downloads."""
    await asyncio.gather(*(site.kill() for site in cluster.sites.values()))
    events = merge_events([control.history_path for control in cluster.list_controls()])
    downloads = [event.download for event in events if isinstance(event, Response) and event.download]
    clients = {name: replica.admin for name, replica in cluster.replicas.items()}
    assert check_history(events, await observe_cluster(cluster.admin, clients, downloads)) == []
    return downloads


def create_absent_features(count):
    return tuple(FeatureSpec(code=f"LAB//ABSENT_{index}", mean=0.0, std=1.0) for index in range(count))


@pytest.fixture
def features(small_cohort):
    return read_features(small_cohort / "features.csv")


async def test_added_codes_preserve_predictions_and_reach_offline_and_new_sites(
    start_cluster, small_cohort, features, tmp_path
):
    write_features(tmp_path / "features.csv", features[8:])
    cluster = await start_cluster(site_count=4, last_version=3, features=tmp_path / "features.csv")
    await cluster.wait_for_version(3)
    await cluster.admin.set_tag("clinical", 2)
    offline = cluster.sites["site-000"]
    await offline.kill()

    assert "Predictions are preserved." in await apply_changes(cluster, "--dry-run", features=features)
    assert (await cluster.admin.get_latest()).version == 3
    await apply_changes(cluster, last_version=6)
    await cluster.wait_for_version(6)
    before = await compute_exported_outputs(cluster.admin, 3, tmp_path, small_cohort)
    after = await compute_exported_outputs(cluster.admin, 4, tmp_path, small_cohort)
    assert before.std(axis=0).min() > 0
    np.testing.assert_allclose(after, before, atol=1e-4)
    cycle = read_state(await cluster.admin.get_manifest(5)).cycle
    assert (cycle.base_version, cycle.peak_rate >= RESTART_PEAK_RATE) == (4, True)

    await apply_changes(cluster, features=(*features[::-1], *create_absent_features(300)), last_version=7)
    await cluster.wait_for_version(7)
    await cluster.start_sites([offline.name])
    await cluster.add_sites({"new": small_cohort / "sites" / "site-009"})
    for site in cluster.sites.values():
        await wait_for_installation(site.state, 7)
    assert "carry over" not in await apply_changes(cluster, last_version=8)
    await cluster.wait_for_version(8)
    assert len((await cluster.admin.get_manifest(8)).updates) == 5
    assert "snapshot" not in {record.source for record in list_installations(offline.state)}
    await assert_valid_history(cluster.admin, migration_versions=[4, 7])
    for state in (offline.state, cluster.sites["new"].state):
        await wait_until(RetainedVersion(state, "installed", 1, 8).read_record)
        await wait_until(RetainedVersion(state, "tagged", 1, 2).read_record)
        for tag, code_count in (("clinical", len(features) - 8), (None, len(features) + 300)):
            await asyncio.to_thread(export_site_version, state.directory, tmp_path / "site-export", tag=tag)
            assert len(load_export(tmp_path / "site-export").definition.features) == code_count
        assert (await audit_site(state.directory)).discrepancies == ()


async def test_a_removed_code_and_another_encoder_change_no_prediction_until_the_promotion(
    start_cluster, small_cohort, features, tmp_path
):
    cluster = await start_cluster(site_count=4, last_version=3)
    await cluster.wait_for_version(3)
    expected = await compute_exported_outputs(cluster.admin, 3, tmp_path, small_cohort)
    model = ModelConfiguration(encoder="small", version=3)
    output = await apply_changes(cluster, features=features[1:], model=model, last_version=9)
    await cluster.wait_for_version(9)
    for version in (4, 5, 9):
        outputs = await compute_exported_outputs(cluster.admin, version, tmp_path, small_cohort)
        np.testing.assert_array_equal(outputs, expected)
    assert "keeps its features, its encoder and its predictions" in output and "preserved" not in output
    assert (await read_model_card(cluster.admin, 9)).code_count == len(features)
    state = cluster.sites["site-000"].state
    await wait_until(RetainedVersion(state, "installed", 1, 9).read_record)
    await asyncio.to_thread(export_site_version, state.directory, tmp_path / "site-export", tag=None)
    assert len(load_export(tmp_path / "site-export").definition.features) == len(features)

    await cluster.replicas["replica-1"].kill()
    await cluster.replicas["replica-1"].start()
    await apply_changes(cluster, last_version=45)
    await cluster.wait_for_version(45)
    await export_version(cluster.admin, 45, output_directory=tmp_path / "export")
    export = load_export(tmp_path / "export")
    assert (len(export.definition.features), export.definition.format_version) == (len(features) - 1, 3)
    assert export.model.heads and (await read_model_card(cluster.admin, 45)).code_count == len(features) - 1
    await assert_valid_history(cluster.admin, migration_versions=[4])
    await assert_promises_hold(cluster)


async def test_a_leader_that_fails_at_any_step_of_a_migration_commits_it_once(start_cluster, features):
    cluster = await start_cluster(replica_count=3, site_count=3, last_version=1)
    await cluster.wait_for_version(1)
    for index, step in enumerate(
        (Failpoint.COMMIT_AGGREGATED, Failpoint.COMMIT_DURABLE, Failpoint.COMMIT_WRITTEN), start=1
    ):
        version = 3 * index
        with cluster.breakpoints.arm_breakpoint(
            step, lambda arrival, number=version: arrival.round_number == number
        ) as commit:
            with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_TRAINED, lambda _: True) as training:
                await apply_changes(cluster, last_version=version + 1)
                await cluster.supervise_operation(training, "an open round")
                await apply_changes(cluster, features=(*create_absent_features(index), *features))
                assert (await cluster.admin.get_status()).has_pending_migration
            leader = cluster.replicas[(await cluster.supervise_operation(commit, step)).arrival.name]
            await leader.kill()
        await cluster.wait_for_version(version + 1)
        await leader.start()
        await cluster.wait_until_ready()

    assert [result.update_count for result in cluster.rounds[1:]] == [3, *[3, 0, 3] * 3]
    for replica in cluster.replicas.values():
        await assert_valid_history(replica.admin, migration_versions=[3, 6, 9])
    assert [replica.alerts for replica in (await cluster.admin.get_status()).replicas] == [()] * 3

    await apply_changes(cluster, last_version=17)
    await cluster.wait_for_version(17)
    state = cluster.sites["site-000"].state
    await wait_for_installation(state, 17)
    await cluster.admin.set_tag("clinical", 16)
    await wait_until(RetainedVersion(state, "tagged", 1, 16).read_record)
    downloads = await assert_promises_hold(cluster)
    assert any(download.artifact == "snapshot" and download.offset for download in downloads)


async def test_a_site_declines_a_new_encoder_until_its_policy_permits_it(start_cluster):
    def permit_encoder(site):
        configuration = site.state.read_configuration()
        policy = replace(configuration.policy, permitted_encoder=("alliance:other", CUSTOM_ENCODER))
        write_atomically(site.state.configuration_path, format_toml(replace(configuration, policy=policy)))

    cluster = await start_cluster(site_count=3, last_version=2)
    await cluster.wait_for_version(2)
    unprepared, *prepared = cluster.sites.values()
    for site in prepared:
        permit_encoder(site)
    output = await apply_changes(cluster, model=ModelConfiguration(encoder=CUSTOM_ENCODER), last_version=17)
    assert "keeps its features, its encoder and its predictions" in output
    await cluster.wait_for_version(17)
    assert (await get_site_status(cluster.admin, unprepared.name)).decline_reason == "policy"
    manifest = await cluster.admin.get_manifest(4)
    assert (len(manifest.updates), read_state(manifest).cycle.peak_rate) == (2, 1.0)

    permit_encoder(unprepared)
    await unprepared.kill()
    await cluster.replicas["replica-1"].kill()
    await cluster.replicas["replica-1"].start()
    await cluster.start_sites([unprepared.name])
    await apply_changes(cluster, last_version=18, encoder_quorum=3)
    await cluster.wait_for_version(18)
    await assert_valid_history(cluster.admin, migration_versions=[3])


@pytest.mark.parametrize("is_step_corrupt", [False, True])
async def test_a_pending_migration_can_be_cancelled_and_is_restored_if_intact(
    start_cluster, small_cohort, features, tmp_path, is_step_corrupt
):
    cluster = await start_cluster(site_count=3, last_version=1)
    await cluster.wait_for_version(1)
    rescaled = next(feature for feature in features[1:] if feature.std)
    changed = [replace(item, std=1.1 * item.std) if item is rescaled else item for item in features[1:]]
    output = await apply_changes(cluster, features=changed)
    assert "have a removed code" in output and "have a rescaled code" in output
    await cluster.wait_for_version(2)
    settings = (await cluster.admin.get_status()).settings
    step = await cluster.admin.get_blob(get_step_key(await cluster.admin.get_version(2)))
    # A second command that has planned the same migration applies only its settings.
    settings = replace(settings, retained_round_count=7)
    await cluster.admin.apply_model(settings, step, base_specification_version=0)
    status = await cluster.admin.get_status()
    assert (status.settings, status.has_pending_migration) == (settings, False)
    with pytest.raises(RequestError, match="version 2 has just changed the model"):
        await cluster.admin.apply_model(settings, b"", base_specification_version=0)

    # It holds the next round open. A site that is blocked at a breakpoint would time out after 13 s.
    endless = SiteOptions(data_directory=small_cohort / "sites" / "site-003", training_seconds=3600)
    await cluster.add_sites({"endless": endless})
    await apply_changes(cluster, last_version=3, round_seconds=3600)
    await wait_until_awaited_alone(cluster, "endless")
    await apply_changes(cluster, features=features)
    await apply_settings(cluster, retained_round_count=8)
    status = await cluster.admin.get_status()
    assert (status.settings.retained_round_count, status.has_pending_migration) == (8, True)
    assert "cancels the pending change" in await apply_changes(cluster, features=changed)
    assert not (await cluster.admin.get_status()).has_pending_migration
    await apply_changes(cluster, features=features)
    await create_backup(cluster.admin, tmp_path / "backup")
    await assert_valid_history(open_backup(tmp_path / "backup"), migration_versions=[2])
    if is_step_corrupt:
        (path,) = (tmp_path / "backup").rglob("migration/*")
        path.write_bytes(path.read_bytes()[:-1])
        (violation,) = (await audit_federation(open_backup(tmp_path / "backup"))).violations
        assert violation.startswith("blob migration/")

    with reserve_ports() as port:
        await restore_cluster(
            open_backup(tmp_path / "backup"),
            admin_directory=cluster.admin_directory,
            output_directory=tmp_path / "restored",
            addresses=[ReplicaAddress(name="replica", host=HOST, port=port)],
        )
        async with (
            run_in_background(run_replica(tmp_path / "restored" / "replica")),
            AdminClient(cluster.admin_directory, timeout_seconds=120) as admin,
        ):

            async def has_no_pending_migration():
                return not (await admin.get_status()).has_pending_migration

            await wait_until(has_no_pending_migration)
            await assert_valid_history(admin, migration_versions=[2] if is_step_corrupt else [2, 3])
            assert ("was discarded" in " ".join((await admin.get_status()).alerts)) == is_step_corrupt
            await admin.apply_settings(settings)
            assert "was discarded" not in " ".join((await admin.get_status()).alerts)


async def test_a_running_federation_gains_units(start_cluster, small_cohort, features):
    cluster = await start_cluster(last_version=2)
    features = tuple(replace(spec, unit="mg/dL") if spec.mean else spec for spec in features)
    assert "Changed the unit of codes" in await apply_changes(cluster, features=features)
    await cluster.add_sites({path.name: path for path in sorted((small_cohort / "sites").iterdir())[:3]})
    await cluster.wait_for_version(2)
    assert "Changed the unit" not in await apply_changes(cluster, features=features)


async def test_a_migration_before_the_first_round_serves_every_command(start_cluster, small_cohort, features):
    cluster = await start_cluster(last_version=3)
    await apply_changes(cluster, features=features[2:], model=ModelConfiguration(encoder=CUSTOM_ENCODER))
    await cluster.wait_for_version(1)
    for arguments in (["versions"], ["versions", 1]):
        arguments += ["--admin-directory", cluster.admin_directory]
        assert "migration" in (await asyncio.to_thread(invoke_successfully, *arguments)).output
    await cluster.add_sites({path.name: path for path in sorted((small_cohort / "sites").iterdir())[:3]})
    await cluster.wait_for_version(3)
    assert read_state(await cluster.admin.get_manifest(2)).cycle.peak_rate == pytest.approx(1, abs=0.01)
    state = cluster.sites["site-000"].state
    await wait_for_installation(state, 3)
    await cluster.sites["site-000"].stop()
    assert (await perform_dry_run(state.directory))[0].update_size > 0
    results = [result async for result in check_site(state.directory)]
    assert any(CUSTOM_ENCODER in result.detail for result in results)
    assert "failed" not in {result.status for result in results}

    # A restore can leave a site with a model of another specification. It discards one that fails this way.
    record, layout = await cluster.admin.get_version(1), (await cluster.admin.get_definition()).layout
    step = await cluster.admin.get_blob(get_step_key(record))
    with pytest.raises(VerificationError, match="another layout"):
        apply_verified_step(layout, await cluster.admin.fetch_model(3), step, record)


async def test_neither_the_cluster_nor_its_backup_names_a_best_version_that_needs_a_removed_code(
    start_cluster, tmp_path
):
    cluster = await start_cluster(site_count=3, last_version=3)
    await cluster.wait_for_version(3)
    assert await cluster.admin.find_best_versions()
    await apply_changes(cluster, features=(await cluster.admin.get_definition()).features[1:])
    await cluster.wait_for_version(4)
    await create_backup(cluster.admin, tmp_path / "backup")
    assert await cluster.admin.find_best_versions() == {}
    assert await open_backup(tmp_path / "backup").find_best_versions() == {}
