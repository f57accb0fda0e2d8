"""One site's wrong export, on real processes with masks."""

import asyncio
import shutil

import polars as pl

from mtfed.coordinator.rounds.liveness import SILENCE_TIMEOUT_SECONDS
from mtfed.protocol.site_api import ExclusionReason
from tests.coordinator.clusters import train_until
from tests.support.commands import invoke_successfully

TASK = "mortality"


def invert_labels(directory):
    for path in (directory / "labels" / TASK).rglob("*.parquet"):
        pl.read_parquet(path).with_columns(~pl.col("boolean_value")).write_parquet(path)


async def test_a_site_withholds_inverted_labels_says_why_and_resumes_once_they_are_corrected(
    start_cluster, small_cohort, tmp_path
):
    paths = [
        path for path in sorted((small_cohort / "sites").iterdir()) if (path / "labels" / TASK).exists()
    ][:6]
    faulty_id = paths[0].name
    directory = shutil.copytree(paths[0], tmp_path / "faulty")
    cluster = await start_cluster(last_version=2, minimum_site_count=len(paths))
    await cluster.add_sites({path.name: path for path in paths} | {faulty_id: directory})
    await cluster.wait_for_version(2)
    site, before = cluster.sites[faulty_id], await cluster.admin.get_manifest(2)
    assert before.answers and faulty_id in before.heads[TASK].site_weights

    invert_labels(directory)
    await train_until(cluster, 4)
    await site.kill()
    await site.start()
    # Until the killed process expires, the new one counts as a copy, whose registrations are ignored.
    await asyncio.sleep(SILENCE_TIMEOUT_SECONDS)
    await train_until(cluster, 6)
    for version in range(3, 7):
        head = (await cluster.admin.get_manifest(version)).heads[TASK]
        assert faulty_id not in head.site_weights and head.quorum == before.heads[TASK].quorum
    status = await cluster.admin.get_status()
    reasons = {item.site_id: item.excluded_tasks for item in status.sites if item.excluded_tasks}
    assert reasons == {faulty_id: {TASK: ExclusionReason.CONTRADICTING_LABELS}}
    assert any(f"withhold task {TASK}" in alert and f": {faulty_id}. " in alert for alert in status.alerts)
    result = await asyncio.to_thread(
        invoke_successfully, "site", "status", "--state-directory", site.state.directory
    )
    assert f"Check whether labels/{TASK}/ is inverted" in " ".join(result.stdout.split())

    invert_labels(directory)
    await train_until(cluster, 9)
    assert faulty_id in (await cluster.admin.get_manifest(9)).heads[TASK].site_weights
    assert not any("withhold" in alert for alert in (await cluster.admin.get_status()).alerts)
