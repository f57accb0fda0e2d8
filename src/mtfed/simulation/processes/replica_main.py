"""The entry point of a simulated replica: the deployed coordinator, with the simulator's hooks."""

from pathlib import Path

import psutil

from mtfed.coordinator.replica import compile_kernels, serve_replica
from mtfed.protocol.base import decode
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.runtime.logs import configure_logging
from mtfed.simulation.processes.arguments import ReplicaArguments
from mtfed.simulation.processes.control import emulate_clock, record_steps
from mtfed.simulation.processes.disk import emulate_disk


def prepare_fork() -> None:
    compile_kernels()


def run_process(argument: bytes) -> None:
    arguments = decode(argument, ReplicaArguments)
    if arguments.cpus:
        psutil.Process().cpu_affinity(list(arguments.cpus))
    configure_logging()
    record_steps(arguments.control)
    emulate_clock(arguments.control)
    if arguments.emulates_disk:
        emulate_disk(arguments.control, ReplicaPaths(Path(arguments.directory)).blob_directory)
    serve_replica(Path(arguments.directory))
