"""Failures of etcd that are not corruption never discard a member's data."""

import asyncio

import pytest

from mtfed.storage.etcd.binary import read_version, require_etcd
from mtfed.storage.etcd.maintenance import fetch_cluster_version
from mtfed.storage.etcd.output import EtcdOutput
from tests.storage.cluster import run_stopped_member
from tests.storage.corruption import find_log


def install_failing_etcd(directory, monkeypatch, *, version, line=""):
    path = directory / "etcd"
    path.write_text(
        f"#!/bin/sh\n[ \"$1\" = --version ] && exec echo 'etcd Version: {version}'\necho '{line}'\nexit 1\n"
    )
    path.chmod(0o755)
    monkeypatch.setenv("MTFED_ETCD", str(path))


FATAL_LINES = {
    "3.5.30": (
        '{"level":"fatal","msg":"invalid downgrade; server version is lower than determined cluster version",'
        '"current-server-version":"3.5.30","determined-cluster-version":"3.7"}'
    ),
    "3.6.13": r'{"level":"fatal","msg":"discovery failed","error":"version \"3.7.0\" is not supported"}',
}


@pytest.mark.parametrize("version", FATAL_LINES)
async def test_data_of_a_newer_etcd_stops_the_replicas_and_names_both_versions(
    cluster, tmp_path, monkeypatch, version
):
    members = await cluster.list_members(cluster.replicas[0])
    cluster.kill_all()
    with monkeypatch.context() as patch:
        install_failing_etcd(tmp_path, patch, version=version, line=FATAL_LINES[version])
        for replica in cluster.replicas:
            replica.start()
    await cluster.wait_until(lambda: not all(replica.is_running for replica in cluster.replicas))
    cluster.kill_all()
    logs = "".join(replica.read_log() for replica in cluster.replicas)
    assert f"is etcd {version}, but the cluster's data needs etcd 3.7." in logs
    assert "coordinator recover" not in logs

    await cluster.start()
    await cluster.verify_writes()
    assert await cluster.list_members(cluster.replicas[0]) == members


async def test_an_incompatible_etcd_removes_no_voter(cluster, tmp_path, monkeypatch):
    replica, survivor, _ = cluster.replicas
    members = await cluster.list_members(survivor)
    while await fetch_cluster_version(survivor.gateway) in ("not_decided", "3.0.0"):
        await asyncio.sleep(0.1)
    replica.wipe_disk()
    version = "3.7.1" if read_version(require_etcd()) < (3, 6) else "3.5.30"
    install_failing_etcd(tmp_path, monkeypatch, version=version)
    replica.start()
    await cluster.wait_for_log(replica, f"is etcd {version}, but the cluster's data needs etcd 3.")
    assert await cluster.list_members(survivor) == members


@pytest.mark.parametrize("line", ['{"level":"fatal","msg":"a new failure"}', "panic: a new failure"])
async def test_an_unknown_fatal_line_keeps_the_data(cluster, tmp_path, monkeypatch, line):
    replica = cluster.replicas[0]
    member_id = await replica.fetch_member_id()
    version = ".".join(map(str, read_version(require_etcd())))
    with monkeypatch.context() as patch:
        install_failing_etcd(tmp_path, patch, version=version, line=line)
        replica.start()
    await cluster.wait_until(lambda: replica.read_log().count("the disk is ") >= 3)
    assert "a new failure" in replica.read_log()
    await cluster.start(replica)
    assert await replica.fetch_member_id() == member_id


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_a_segment_that_etcd_cannot_open_is_not_corrupt(cluster):
    (replica,) = cluster.replicas
    replica.kill()
    segment = find_log(replica.disk.etcd_directory)
    segment.unlink()
    segment.symlink_to(segment)  # Unlike a file's mode, this also stops root.
    async with run_stopped_member(replica) as process:
        await process.exited
    assert ".wal: too many levels of symbolic links" in process.output.describe_exit()
    assert not process.output.has_unusable_data


@pytest.mark.parametrize(
    ("message", "error", "is_corrupt"),
    [
        ("failed to purge wal file", "open /my data/member/wal: stale file handle", False),
        ("failed to purge snap file", "open /my data/member/snap: operation not permitted", False),
        ("failed to recover v3 backend from snapshot", "(open /data/member/snap: stale file handle)", False),
        ("discovery failed", "mkdir /mnt/wal: stale file handle", False),
        ("discovery failed", "read /my data/member/wal/0-0.wal: input/output error", True),
        ("failed to open WAL", "wal: file not found", True),
        ("failed to open WAL", "[openAtIndex] selectWALFiles failed: wal: file not found", True),
    ],
)
def test_the_cause_of_a_path_error_decides_whether_the_data_is_corrupt(message, error, is_corrupt):
    output = EtcdOutput()
    output.add_line(f'{{"level":"fatal","msg":"{message}","error":"{error}"}}')
    assert output.has_unusable_data == is_corrupt
