"""A replica that consists only of its etcd supervisor: `python -m tests.storage.replica_process DIRECTORY`.

The file `ready` exists while the supervisor has yielded. The process exits when its input closes, and
drains on SIGTERM.
"""

import argparse
import asyncio
import contextlib
import inspect
import logging
import os
import resource
import signal
import sys
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths, Service
from mtfed.storage.etcd import wal
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.member import RunningMember
from mtfed.storage.etcd.membership import Membership
from mtfed.storage.etcd.process import EtcdLauncher
from mtfed.storage.supervisor import EtcdSupervisor
from mtfed.storage.tls import create_client_context, create_server_context

# Each step is the entry into a method, with its first argument if that matters. In rejoin order:
STEPS = {
    "barrier": (Membership, "register_member", None),
    "wipe": (MemberDisk, "delete_etcd_data", None),
    "record": (Membership, "replace_member", None),
    "remove": (Gateway, "call_endpoint", "/v3/cluster/member/remove"),
    "add": (Gateway, "call_endpoint", "/v3/cluster/member/add"),
    "launch": (EtcdLauncher, "start", None),
    "launched": (RunningMember, "wait_for_status", None),
    "promote": (Gateway, "call_endpoint", "/v3/cluster/member/promote"),
    "unmark": (MemberDisk, "remove_markers", None),
}


def install_fault(step, signal_number, fired_path):
    """Send the signal to the process group the first time that it reaches `step`."""
    owner, method_name, first_argument = STEPS[step]
    method = inspect.getattr_static(owner, method_name)

    def call_method(self, *arguments, **options):
        if first_argument is None or arguments[0] == first_argument:
            setattr(owner, method_name, method)
            fired_path.touch()
            os.killpg(0, signal_number)
        return method(self, *arguments, **options)

    setattr(owner, method_name, call_method)


def limit_file_size(size):
    """Make writes beyond `size` fail, here and in etcd, until SIGUSR1."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    signal.signal(signal.SIGUSR1, lambda *_: resource.setrlimit(resource.RLIMIT_FSIZE, limits))


def fail_log_reads(error_number):
    """Make this process's reads of the log fail as on a bad sector or inode."""

    def read_records(segments):
        raise OSError(error_number, os.strerror(error_number), str(segments[0]))

    wal._iterate_records = read_records


async def run_replica(paths):
    configuration = msgspec.toml.decode(paths.configuration.read_bytes(), type=ReplicaConfiguration)
    ready_path = paths.root / "ready"
    asyncio.get_running_loop().add_reader(sys.stdin, os.killpg, 0, signal.SIGKILL)

    async def catch_up(store):
        await store.commit_transaction(conditions={}, puts={f"replicas/{configuration.name}": b""})

    async with contextlib.AsyncExitStack() as stack:
        connector = aiohttp.TCPConnector(ssl=create_client_context(paths))
        session = await stack.enter_async_context(aiohttp.ClientSession(connector=connector))
        supervisor = EtcdSupervisor(
            paths=paths, configuration=configuration, get_addresses=list, session=session
        )
        application = web.Application()
        application.add_routes(supervisor.routes)
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        context = create_server_context(paths, requires_client_certificate=True)
        port = configuration.listen_port + Service.PEER
        await web.TCPSite(runner, configuration.listen_host, port, ssl_context=context).start()
        await stack.enter_async_context(supervisor.drain.drain_on_cancellation())
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        while True:
            async with supervisor.run(catch_up):
                ready_path.touch()
                await supervisor.wait_until_failed()
                ready_path.unlink()


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    parser.add_argument("--step", choices=STEPS)
    parser.add_argument("--signal", type=int, default=signal.SIGKILL)
    parser.add_argument("--file-size-limit", type=int)
    parser.add_argument("--log-errno", type=int)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message).600s")
    if arguments.step:
        install_fault(arguments.step, arguments.signal, arguments.directory / "fired")
    if arguments.file_size_limit:
        limit_file_size(arguments.file_size_limit)
    if arguments.log_errno:
        fail_log_reads(arguments.log_errno)
    with contextlib.suppress(asyncio.CancelledError):
        asyncio.run(run_replica(ReplicaPaths(arguments.directory)))


if __name__ == "__main__":
    main()
