"""The end of a training cycle, the validation rounds after it, and `mtfed admin retrain`."""

import os

import pytest
from msgspec.structs import replace

from mtfed import codec
from mtfed.admin.audit import audit_federation
from mtfed.protocol import admin_api
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.learning import CycleReason
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL
from mtfed.site.egress_log import read_records
from mtfed.site.records import InstallRecord
from mtfed.site.versions.store import create_model_key
from mtfed.storage.blobs import get_blob_path, list_blob_keys
from tests.admin.commands import run_command


async def run_until_version(cluster, version):
    settings = (await cluster.admin.get_status()).settings
    await cluster.admin.apply_settings(replace(settings, last_version=version))
    await cluster.wait_for_version(version)
    return await cluster.admin.get_manifest(version)


async def wait_for_model_file(cluster, site, manifest):
    path = get_blob_path(site.state.model_directory, create_model_key(manifest.version, manifest.model_hash))
    await cluster.wait_until(path.exists, f"the model of version {manifest.version}")
    return path


async def test_a_cycle_ends_and_a_request_starts_one_more(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=4, minimum_site_count=4, last_version=1)
    await cluster.wait_for_version(1)
    options = ("--admin-directory", cluster.admin_directory)
    assert "Training: the cycle started on version 0" in await run_command("status", *options)

    converged = await run_until_version(cluster, 2 * SNAPSHOT_INTERVAL)
    status = await cluster.admin.get_status()
    assert (status.cycle.state, status.cycle.reason) == ("converged", CycleReason.START)
    assert "rounds only validate" in await run_command("status", *options)
    trained_tasks = {task for task, head in converged.heads.items() if head.changed_version}
    # The noise decides whether a task with a few positives has evidence.
    assert {status.tasks[task].state for task in trained_tasks} - {"no_evidence"} == {"converged"}
    assert sum(status.tasks[task].state == "converged" for task in trained_tasks) > len(trained_tasks) / 2
    assert all(converged.heads[task].is_converged for task in trained_tasks)
    (last_trained_version,) = {converged.heads[task].changed_version for task in trained_tasks}
    assert (await cluster.admin.get_version(last_trained_version)).model_hash == converged.model_hash
    assert converged.optimizer_state_hash is None and not trained_tasks & set(status.latest.stale_tasks)

    await run_command("admin", "retrain", *options)
    assert (await cluster.admin.get_status()).cycle.has_pending_request
    await run_until_version(cluster, converged.version + 1)
    retrained = await run_until_version(cluster, converged.version + 2)
    assert (await cluster.admin.get_status()).cycle == admin_api.CycleStatus(
        state="training",
        reason=CycleReason.REQUEST,
        base_version=converged.version + 1,
        has_pending_request=False,
        challenger="training",
    )
    assert retrained.model_hash != converged.model_hash
    for task in trained_tasks:
        assert retrained.heads[task].state == (
            "no_evidence" if converged.heads[task].lacks_evidence else "fresh"
        )
    assert (await audit_federation(cluster.admin)).violations == ()


@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="each run's noise decides a rare task's evidence"
)
async def test_every_trained_head_has_evidence_after_the_first_cycle(start_cluster):
    cluster = await start_cluster(site_count=4, minimum_site_count=4, last_version=1)
    converged = await run_until_version(cluster, 2 * SNAPSHOT_INTERVAL)
    tasks = (await cluster.admin.get_status()).tasks
    assert {tasks[task].state for task, head in converged.heads.items() if head.changed_version} == {
        "converged"
    }


async def test_validation_rounds_store_no_model_and_restarts_continue_them(start_cluster):
    cluster = await start_cluster(site_count=4, minimum_site_count=4, last_version=2 * SNAPSHOT_INTERVAL)
    first = await run_until_version(cluster, 2 * SNAPSHOT_INTERVAL)
    assert first.step_hash == codec.UNCHANGED_STEP_HASH
    (replica,), (site, absent_site, *_) = cluster.replicas.values(), cluster.sites.values()
    # An open file keeps its inode, so a rewritten model cannot get the same one.
    with (await wait_for_model_file(cluster, site, first)).open("rb") as model_file:
        await wait_for_model_file(cluster, absent_site, first)
        await absent_site.kill()
        await replica.kill()
        await replica.start()
        site.state.baselines_path.write_bytes(b"corrupt")
        last = await run_until_version(cluster, 4 * SNAPSHOT_INTERVAL + 1)
        path = await wait_for_model_file(cluster, site, last)
        assert os.path.samestat(os.fstat(model_file.fileno()), path.stat())

    assert last.model_hash == first.model_hash and site.state.baselines_path.read_bytes() != b"corrupt"
    keys = list_blob_keys(replica.paths.blob_directory, BlobKind.SNAPSHOT)
    assert [key.digest for key in keys].count(last.model_hash) == 1
    assert codec.hash_model(await cluster.admin.fetch_model(last.version)) == last.model_hash
    audit = await audit_federation(cluster.admin)
    assert audit.violations == () and last.version in audit.recomputed_versions

    await absent_site.start()
    await wait_for_model_file(cluster, absent_site, last)
    records = read_records(absent_site.state.directory)
    assert [record.version for record in records if isinstance(record, InstallRecord)][-2:] == [
        first.version,
        last.version,
    ]
