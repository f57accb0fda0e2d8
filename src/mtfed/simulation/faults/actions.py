"""Faults of processes, disks and networks. Each function injects one, waits for its end, and undoes it."""

import asyncio
import contextlib
import os
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

import psutil

from mtfed.admin.drain import drain_replica
from mtfed.protocol.cluster import BlobKind
from mtfed.protocol.errors import UnavailableError
from mtfed.simulation.cluster import LocalCluster
from mtfed.simulation.faults.injection import Injection, set_switches, wait_unless_finished
from mtfed.simulation.members import Member, Replica, list_api_ports
from mtfed.simulation.processes.disk import drop_unflushed_data

_CORRUPTED_BLOB_COUNT = 4
_CORRUPTED_SIZE = 64


@contextlib.asynccontextmanager
async def _stop_processes(injection: Injection) -> AsyncIterator[None]:
    """Kill the targets, run the block, and restart them after the fault's duration."""
    await asyncio.gather(*(process.kill() for process in injection.processes))
    injection.release_process()
    yield
    await injection.run_for_duration()
    for process in injection.processes:
        await process.start()


async def _pause_process(process: Member) -> None:
    process.pause()
    while process.is_running and psutil.Process(process.pid).status() != psutil.STATUS_STOPPED:
        await asyncio.sleep(0.005)


async def kill_processes(injection: Injection) -> None:
    if injection.fault.duration_rounds and not injection.replicas:
        await _kill_sites_for_rounds(injection)
    else:
        async with _stop_processes(injection):
            pass


async def _kill_sites_for_rounds(injection: Injection) -> None:
    """No round waits for a dead site, so the round after the fault is held until the sites run again."""
    cluster = injection.cluster
    await asyncio.gather(*(site.kill() for site in injection.sites))
    await injection.run_for_duration(skipped_round_count=1)
    while (await cluster.admin.get_status()).seconds_to_next_round == 0:
        await asyncio.sleep(0.02)
    async with cluster.hold_rounds():
        last_round = (await cluster.admin.get_status()).last_round_number
        await injection.wait_until(lambda: cluster.last_round >= last_round)
        await cluster.start_sites([site.name for site in injection.sites])


async def pause_processes(injection: Injection) -> None:
    await asyncio.gather(*map(_pause_process, injection.processes))
    await injection.run_for_duration()
    for process in injection.processes:
        process.resume()


async def drain_replicas(injection: Injection) -> None:
    """Drain and stop the targets. The cluster refuses a drain while another replica is down."""
    injection.release_process()
    for replica in injection.replicas:
        await wait_unless_finished(_drain_replica(injection.cluster, replica), injection.run_end)
    async with _stop_processes(injection):
        pass


async def _drain_replica(cluster: LocalCluster, replica: Replica) -> None:
    while True:
        with contextlib.suppress(UnavailableError):
            return await drain_replica(cluster.admin_directory, replica.name)
        await asyncio.sleep(0.5)


async def cut_power(injection: Injection) -> None:
    async with _stop_processes(injection):
        counts = [
            await asyncio.to_thread(drop_unflushed_data, replica.control, replica.paths.blob_directory)
            for replica in injection.replicas
        ]
        injection.detail = f"{sum(counts)} unflushed files dropped"


async def wipe_disks(injection: Injection) -> None:
    async with _stop_processes(injection):
        for replica in injection.replicas:
            await asyncio.to_thread(shutil.rmtree, replica.paths.data_directory)


async def roll_back_disks(injection: Injection) -> None:
    """Copy the disks now, let a later round finish, then restart the targets from the copies."""
    copies = {replica: Path(replica.control.directory, "old-data") for replica in injection.replicas}
    for replica, copy in copies.items():
        await _pause_process(replica)
        await asyncio.to_thread(_copy_data_directory, replica, copy)
        replica.resume()
    injection.release_process()
    await injection.wait_until(lambda: injection.cluster.last_round > injection.round_number)
    async with _stop_processes(injection):
        for replica, copy in copies.items():
            await asyncio.to_thread(shutil.rmtree, replica.paths.data_directory)
            copy.rename(replica.paths.data_directory)


def _copy_data_directory(replica: Replica, destination: Path) -> None:
    kind_directories = {replica.paths.blob_directory / kind for kind in BlobKind}

    def copy_file(source: str, target: str) -> None:
        # A thread that was inside a system call when the process stopped may still rename a file.
        with contextlib.suppress(FileNotFoundError):
            if Path(source).parent in kind_directories:
                os.link(source, target)  # Blobs are immutable.
            else:
                shutil.copy(source, target)

    shutil.copytree(replica.paths.data_directory, destination, copy_function=copy_file)


async def corrupt_disks(injection: Injection) -> None:
    """Overwrite bytes in the newest blob of each kind, in random others, and in the metadata files."""
    async with _stop_processes(injection):
        file_count = 0
        for replica in injection.replicas:
            blobs = {
                kind: sorted((replica.paths.blob_directory / kind).glob("*"), key=os.path.getmtime)
                for kind in BlobKind
            }
            all_blobs = [path for paths in blobs.values() for path in paths]
            paths = {
                *(paths[-1] for paths in blobs.values() if paths),
                *injection.generator.sample(all_blobs, min(len(all_blobs), _CORRUPTED_BLOB_COUNT)),
                *replica.paths.metadata_directory.rglob("*.wal"),
                *replica.paths.metadata_directory.rglob("db"),
            }
            for path in sorted(paths):
                with path.open("r+b") as file:
                    file.seek(injection.generator.randrange(1 + min(path.stat().st_size, 1 << 14) // 2))
                    file.write(injection.generator.randbytes(_CORRUPTED_SIZE))
            file_count += len(paths)
        injection.detail = f"{file_count} files corrupted"


async def fill_disks(injection: Injection) -> None:
    await injection.apply_switches(is_disk_full=True)


async def slow_disks(injection: Injection) -> None:
    await injection.apply_switches(flush_delay_seconds=injection.fault.delay_seconds)


async def partition_network(injection: Injection) -> None:
    """Cut the targets off from the other replicas. The fault's sites can reach only the targets."""
    cluster, direction = injection.cluster, injection.fault.direction
    inside = {replica.name for replica in injection.replicas}
    outside = set(cluster.replicas) - inside
    outbound = {(source, target) for source in inside for target in outside}
    links = set() if direction == "inbound" else set(outbound)
    if direction != "outbound":
        links |= {(target, source) for source, target in outbound}
    blocked_ports = list_api_ports(cluster.replicas[name] for name in outside)
    with (
        cluster.network.cut_links(frozenset(links)) as partition,
        set_switches(injection.sites, blocked_ports=blocked_ports),
    ):
        injection.release_process()
        await wait_unless_finished(partition.has_delayed_data.wait(), injection.run_end)
        await injection.run_for_duration()


async def disconnect_sites(injection: Injection) -> None:
    await injection.apply_switches(blocked_ports=list_api_ports(injection.cluster.replicas.values()))


async def skew_clocks(injection: Injection) -> None:
    await injection.apply_switches(clock_offset_seconds=injection.fault.offset_seconds)


async def lose_site_state(injection: Injection) -> None:
    """Delete the state directories, keys included, and enroll the sites again."""
    await asyncio.gather(*(site.kill() for site in injection.sites))
    for site in injection.sites:
        await asyncio.to_thread(shutil.rmtree, site.state.directory)
    await injection.run_for_duration()
    await injection.cluster.enroll_sites(injection.target_names)
    for site in injection.sites:
        await site.start()


async def join_sites(injection: Injection) -> None:
    injection.release_process()
    await injection.cluster.enroll_sites(injection.target_names)
    await injection.cluster.start_sites(injection.target_names)
    injection.mark_started()
