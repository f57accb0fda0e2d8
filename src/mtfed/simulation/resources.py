"""Sampling the CPU time, memory, open files and disk use of the simulated processes."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

import psutil

from mtfed.protocol.base import Struct
from mtfed.protocol.cluster import BlobKind
from mtfed.simulation.members import Replica, Site


class ReplicaSample(Struct, frozen=True, kw_only=True):
    cpu_seconds: float
    resident_bytes: int
    open_file_count: int
    etcd_cpu_seconds: float
    """Of the etcd process that runs now."""
    etcd_resident_bytes: int
    disk_bytes: dict[str, int]
    """By blob kind, "temporary" and "metadata"."""


class ResourceSample(Struct, frozen=True, kw_only=True):
    version: int
    replicas: dict[str, ReplicaSample]
    """Those that run."""


class SiteSample(Struct, frozen=True, kw_only=True):
    cpu_seconds: float
    memory_bytes: int
    """The proportional set size on Linux, and the unique set size elsewhere."""


def sample_replicas(replicas: Mapping[str, Replica], *, version: int) -> ResourceSample:
    samples = {name: _sample_replica(replica) for name, replica in replicas.items()}
    return ResourceSample(version=version, replicas={name: item for name, item in samples.items() if item})


def _sample_replica(replica: Replica) -> ReplicaSample | None:
    with contextlib.suppress(psutil.Error):
        if processes := replica.list_processes():
            children = [process for process in processes if process.name() == "etcd"]
            process, *workers = (process for process in processes if process not in children)
            directories = {
                str(kind): replica.paths.blob_directory / kind for kind in (*BlobKind, "temporary")
            }
            directories["metadata"] = replica.paths.metadata_directory
            return ReplicaSample(
                cpu_seconds=replica.exited_cpu_seconds + sum(map(_get_cpu_seconds, (process, *workers))),
                resident_bytes=process.memory_info().rss
                + sum(item.memory_full_info().uss for item in workers),
                open_file_count=sum(item.num_fds() for item in (process, *workers)),
                etcd_cpu_seconds=sum(map(_get_cpu_seconds, children)),
                etcd_resident_bytes=sum(child.memory_info().rss for child in children),
                disk_bytes={name: _measure_directory(path) for name, path in directories.items()},
            )
    return None


def sample_site(site: Site) -> SiteSample | None:
    with contextlib.suppress(psutil.Error):
        if site.is_running:
            process = psutil.Process(site.pid)
            memory = process.memory_full_info()
            return SiteSample(
                cpu_seconds=site.exited_cpu_seconds + _get_cpu_seconds(process),
                memory_bytes=getattr(memory, "pss", memory.uss),
            )
    return None


def _get_cpu_seconds(process: psutil.Process) -> float:
    times = process.cpu_times()
    return round(times.user + times.system, 2)


def _measure_directory(directory: Path) -> int:
    size = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size += Path(parent, name).stat().st_size
    return size
