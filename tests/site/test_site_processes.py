"""The noise of `mtfed site run` processes, which is keyed by its values, unlike that of simulated sites."""

import asyncio
import contextlib
import shutil
import sys

import numpy as np

from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.protocol.rounds import Update
from mtfed.site.rounds.participation import PendingUpdate
from mtfed.site.state import SiteState, read_file
from tests.site.federation import wait_until
from tests.site.test_privacy import set_policy
from tests.site.test_repeated_updates import copy_site, extract_noise


@contextlib.asynccontextmanager
async def start_site_processes(states):
    processes = []
    try:
        for state in states:
            arguments = ["-m", "mtfed", "site", "run", "--state-directory", state.directory]
            processes.append(await asyncio.create_subprocess_exec(sys.executable, *arguments))
        yield
    finally:
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


async def test_processes_with_one_seed_have_equal_noise_only_on_equal_values(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(registers_tasks=True)
    edited = SiteState(shutil.copytree(site.directory, federation.directory / "edited"))
    set_policy(edited, reports_metrics=False)
    states = [site, edited, copy_site(federation, site)]

    async def hold_uploads(exchange, forward):
        return await (asyncio.Event().wait() if exchange.path == site_api.UPLOAD.path else forward())

    federation.proxy.intercept = hold_uploads
    async with start_site_processes(states):
        await wait_until(
            lambda: all(state.pending_update_path.exists() for state in states), timeout_seconds=300
        )
    payloads = [read_file(state.pending_update_path, PendingUpdate).payload for state in states]
    first, same_values, other_values = (extract_noise(decode(payload, Update), site) for payload in payloads)
    assert len(set(payloads)) == 3 and np.array_equal(first, same_values)
    assert np.abs(first - other_values).max() > 0.1
