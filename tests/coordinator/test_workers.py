"""A replica's worker processes, its admission control, and updates that only a majority stores."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import socket
import ssl
import sys

import psutil
import pytest

from mtfed.admin.audit import audit_federation
from mtfed.coordinator.api.listeners import has_peer_closed
from mtfed.coordinator.processes.channel import Channel
from mtfed.coordinator.rounds.admission import AdmissionQueue
from mtfed.protocol.cluster import BlobKind
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import ClusterOptions
from mtfed.site.client import connect_site
from mtfed.storage.records import get_update_key
from tests.admin.commands import are_replicas_ready, wait_for_status
from tests.coordinator.clusters import apply_settings, get_replica_blob_path, list_blob_paths
from tests.coordinator.slow_handshakes import HANDSHAKE_SECONDS
from tests.site.federation import wait_until
from tests.support.system import is_alive


def count_elections(cluster):
    return sum(
        replica.log_path.read_text().count("became the leader") for replica in cluster.replicas.values()
    )


@pytest.mark.parametrize("chunk_size", [1, 7, 8, 9, 40_000, 10**6])
def test_frames_do_not_depend_on_how_the_stream_is_divided(chunk_size):
    frames, received = [b"a", b"", bytes(range(256)) * 200, b"bc" * 5], []
    stream = b"".join(len(frame).to_bytes(8) + frame for frame in frames)
    channel = Channel(received.append)
    for start in range(0, len(stream), chunk_size):
        channel.data_received(stream[start : start + chunk_size])
    assert list(map(bytes, received)) == frames


async def test_a_burst_of_handshakes_does_not_change_the_leader(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.slow_handshakes"])
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1, options=options)
    await cluster.wait_for_version(1)
    with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_TRAINED, lambda _: True) as arrival:
        await apply_settings(cluster, last_version=2)
        await cluster.supervise_operation(arrival, "an open round")  # The leader's timeout is then 3 s.
        leader, election_count = cluster.replicas[cluster.get_leader_name()], count_elections(cluster)
        context = ssl.create_default_context(cafile=leader.paths.ca_certificate)
        context.check_hostname = False
        connections = await asyncio.gather(
            *(
                asyncio.open_connection(
                    leader.address.host, leader.address.port, ssl=context, server_hostname="slow"
                )
                for _ in range(round(20 / HANDSHAKE_SECONDS))
            )
        )
        for _, writer in connections:
            writer.transport.abort()
    await cluster.wait_for_version(2)
    assert count_elections(cluster) == election_count


def test_a_client_that_has_given_up_is_recognized_before_its_handshake():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as connection,
    ):
        client.sendall(b"hello")
        assert not has_peer_closed(connection)
        client.close()
        assert has_peer_closed(connection)


async def test_a_round_awaits_the_sites_whose_requests_a_frontend_delays(start_cluster):
    """The main process keeps running, and would take the silent sites for crashed ones."""
    cluster = await start_cluster(site_count=3, last_version=2)
    await cluster.wait_for_version(2)
    replica = cluster.replicas["replica-1"]
    workers = replica.list_processes()[1:]
    frontends = workers[: len(workers) // 2]
    with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_TRAINED, lambda _: True) as arrival:
        await apply_settings(cluster, last_version=3)
        await cluster.supervise_operation(arrival, "a slow site")
        for process in frontends:
            process.suspend()
    await wait_until(lambda: "lacks the CPU time" in replica.log_path.read_text())
    await asyncio.sleep(3)
    for process in frontends:
        process.resume()
    await cluster.wait_for_version(3)
    assert (cluster.last_round, cluster.rounds[3].update_count) == (3, 3)
    async with connect_site(cluster.sites["site-000"].state) as client:
        await client.poll_coordinator(handled_round=0)
        await client.get_federation()
        assert client.timeout_seconds >= 8, "the sites wait longer for a replica that was overloaded"


async def test_a_backlog_of_uploads_delays_neither_short_requests_nor_other_tasks():
    admission, admitted = AdmissionQueue(), []

    async def run_request(is_upload):
        await admission.wait_for_turn(is_upload=is_upload)
        admitted.append(is_upload)

    requests = asyncio.gather(*map(run_request, [True] * 1000 + [False] * 100))
    for _ in range(10):  # A transaction needs about this many iterations of the event loop.
        await asyncio.sleep(0)
    assert 0 < len(admitted) < 200 and admission.get_longest_wait_seconds() > 0
    await requests
    assert sum(admitted[:220]) <= 120 and admission.get_longest_wait_seconds() == 0


async def test_the_polls_of_a_commit_are_answered_before_work_that_the_same_commit_starts():
    admission, commit, order = AdmissionQueue(), asyncio.Event(), []

    async def plan_round():
        await commit.wait()
        await admission.wait_for_deliveries()
        order.append("plan")

    async def answer_poll():
        await commit.wait()
        with admission.track_delivery():
            await admission.wait_for_turn()
            order.append("poll")

    tasks = asyncio.gather(plan_round(), *(answer_poll() for _ in range(100)))
    await asyncio.sleep(0)
    commit.set()
    await tasks
    assert order == ["poll"] * 100 + ["plan"]


async def test_a_poll_that_hangs_does_not_stop_the_rounds():
    admission = AdmissionQueue()
    with admission.track_delivery():
        await asyncio.wait_for(admission.wait_for_deliveries(), 60)


@pytest.mark.parametrize(
    ("index", "signal_number"),
    [(0, signal.SIGKILL), *itertools.product([1, -1], [signal.SIGKILL, signal.SIGSTOP])],
    ids=["main", "frontend", "stopped-frontend", "job", "stopped-job"],
)
async def test_the_loss_of_one_process_ends_the_whole_replica(start_cluster, index, signal_number):
    cluster = await start_cluster()
    replica = cluster.replicas["replica-1"]
    await replica.kill()
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        "-m",
        "mtfed",
        "coordinator",
        "run",
        replica.paths.root,
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        await wait_for_status(cluster.admin_directory, are_replicas_ready)
        members = [psutil.Process(process.pid), *psutil.Process(process.pid).children()]
        os.kill(members[index].pid, signal_number)
        _, output = await process.communicate()
        await wait_until(lambda: not any(map(is_alive, members)))
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
    cause = b"has exited" if signal_number == signal.SIGKILL else b"has not answered"
    assert process.returncode != 0 and (b"a worker process " + cause in output) == (index != 0)


async def test_a_bare_majority_continues_after_the_loss_of_its_workers(start_cluster):
    cluster = await start_cluster(replica_count=3, site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    await cluster.wait_until_ready()
    _, needed, crashed = cluster.replicas.values()
    await crashed.kill()
    main, *children = needed.list_processes()
    workers = [process for process in children if process.cmdline() == main.cmdline()]
    with cluster.breakpoints.arm_breakpoint(Failpoint.SITE_TRAINED, lambda _: True) as arrival:
        await apply_settings(cluster, last_version=3)
        await cluster.supervise_operation(arrival, "an open round")
        workers[-1].suspend()  # It gets a job, and is lost with it.
        for process in workers[:-1]:
            process.kill()
    await cluster.wait_for_version(3)
    await wait_for_status(cluster.admin_directory, lambda status: status.replicas[1].state == "ready")
    assert is_alive(main) and not any(map(is_alive, workers))
    await crashed.start()
    await wait_until(lambda: not is_alive(main))  # A restart gives it new workers.
    assert "a worker process has" in needed.log_path.read_text().splitlines()[-1]


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_a_round_commits_from_partial_sums_after_a_minority_has_lost_its_disks(
    start_cluster, replica_count
):
    cluster = await start_cluster(replica_count=replica_count, site_count=8, last_version=1)
    await cluster.wait_for_version(1)
    replicas = list(cluster.replicas.values())
    with cluster.breakpoints.arm_breakpoint(Failpoint.SEAL_DECIDED, lambda _: True) as arrival:
        await apply_settings(cluster, last_version=2)
        leader = cluster.replicas[(await cluster.supervise_operation(arrival, "the seal")).arrival.name]
        copy_count = sum(
            path.name.startswith("2-") for item in replicas for path in list_blob_paths(item, BlobKind.UPDATE)
        )
        assert 8 * (replica_count // 2 + 1) <= copy_count < 8 * replica_count
        lost = [leader, *(replica for replica in replicas if replica is not leader)][: replica_count // 2]
        for replica in lost:
            await replica.kill()
            shutil.rmtree(replica.paths.data_directory)
    await cluster.wait_for_version(2)
    assert (cluster.last_round, cluster.rounds[2].update_count) == (2, 8)

    for replica in lost:
        await replica.start()
    await cluster.wait_until_ready()
    for receipt in (await cluster.admin.get_manifest(2)).receipts:
        paths = [get_replica_blob_path(replica, get_update_key(receipt)) for replica in replicas]
        assert sum(path.exists() for path in paths) > replica_count // 2
    report = await audit_federation(cluster.admin)  # It adds the updates themselves.
    assert (report.violations, report.recomputed_versions) == ((), (1, 2))


async def test_updates_are_added_once_if_two_peers_return_their_sum_together(start_cluster):
    options = ClusterOptions(replica_modules=["tests.coordinator.duplicate_results"])
    cluster = await start_cluster(replica_count=3, site_count=6, last_version=2, options=options)
    await cluster.wait_for_version(2)
    assert cluster.last_round == 2 and (await audit_federation(cluster.admin)).violations == ()
    assert not any("Traceback" in replica.log_path.read_text() for replica in cluster.replicas.values())
