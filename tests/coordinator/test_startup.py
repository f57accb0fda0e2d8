"""How a replica starts with corrupt local files, a port in use, a low limit on open files or no kernels."""

import asyncio
import contextlib
import gc
import resource
import socket
import ssl
import sys
import warnings

import pytest

from mtfed.admin.provisioning import initialize_cluster
from mtfed.admin.rotation import rotate_authority
from mtfed.coordinator.api.listeners import bind_listeners, start_listening
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import ReplicaAddress, ReplicaPaths
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.simulation.ports import HOST, reserve_ports
from tests.admin.commands import are_replicas_ready, run_command, run_replicas, wait_for_status

REPLICA_WITH_BLOCKED_COMPILER = """
import pathlib, sys, threading
from numba.core.compiler_lock import global_compiler_lock
from mtfed.coordinator.replica import serve_replica

def block_compiler():
    with global_compiler_lock:
        is_blocked.set()
        threading.Event().wait()

is_blocked = threading.Event()
threading.Thread(target=block_compiler).start()
is_blocked.wait()
serve_replica(pathlib.Path(sys.argv[1]))
"""


@pytest.fixture
def address():
    with reserve_ports() as port:
        yield ReplicaAddress(name="replica", host=HOST, port=port)


@pytest.fixture
def paths(small_cohort, tmp_path, address):
    initialize_cluster(small_cohort / "federation.toml", tmp_path, addresses=[address])
    return ReplicaPaths(tmp_path / address.name)


@pytest.mark.parametrize(
    ("attribute", "contents"), [("signing_key", bytes(32)), ("signing_key", b""), ("seed", bytes(32))]
)
async def test_a_corrupt_signing_key_or_seed_stops_the_replica_and_is_named(paths, attribute, contents):
    path = getattr(paths, attribute)
    path.write_bytes(contents)
    with pytest.raises(MtfedError, match=f"/{path.name} is"):
        await run_replica(paths.root)


@pytest.mark.parametrize("contents", [bytes(9), encode([ReplicaAddress(name="unknown", host=HOST, port=1)])])
async def test_a_corrupt_address_file_is_ignored(paths, tmp_path, contents):
    (paths.data_directory / "addresses.v2.msgpack").write_bytes(hash_bytes(contents).encode() + contents)
    async with run_replicas(paths.root):
        assert (await wait_for_status(tmp_path / "admin", are_replicas_ready)).latest.version == 0


async def test_the_replica_accepts_more_connections_than_its_inherited_soft_limit(paths, tmp_path, address):
    context = ssl.create_default_context(cafile=paths.ca_certificate)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    async with contextlib.AsyncExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, limits[1]))
        try:
            await stack.enter_async_context(run_replicas(paths.root))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        await wait_for_status(tmp_path / "admin", are_replicas_ready)
        for _ in range(150):
            connection = socket.create_connection((address.host, address.port))
            stack.enter_context(context.wrap_socket(connection, server_hostname=address.host))
        assert (await wait_for_status(tmp_path / "admin", are_replicas_ready)).latest.version == 0


async def test_a_site_can_be_invited_before_the_replica_has_compiled_its_kernels(paths, tmp_path):
    command = (sys.executable, "-c", REPLICA_WITH_BLOCKED_COMPILER, paths.root)
    process = await asyncio.create_subprocess_exec(*command)
    admin_directory, path = tmp_path / "admin", tmp_path / "invitation.json"
    try:
        await wait_for_status(admin_directory, are_replicas_ready)
        await run_command("admin", "invite", "alpha", "--output", path, "--admin-directory", admin_directory)
    finally:
        process.kill()
        await process.wait()
    assert path.exists()


def test_a_port_that_is_taken_between_bind_and_listen_is_reported(address):
    """With `SO_REUSEADDR` two processes can bind one port on Linux, and only the second `listen` fails."""
    with (
        bind_listeners(address.host, address.port) as first,
        bind_listeners(address.host, address.port) as second,
    ):
        start_listening(first)
        with pytest.raises(ConfigurationError, match=f"cannot listen on {address.host}:{address.port}"):
            start_listening(second)


def test_an_address_that_the_resolver_repeats_is_served(address, monkeypatch):
    resolve_host = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda *arguments, **options: 2 * resolve_host(*arguments, **options)
    )
    with bind_listeners(address.host, address.port) as listeners:
        start_listening(listeners)
        assert [listener.getsockname() for listener in listeners] == [(address.host, address.port)]


async def test_a_handshake_that_spans_a_restart_does_not_reach_the_stopped_server(paths, tmp_path, address):
    context = ssl.create_default_context(cafile=paths.ca_certificate)
    async with run_replicas(paths.root):
        await wait_for_status(tmp_path / "admin", are_replicas_ready)
        with contextlib.ExitStack() as stack:
            early, late = (
                stack.enter_context(socket.create_connection((address.host, address.port), timeout=60))
                for _ in range(2)
            )
            early = stack.enter_context(context.wrap_socket(early, server_hostname=address.host))
            await rotate_authority(tmp_path / "admin")
            assert early.recv(1) == b"", "the restart closes the established connection"
            await wait_for_status(tmp_path / "admin", are_replicas_ready)

            assert late.recv(1) == b"", "the restart closes the connection that has no handshake yet"


async def test_a_server_in_a_test_leaks_no_socket_that_it_accepts_while_it_closes():
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for iteration_count in range(5):
            server = await asyncio.get_running_loop().create_server(asyncio.Protocol, HOST)
            with socket.create_connection(server.sockets[0].getsockname()):
                for _ in range(iteration_count):
                    await asyncio.sleep(0)
                server.close()
            for _ in range(10):
                await asyncio.sleep(0.01)
        gc.collect()
    assert [str(warning.message) for warning in caught] == []
