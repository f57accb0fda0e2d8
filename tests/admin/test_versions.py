"""`mtfed versions`, tags and task alerts, as an administrator uses them."""

import asyncio
import math
from unittest.mock import AsyncMock

import polars as pl
import pytest
from msgspec.structs import replace

import mtfed
from mtfed.admin import listings
from mtfed.admin.backup import open_backup
from mtfed.cli.output import format_time
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import MetadataDump
from mtfed.protocol.errors import ConfigurationError, RequestError
from mtfed.protocol.listings import MAXIMUM_TAG_COUNT, Tags
from mtfed.protocol.trust import TrustChain
from mtfed.simulation.cluster import run_cluster
from mtfed.storage import records, seed
from tests.admin.commands import read_json, run_command, wait_for_status
from tests.admin.federation import BACKUP_VERSION, TASKS, get_site_directories, write_federation
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until, write_dataset

TAG = "[bold]临床 use"


async def test_a_tag_survives_a_crash_and_selects_the_export(tmp_path, sites_directory, monkeypatch):
    async with run_cluster(write_federation(tmp_path, last_version=3), tmp_path / "run") as cluster:
        monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
        await cluster.add_sites(get_site_directories(sites_directory))
        await cluster.wait_for_version(3)
        await run_command("admin", "tag", TAG, 1)
        await run_command("admin", "tag", TAG, 1)
        with pytest.raises(RequestError, match="already names version 1; add --move"):
            await run_command("admin", "tag", TAG, 2)
        await run_command("admin", "tag", TAG, 2, "--move")
        with pytest.raises(ConfigurationError, match="version 0 has no trained head"):
            await run_command("admin", "tag", TAG, 0, "--move")
        await cluster.replicas["replica-1"].kill()

        listing = await read_json("versions")
        assert [item["tags"] for item in listing] == [[], [], [TAG], []]
        assert f"Tag {TAG}: version 2" in await run_command("versions", "--limit", 1)
        assert "Wrote version 2" in await run_command(
            "export", "--tag", TAG, "--snapshot", tmp_path / "first"
        )
        assert (
            await asyncio.to_thread(
                mtfed.export_version, cluster.admin_directory, tmp_path / "model", tag=TAG
            )
            == 2
        )

        source = ("--backup", tmp_path / "backup")
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
        assert await read_json("versions", *source) == listing
        assert await read_json("versions", "--site", "beta", *source) == await read_json(
            "versions", "--site", "beta"
        )
        await run_command("export", "--tag", TAG, "--snapshot", tmp_path / "second", *source)
        assert (tmp_path / "first").read_bytes() == (tmp_path / "second").read_bytes()

        await run_command("admin", "untag", TAG)
        with pytest.raises(ConfigurationError, match="the tags are: none"):
            await run_command("export", "--tag", TAG, "--snapshot", tmp_path / "third")


async def test_a_listing_of_many_sites_asks_for_few_manifests_at_a_time(backup):
    """A replica needs 17 ms for a manifest of 2,500 sites with 256 tasks, and a request times out in 10 s."""
    archive, versions = open_backup(backup.directory), range(BACKUP_VERSION + 1)
    site_id = (await archive.list_site_ids())[0]

    async def read_listings():
        return (
            await listings.list_versions(archive, versions, best_versions={}),
            await listings.list_site_contributions(archive, site_id),
        )

    expected = await read_listings()
    results = [replace(result, update_count=8000) for result in await archive.get_rounds(0)]
    spies = [AsyncMock(wraps=archive.list_validation), AsyncMock(wraps=archive.list_contributions)]
    archive.list_validation, archive.list_contributions = spies
    archive.get_rounds = AsyncMock(return_value=results)
    archive.list_site_ids = AsyncMock(return_value=[site_id] * 8000)
    assert await read_listings() == expected
    assert [max(call.args[-1] for call in spy.await_args_list) for spy in spies] == [4, 4]


async def test_invalid_tags_are_refused(tmp_path):
    async with run_cluster(write_federation(tmp_path), tmp_path / "run", replica_count=1) as cluster:
        with pytest.raises(RequestError, match="there is no version 1; the latest is 0"):
            await cluster.admin.set_tag("clinical", 1)
        with pytest.raises(ConfigurationError, match="invalid tag"):
            await cluster.admin.set_tag("a/b", 0)
        with pytest.raises(ConfigurationError, match="there is no tag clinical"):
            await cluster.admin.delete_tag("clinical")
        expected = dict.fromkeys(map(str, range(MAXIMUM_TAG_COUNT)), 0)
        await asyncio.gather(*(cluster.admin.set_tag(tag, 0) for tag in expected))
        with pytest.raises(RequestError, match=f"at most {MAXIMUM_TAG_COUNT} tags"):
            await cluster.admin.set_tag("clinical", 0)
        assert await cluster.admin.get_tags() == expected


def test_a_restore_keeps_exactly_the_tags_whose_version_survives(backup):
    tags = Tags(versions={"kept": BACKUP_VERSION, "lost": BACKUP_VERSION + 1})
    dump = MetadataDump(entries=open_backup(backup.directory).dump.entries | {records.TAGS_KEY: encode(tags)})
    restored, _ = seed.create_restored_dump(dump, epoch=2, trust_chain=TrustChain())
    assert restored.entries[records.TAGS_KEY] == encode(Tags(versions={"kept": BACKUP_VERSION}))


async def test_metrics_are_listed_under_the_version_that_they_measure(backup):
    source = ("--backup", backup.directory)
    *scored, latest = await read_json("versions", *source)
    # The untrained head of version 0 predicts 0.5 for every row.
    assert scored[0]["validation"]["mortality"]["log_loss"] == pytest.approx(math.log(2), abs=0.06)
    assert "untrained" in await run_command("versions", 0, *source)
    manifest = await read_json("versions", 6, *source)
    assert scored[5]["validation"]["mortality"] == manifest["heads"]["mortality"]["parent_validation"]
    assert latest["validation"] == {}

    (best,) = (item for item in scored if "mortality" in item["best_tasks"])
    assert best == scored[-1]
    best_score = best["validation"]["mortality"]["auroc"]
    assert not any("sepsis" in item["best_tasks"] for item in scored)  # Its head is untrained.
    assert scored[0]["committed_at"] is None and scored[1]["committed_at"] < latest["committed_at"]
    for selection in ([], [latest["version"]]):
        assert format_time(latest["committed_at"]) in await run_command("versions", *selection, *source)
    assert f"{best_score:.3f}*" in await run_command("versions", *source)
    for selection in ([best["version"]], ["--task", "mortality"]):
        assert f"AUROC {best_score:.3f} ±" in await run_command("versions", *selection, *source)
    with pytest.raises(ConfigurationError, match="the tasks are mortality, sepsis"):
        await run_command("versions", "--task", "death", *source)


def list_task_alerts(status):
    return [alert for alert in status.alerts if alert.startswith("task ")]


async def test_only_the_miscalibrated_task_raises_an_alert_and_a_restart_keeps_it(tmp_path):
    """Half of the training subjects have sepsis, and none of the validation subjects."""
    data_directory, is_validation = tmp_path / "data", pl.col("subject_id") >= 400
    write_dataset(data_directory, subject_count=800)
    labels_path = data_directory / "labels" / "sepsis" / "0.parquet"
    labels = pl.read_parquet(labels_path)
    labels.with_columns(pl.col("boolean_value") & ~is_validation).write_parquet(labels_path)
    splits = labels.select("subject_id", split=is_validation.replace_strict({True: "tuning", False: "train"}))
    splits.write_parquet(data_directory / "metadata" / "subject_splits.parquet", mkdir=True)
    tasks = {task: settings | {"quorum": 1} for task, settings in TASKS.items()}
    path = write_federation(tmp_path, last_version=32, minimum_site_count=1, tasks=tasks)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites({"alpha": data_directory})
        (alert,) = list_task_alerts(await wait_for_status(cluster.admin_directory, list_task_alerts))
        assert alert.startswith("task sepsis is miscalibrated")
        await cluster.replicas["replica-1"].kill()
        await cluster.replicas["replica-1"].start()
        await wait_for_status(cluster.admin_directory, lambda status: alert in status.alerts)
        assert alert in await run_command("status", "--admin-directory", cluster.admin_directory)

        await cluster.sites["alpha"].kill()
        await apply_settings(cluster, last_version=10**9)
        log_path = cluster.replicas["replica-1"].log_path
        await wait_until(lambda: "training is stalled" in log_path.read_text())
    site_alerts = [line for line in log_path.read_text().splitlines() if '"alert":"sites"' in line]
    assert sum("training is stalled" in line for line in site_alerts) == 1
    assert not any(alert in line for line in site_alerts)  # The task's alert is not counted again.
