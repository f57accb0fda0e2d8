"""A replica returns while the others have a quorum."""

import asyncio
import shutil
import signal

import pytest
from msgspec.structs import replace

from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.storage.etcd.membership import Membership
from tests.storage.cluster import retry_until_available
from tests.storage.corruption import DETECTABLE_CORRUPTIONS, alter_database_values, get_database, truncate_log
from tests.storage.replica_process import STEPS
from tests.storage.stress import run_stress_test
from tests.support.system import is_alive

five_replicas = pytest.mark.parametrize("new_cluster", [5], indirect=True)


async def test_current_disk_restarts_without_a_membership_change(cluster):
    for index, replica in enumerate(cluster.replicas):
        member_id = await replica.fetch_member_id()
        replica.kill()
        await cluster.write_keys(cluster.replicas[index - 1])
        await cluster.start()
        assert await replica.fetch_member_id() == member_id
    await cluster.verify_writes()


async def test_etcd_dies_with_its_supervisor(cluster):
    replica = cluster.replicas[0]
    processes = replica.list_processes()
    assert "etcd" in [process.name() for process in processes]
    replica.process.kill()
    await cluster.wait_until(lambda: not any(map(is_alive, processes)))


async def test_killed_etcd_is_restarted(cluster):
    replica = cluster.replicas[0]
    replica.list_processes()[-1].kill()
    await cluster.wait_for_log(replica, "the disk is current")
    await cluster.verify_writes()


@pytest.mark.parametrize("is_restarted_after_copy", [False, True])
async def test_rolled_back_disk_rejoins_as_a_new_member(cluster, is_restarted_after_copy):
    """A leader that is elected meanwhile does not know what was acknowledged, so that trial is repeated."""
    is_detectable = False
    while not is_detectable:
        replica = await cluster.find_follower()
        member_id = await replica.fetch_member_id()
        replica.send_signal(signal.SIGSTOP)
        copy = replica.copy_disk()
        replica.send_signal(signal.SIGCONT)
        if is_restarted_after_copy:
            await cluster.start(replica)
        await cluster.write_keys(replica, 20)
        replica.kill()
        term = replica.disk.read_log().last_term
        replica.restore_disk(copy)
        await cluster.start()
        await cluster.verify_writes()
        is_detectable = is_restarted_after_copy or replica.disk.read_log().last_term == term
    assert await replica.fetch_member_id() != member_id


async def test_a_leader_whose_log_is_truncated_loses_no_write(cluster):
    # The next leader has seen no acknowledgement from it, so it may restart in place, as a slow follower.
    leader = await cluster.find_leader()
    await cluster.write_keys(leader, 70)
    leader.kill()
    truncate_log(leader.disk.etcd_directory)
    await cluster.start()
    await cluster.verify_writes()


async def test_a_log_that_ends_before_the_database_is_replaced_after_an_election(cluster):
    leader = await cluster.find_leader()
    member_id = await leader.fetch_member_id()
    await cluster.write_keys(leader, 70)
    last_key = next(reversed(cluster.acknowledged_revisions)).encode()
    await cluster.wait_until(lambda: last_key in get_database(leader.disk.etcd_directory).read_bytes())
    leader.kill()
    truncate_log(leader.disk.etcd_directory)
    await cluster.start()
    await cluster.verify_writes()
    assert await leader.fetch_member_id() != member_id


async def test_corrupt_data_is_replaced(cluster):
    replica = await cluster.find_follower()
    # Without a snapshot, etcd would rebuild a lost database from its log.
    await asyncio.gather(*(cluster.write_keys(replica, 70) for _ in range(30)))
    await cluster.wait_until(lambda: any(replica.disk.etcd_directory.glob("member/snap/*.snap")))
    for corrupt_data in DETECTABLE_CORRUPTIONS:
        await cluster.write_keys(replica)
        member_id = await replica.fetch_member_id()
        replica.kill()
        corrupt_data(replica.disk.etcd_directory)
        await cluster.start()
        await cluster.verify_writes()
        assert await replica.fetch_member_id() != member_id, corrupt_data.__name__


async def test_silently_altered_database_is_replaced(cluster):
    replica = cluster.replicas[0]
    database = replica.disk.etcd_directory / "member" / "snap" / "db"
    await cluster.wait_until(lambda: b"data/" in database.read_bytes())
    await cluster.start(replica)  # Once restarted, etcd does not replay those writes again.
    replica.kill()
    alter_database_values(replica.disk.etcd_directory)
    await cluster.start()
    await cluster.wait_for_log(replica, "rejoining as a learner")
    await cluster.verify_writes()


async def test_full_disk_recovers_once_space_returns(cluster):
    replica = cluster.replicas[0]
    replica.wipe_disk()
    replica.start("--file-size-limit", 1 << 20)
    await cluster.wait_for_log(replica, "file too large")
    await cluster.write_keys(cluster.replicas[1])
    assert not replica.is_ready
    replica.process.send_signal(signal.SIGUSR1)
    await cluster.verify_writes()


async def test_crash_at_every_step_of_the_rejoin(cluster):
    replica = cluster.replicas[0]
    for step in STEPS:
        replica.wipe_disk()
        replica.start("--step", step)
        await cluster.wait_until(lambda: not replica.is_running)
        assert replica.has_fault_fired
        await cluster.write_keys(cluster.replicas[1])
        await cluster.start()
        await cluster.verify_writes()


@five_replicas
async def test_two_empty_disks_rejoin_together(cluster):
    for replica in cluster.replicas[:2]:
        replica.wipe_disk()
    await cluster.start()
    await cluster.verify_writes()


@five_replicas
@pytest.mark.parametrize("step", ["remove", "promote"])
async def test_paused_rejoiner_blocks_no_other_and_its_delayed_request_is_harmless(cluster, step):
    paused, other, survivor = cluster.replicas[:3]
    paused.wipe_disk()
    paused.start("--step", step, "--signal", int(signal.SIGSTOP))
    await cluster.wait_until(lambda: paused.has_fault_fired)
    other.wipe_disk()
    await cluster.start(other)
    await cluster.write_keys(other)
    assert [member.is_learner for member in await cluster.list_members(survivor)] == [False] * 5
    paused.send_signal(signal.SIGCONT)
    await cluster.verify_writes()


async def test_a_majority_resumes_after_a_partition_without_the_third_replica(cluster):
    first, second, third = cluster.replicas
    with cluster.isolate_replica(third):
        with cluster.isolate_replica(second), pytest.raises(UnavailableError):
            await first.store.commit_transaction(conditions={}, puts={"uncommitted": b""})
        await cluster.write_keys(first)
    await cluster.verify_writes()


async def test_partitioned_replica_with_an_empty_disk_waits(cluster):
    replica = cluster.replicas[0]
    replica.wipe_disk()
    with cluster.isolate_replica(replica):
        replica.start()
        await cluster.wait_for_log(replica, f"{cluster.replicas[1].name} (https:")
        await cluster.write_keys(cluster.replicas[1])
        assert len(replica.list_processes()) == 1
    await cluster.verify_writes()


@pytest.mark.parametrize("is_leader", [False, True])
async def test_old_generation_never_evicts_its_replacement(cluster, is_leader):
    old_replica = await (cluster.find_leader() if is_leader else cluster.find_follower())
    new_replica = await cluster.replace_replica(old_replica)
    await cluster.start()
    member_id = await new_replica.fetch_member_id()
    await cluster.wait_until(lambda: not old_replica.is_running)
    assert "has been replaced by generation 2" in old_replica.read_log()

    old_replica.wipe_disk()
    old_replica.start()
    await cluster.wait_until(lambda: not old_replica.is_running)

    # A supervisor that has not heard of the new address is refused by the registration in etcd.
    membership = Membership(new_replica.gateway, old_replica.address, 3)
    with pytest.raises(ConfigurationError, match="replaced by generation 2"):
        await retry_until_available(membership.register_member)
    await cluster.verify_writes()
    assert await new_replica.fetch_member_id() == member_id


@pytest.mark.parametrize("new_cluster", [1], indirect=True)
async def test_a_member_is_not_removed_while_it_leads(cluster):
    """A former generation can win an election after its replacement has passed the barrier."""
    (leader,) = cluster.replicas
    membership = Membership(leader.gateway, cluster.reserve_address(leader.name, 2), 1)
    await retry_until_available(membership.register_member)
    with pytest.raises(UnavailableError, match="is still the leader"):
        await membership.replace_member(is_reachable=None)


async def test_a_replacement_that_never_starts_evicts_no_replica(cluster):
    _, healthy, lost = cluster.replicas
    member_id = await healthy.fetch_member_id()
    await cluster.replace_replica(healthy)
    lost.kill()
    replacement = await cluster.replace_replica(lost)  # Its configuration names the unused replacement.
    cluster.replicas[1] = healthy
    replacement.start()
    await cluster.wait_until(lambda: replacement.is_ready or not healthy.is_running)
    assert healthy.is_running
    await cluster.verify_writes()
    assert await healthy.fetch_member_id() == member_id


@pytest.mark.parametrize("is_empty", [False, True])
async def test_a_disk_that_is_exchanged_under_a_running_replica_catches_up(cluster, is_empty):
    replica = await cluster.find_follower()
    replica.kill()
    other_disk = replica.copy_disk()
    if is_empty:
        shutil.rmtree(other_disk / "metadata")
    await cluster.start()
    await cluster.write_keys(replica, 20)
    replica.send_signal(signal.SIGSTOP)
    replica.paths.data_directory.rename(replica.paths.root / "copy-detached")
    other_disk.rename(replica.paths.data_directory)
    replica.send_signal(signal.SIGCONT)
    await cluster.wait_for_log(replica, "rejoining as a learner")
    await cluster.verify_writes()


async def test_replica_of_another_epoch_is_not_joined(cluster):
    replica = cluster.replicas[0]
    replica.wipe_disk()
    members = await cluster.list_members(cluster.replicas[1])
    replica.paths.configuration.write_bytes(format_toml(replace(replica.configuration, epoch=2)))
    replica.start()
    await cluster.wait_for_log(replica, "belongs to federation test, epoch 1")
    assert await cluster.list_members(cluster.replicas[1]) == members


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_random_faults_lose_no_write(tmp_path, replica_count):
    counts, write_count = await run_stress_test(tmp_path, replica_count=replica_count, fault_count=12, seed=1)
    assert counts.total() == 12
    assert write_count > 0
