"""The time to invite many sites, with three replicas whose ports all have a round-trip time of 40 ms.

python benchmarks/invitations.py [--sites 5000] [--timeout-seconds 120] [CASE ...]

Each case has a new cluster. A case that reaches the timeout reports the sites that it has invited by then.
"""

import argparse
import asyncio
import contextlib
import functools
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from mtfed.admin.client import AdminClient
from mtfed.protocol.cluster import PORT_COUNT, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.runtime.concurrency import run_concurrently
from mtfed.simulation.ports import HOST, reserve_ports

ONE_WAY_DELAY_SECONDS = 0.02
CLIENT_COUNT = 90
COMMAND = [sys.executable, "-m", "mtfed"]


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            loop.call_later(
                ONE_WAY_DELAY_SECONDS, lambda data=data: writer.is_closing() or writer.write(data)
            )
    loop.call_later(2 * ONE_WAY_DELAY_SECONDS, writer.close)


async def relay_connection(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        upstream_reader, upstream_writer = await asyncio.open_connection(HOST, port + PORT_COUNT)
    except OSError:
        writer.close()
        return
    await asyncio.gather(copy_with_delay(reader, upstream_writer), copy_with_delay(upstream_reader, writer))


def run_relays(first_port: int) -> None:
    with asyncio.Runner() as runner:
        for port in range(first_port, first_port + PORT_COUNT):
            runner.run(asyncio.start_server(functools.partial(relay_connection, port), HOST, port))
        runner.get_loop().run_forever()


@contextlib.asynccontextmanager
async def run_command(*arguments: object) -> AsyncIterator[asyncio.subprocess.Process]:
    process = await asyncio.create_subprocess_exec(
        *COMMAND, *map(str, arguments), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


@contextlib.asynccontextmanager
async def start_cluster(federation_path: Path, directory: Path) -> AsyncIterator[AdminClient]:
    async with contextlib.AsyncExitStack() as stack:
        ports = [stack.enter_context(reserve_ports()) for _ in range(3)]
        options = [f"--replica={HOST}:{port}" for port in ports]
        async with run_command("init", federation_path, "--output-directory", directory, *options) as process:
            assert await process.wait() == 0
        for index, port in enumerate(ports, 1):
            paths = ReplicaPaths(directory / f"replica-{index}")
            configuration = read_toml(paths.configuration, ReplicaConfiguration)
            paths.configuration.write_bytes(
                format_toml(replace(configuration, listen_port=port + PORT_COUNT))
            )
            relays = multiprocessing.get_context("spawn").Process(target=run_relays, args=(port,))
            relays.start()
            stack.callback(relays.join)
            stack.callback(relays.kill)
            await stack.enter_async_context(run_command("coordinator", "run", paths.root))
        admin = await stack.enter_async_context(AdminClient(directory / "admin", timeout_seconds=120))
        while any(replica.state != "ready" for replica in (await admin.get_status()).replicas):
            await asyncio.sleep(0.5)
        yield admin


async def invite_with_command(admin_directory: Path, site_ids: Sequence[str]) -> None:
    options = ["--admin-directory", admin_directory, "--output-directory", admin_directory.parent / "output"]
    async with run_command("admin", "invite", *options, *site_ids) as process:
        assert await process.wait() == 0


async def invite_as_list(admin_directory: Path, site_ids: Sequence[str]) -> None:
    async with AdminClient(admin_directory) as admin:
        await admin.invite_sites(site_ids)


async def invite_concurrently(admin_directory: Path, site_ids: Sequence[str]) -> None:
    async with AdminClient(admin_directory) as admin:
        await run_concurrently(map(admin.invite_site, site_ids))


async def invite_in_sequence(admin_directory: Path, site_ids: Sequence[str]) -> None:
    async with AdminClient(admin_directory) as admin:
        for site_id in site_ids:
            await admin.invite_site(site_id)


def copy_admin_directory(admin: AdminClient, directory: Path, index: int) -> Path:
    """Return a copy that begins with another replica for each `index`."""
    copy = shutil.copytree(directory / "admin", directory / f"admin-{index}")
    replicas = admin.configuration.replicas
    replicas = replicas[index % 3 :] + replicas[: index % 3]
    (copy / "admin.toml").write_bytes(format_toml(replace(admin.configuration, replicas=replicas)))
    return copy


CASES: dict[str, tuple[Callable[[Path, Sequence[str]], Awaitable[None]], int, bool]] = {
    "one-command": (invite_with_command, 1, False),
    "many-commands": (invite_with_command, CLIENT_COUNT, False),
    "one-client-list": (invite_as_list, 1, False),
    "one-client-concurrent": (invite_concurrently, 1, False),
    "many-clients": (invite_in_sequence, CLIENT_COUNT, False),
    "many-clients-all-replicas": (invite_in_sequence, CLIENT_COUNT, True),
}
"""How each client invites, their number, and whether each has its own administration directory."""


async def measure_case(name: str, federation_path: Path, site_count: int, timeout_seconds: float) -> None:
    invite_sites, client_count, has_copies = CASES[name]
    site_ids = [f"site-{index}" for index in range(site_count)]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory, "cluster")
        async with start_cluster(federation_path, directory) as admin:
            directories = [
                copy_admin_directory(admin, directory, index) if has_copies else directory / "admin"
                for index in range(client_count)
            ]
            start_time = time.monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await run_concurrently(
                        invite_sites(path, site_ids[index::client_count])
                        for index, path in enumerate(directories)
                    )
            seconds = time.monotonic() - start_time
            print(f"{name}: {len(await admin.list_site_ids())} sites in {seconds:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=CASES, help=", ".join(CASES))
    parser.add_argument("--sites", type=int, default=5000)
    parser.add_argument("--timeout-seconds", type=float, default=120)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        synthesis = [*COMMAND, "data", "synthesize", "--sites", "9", "--output-directory", directory]
        subprocess.run(synthesis, check=True, stdout=subprocess.DEVNULL)
        for name in arguments.cases:
            path = Path(directory, "federation.toml")
            asyncio.run(measure_case(name, path, arguments.sites, arguments.timeout_seconds))


if __name__ == "__main__":
    main()
