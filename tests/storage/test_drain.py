"""A drained replica lets the others restart without it, and no write is lost for that."""

import asyncio
import signal

import pytest

_HALT_SECONDS = 6
"""A cold start that is allowed takes under half of this."""


async def assert_halt(cluster, replicas, expected_text):
    for replica in replicas:
        replica.start()
    await cluster.wait_until(
        lambda: any(expected_text in replica.read_log()[replica.log_offset :] for replica in replicas)
    )
    await asyncio.sleep(_HALT_SECONDS)
    for replica in replicas:
        assert "cold start of" not in replica.read_log()[replica.log_offset :]
        assert len(replica.list_processes()) == 1


@pytest.mark.parametrize("role", ["leader", "follower"])
async def test_the_others_survive_restarts_exits_and_a_power_loss(cluster, role):
    drained = await (cluster.find_leader() if role == "leader" else cluster.find_follower())
    first, second = (replica for replica in cluster.replicas if replica is not drained)
    await cluster.drain_replica(drained)
    await cluster.start(first)
    await cluster.write_keys(first)
    second.list_processes()[-1].kill()
    await cluster.write_keys(second)
    cluster.kill_all()
    await cluster.start(first, second)
    await cluster.write_keys(second)
    await cluster.start(drained)
    await cluster.verify_writes()


@pytest.mark.parametrize("new_cluster", [5], indirect=True)
async def test_three_of_five_restart_without_two_drained_replicas(cluster):
    *others, first, second = cluster.replicas
    await cluster.drain_replica(first)
    await cluster.start(others[0])  # It returns through the barrier, and keeps its marker.
    await cluster.drain_replica(second)
    await cluster.write_keys(others[0])
    cluster.kill_all()
    await cluster.start(*others)
    await cluster.write_keys(others[1])
    await cluster.start()
    await cluster.verify_writes()


async def test_a_replica_does_not_drain_while_another_is_down(cluster):
    first, second, third = cluster.replicas
    third.kill()
    second.process.terminate()
    await cluster.wait_until(lambda: not second.is_running)
    assert f"not drained: these replicas do not run: {third.name}" in second.read_log()
    assert not list(first.paths.metadata_directory.glob("drained-*"))


@pytest.mark.parametrize("fault", ["wipe", "roll back"])
async def test_an_old_or_empty_disk_does_not_vote_while_a_replica_is_drained(cluster, fault):
    intact, faulty, drained = cluster.replicas
    await cluster.drain_replica(drained)
    faulty.kill()
    copy = faulty.copy_disk()
    await cluster.start(faulty)
    await cluster.write_keys(intact)
    cluster.kill_all()
    faulty.wipe_disk() if fault == "wipe" else faulty.restore_disk(copy)
    await assert_halt(cluster, (intact, faulty), f"the drained {drained.name} to start")
    await cluster.start(drained)
    await cluster.verify_writes()


@pytest.mark.parametrize("return_path", ["barrier", "cold start"])
async def test_a_disk_from_the_time_of_an_ended_drain_loses_no_write(cluster, return_path):
    """`faulty` and `returned` acknowledge writes that `behind` lacks. Then `faulty` has its marker again."""
    behind, faulty, returned = cluster.replicas
    await cluster.drain_replica(returned)
    faulty.kill()
    copy = faulty.copy_disk()
    await cluster.start(faulty)
    if return_path == "cold start":
        cluster.kill_all()
    await cluster.start()
    behind.kill()
    await cluster.write_keys(returned)
    cluster.kill_all()
    faulty.restore_disk(copy)
    await assert_halt(cluster, (behind, faulty), f"Missing: {returned.name}")
    await cluster.start(returned)
    await cluster.verify_writes()


async def test_a_drained_replica_returns_only_after_both_others_have_deleted_their_marker(cluster):
    leader = await cluster.find_leader()
    paused, returning = (replica for replica in cluster.replicas if replica is not leader)
    await cluster.drain_replica(returning)
    paused.process.send_signal(signal.SIGSTOP)  # Its etcd keeps running, so a barrier would commit.
    returning.start()
    await cluster.wait_for_log(returning, "confirm that this replica is not drained")
    assert len(returning.list_processes()) == 1
    paused.process.send_signal(signal.SIGCONT)
    await cluster.verify_writes()
    assert not any(any(item.paths.metadata_directory.glob("drained-*")) for item in cluster.replicas)
