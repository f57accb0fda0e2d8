"""A replica that rejoins learns which others are drained."""

import asyncio

import pytest

from mtfed.storage.etcd.decisions import ReplicaReport, Role, create_drained_attempt, is_drain_ended
from tests.storage.test_drain import assert_halt

_COLD_START_TIMEOUT_SECONDS = 20
_REJOIN_TIMEOUT_SECONDS = 60


@pytest.mark.parametrize("new_cluster", [5], indirect=True)
async def test_four_of_five_restart_after_one_of_two_drained_replicas_has_returned(cluster):
    *others, returned, drained = cluster.replicas
    await cluster.drain_replica(returned)
    await cluster.drain_replica(drained)
    await cluster.start(returned)
    cluster.kill_all()
    async with asyncio.timeout(_COLD_START_TIMEOUT_SECONDS):
        await cluster.start(*others, returned)
    await cluster.write_keys(returned)
    assert not drained.is_running


@pytest.mark.parametrize("new_cluster", [5], indirect=True)
async def test_a_replica_that_has_missed_a_drain_returns_during_a_power_loss(cluster):
    *others, returned, drained = cluster.replicas
    await cluster.drain_replica(returned)
    await cluster.drain_replica(drained)
    await cluster.write_keys(others[0])
    cluster.kill_all()
    returned.start()
    await cluster.wait_for_log(returned, "Missing:")
    async with asyncio.timeout(_REJOIN_TIMEOUT_SECONDS):
        await cluster.start(*others)
    await cluster.wait_until(lambda: returned.is_ready)
    await cluster.start(drained)
    await cluster.verify_writes()


@pytest.mark.parametrize("new_cluster", [5], indirect=True)
async def test_an_empty_disk_adopts_a_drain_until_it_ends(cluster):
    """After the drain's end, two disks return with its marker, and without writes that two others lack."""
    *others, wiped, drained = cluster.replicas
    await cluster.drain_replica(drained)
    wiped.wipe_disk()
    await cluster.start(wiped)
    cluster.kill_all()
    copies = {replica: replica.copy_disk() for replica in (others[0], wiped)}
    async with asyncio.timeout(_REJOIN_TIMEOUT_SECONDS):
        await cluster.start(*others, wiped)
    await cluster.start(drained)
    for replica in others[1:]:
        replica.kill()
    await cluster.write_keys(drained)
    cluster.kill_all()
    for replica, copy in copies.items():
        replica.restore_disk(copy)
    await assert_halt(cluster, [*others, wiped], f"Missing: {drained.name}")
    await cluster.start(drained)
    await cluster.verify_writes()


def test_a_peer_that_has_restarted_between_two_answers_does_not_confirm_the_end_of_a_drain():
    def create_reports(*attempt_ids):
        return [
            ReplicaReport(attempt=create_drained_attempt(item[0], item), role=Role.VOTER)
            for item in attempt_ids
        ]

    earlier_reports = create_reports("a1", "b1", "c1")
    assert is_drain_ended("e", earlier_reports, earlier_reports, 5)
    assert not is_drain_ended("e", [], earlier_reports, 5)
    assert not is_drain_ended("e", earlier_reports, create_reports("a2", "b1", "c1", "d1"), 5)
