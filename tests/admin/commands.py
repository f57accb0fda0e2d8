"""Running `mtfed` commands and replicas as an operator does."""

import asyncio
import contextlib
import json
import sys

from mtfed.admin.client import AdminClient
from mtfed.protocol.errors import UnavailableError
from tests.coordinator.clusters import apply_settings
from tests.support.commands import invoke_successfully

TIMEOUT_SECONDS = 240


async def run_command(*arguments):
    """Return the output of a command that succeeds."""
    return (await asyncio.to_thread(invoke_successfully, *arguments)).output


async def read_json(*arguments):
    return json.loads(await run_command(*arguments, "--json"))


async def wait_for_status(admin_directory, condition):
    """Return the first `ClusterStatus` that satisfies `condition`."""
    async with asyncio.timeout(TIMEOUT_SECONDS), AdminClient(admin_directory) as client:
        while True:
            with contextlib.suppress(UnavailableError):
                if condition(status := await client.get_status()):
                    return status
            await asyncio.sleep(0.1)


def are_replicas_ready(status):
    return all(replica.state == "ready" for replica in status.replicas)


@contextlib.asynccontextmanager
async def run_replicas(*directories):
    """Yield one `mtfed coordinator run` process per directory. Each logs to DIRECTORY.log."""
    processes = []
    try:
        for directory in directories:
            with directory.with_suffix(".log").open("ab") as log:
                command = (sys.executable, "-m", "mtfed", "coordinator", "run", directory)
                processes.append(await asyncio.create_subprocess_exec(*command, stderr=log))
        yield processes
    finally:
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                process.terminate()
        await asyncio.gather(*(process.wait() for process in processes))


async def train_until(cluster, version):
    await apply_settings(cluster, last_version=version)
    return await wait_for_status(cluster.admin_directory, lambda status: status.latest.version == version)


async def accept_epoch(cluster, epoch):
    for site in cluster.sites.values():
        await run_command("site", "accept-epoch", epoch, "--state-directory", site.state.directory)
