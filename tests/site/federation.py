"""A real coordinator, and sites that reach it through the inspecting proxy."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import inspect
import time
from datetime import datetime

import msgspec
import numpy as np
import polars as pl

from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode
from mtfed.simulation.registration import register_tasks
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, Policy, ResourceSettings
from mtfed.site.egress_log import read_records
from mtfed.site.loop import run_site
from mtfed.site.records import InstallRecord
from mtfed.site.state import SiteState

REPLICA_URLS = tuple(f"https://localhost:{port}" for port in (1001, 1002, 1003))
"""The proxy maps all three to the one coordinator, and can fail each by itself."""
CODES = ("heart_rate", "creatinine", "lactate")
TASKS = ("mortality", "sepsis")
THREAD_CALLS = contextvars.ContextVar("thread_calls", default=None)
"""In a site's tasks, the futures of its unfinished calls in threads."""


async def wait_until(condition, *, timeout_seconds=120):
    """Return the first true value of `condition()`, which may be awaitable."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = condition()
        if value := await value if inspect.isawaitable(value) else value:
            return value
        assert time.monotonic() < deadline, "the condition did not become true"
        await asyncio.sleep(0.03)


def write_labels(directory, task, subject_count, *, positive_interval=2):
    (directory / "labels" / task).mkdir(parents=True, exist_ok=True)
    pl.DataFrame(
        {
            "subject_id": range(subject_count),
            "prediction_time": [datetime(2024, 1, 2)] * subject_count,
            "boolean_value": [index % positive_interval == 0 for index in range(subject_count)],
        }
    ).write_parquet(directory / "labels" / task / "0.parquet")


def write_dataset(directory, *, tasks=TASKS, subject_count=300, scale=1.0):
    (directory / "data").mkdir(parents=True, exist_ok=True)
    subject_ids = np.repeat(np.arange(subject_count), len(CODES))
    values = np.random.default_rng(0).normal(size=len(subject_ids)) + (subject_ids % 2 == 0)
    pl.DataFrame(
        {
            "subject_id": subject_ids,
            "time": [datetime(2024, 1, 1, 20)] * len(subject_ids),
            "code": list(CODES) * subject_count,
            "numeric_value": (scale * values).astype(np.float32),
        }
    ).write_parquet(directory / "data" / "0.parquet")
    for task in tasks:
        write_labels(directory, task, subject_count)


def list_installations(state):
    return [record for record in read_records(state.directory) if isinstance(record, InstallRecord)]


async def wait_for_installation(state, version):
    await wait_until(lambda: any(record.version >= version for record in list_installations(state)))


async def get_site_status(admin, site_id):
    return next(site for site in (await admin.get_status()).sites if site.site_id == site_id)


def decode_piece(exchange):
    """Return the exchange's `UploadRequest` if it carries data."""
    request = decode(exchange.body, site_api.UploadRequest) if exchange.path == site_api.UPLOAD.path else None
    return request if request and request.data else None


def change_artifacts(exchange, response, **changes):
    """Return `response`, with `changes` to its artifacts if it answers a poll and has any."""
    if exchange.path == site_api.POLL.path and response.status == 200:
        poll = decode(response.body, site_api.PollResponse)
        if poll.artifacts:
            artifacts = msgspec.structs.replace(poll.artifacts, **changes)
            response.body = encode(msgspec.structs.replace(poll, artifacts=artifacts))
    return response


async def cancel_task(task):
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


class Federation:
    def __init__(self, directory, admin, proxy, encoder):
        self._thread_calls = {}
        self.directory = directory
        self.admin = admin
        self.proxy = proxy
        self.encoder = encoder
        self.site_tasks = {}
        self.network = NetworkSettings(
            proxy=proxy.url, ca_certificate=proxy.ca_certificate, urls=REPLICA_URLS
        )

    async def enroll_site(self, site_id="alpha", *, tasks=TASKS, registers_tasks=False, **options):
        """Enroll a site, or rotate its key. With `registers_tasks`, it is a member before it first runs."""
        data_directory = self.directory / f"{site_id}-data"
        if not data_directory.exists():
            write_dataset(data_directory, tasks=tasks)
        defaults = {
            "network": self.network,
            "policy": Policy(permitted_encoder=self.encoder if ":" in self.encoder else None),
            "resources": ResourceSettings(device="cpu"),
        }
        state = SiteState(self.directory / site_id)
        invitation = await self.admin.invite_site(site_id)
        await enroll_site(
            invitation, state_directory=state.directory, data_directory=data_directory, **defaults | options
        )
        if registers_tasks:
            await register_tasks(state.directory)
        return state

    def start_site(self, state):
        context = contextvars.copy_context()
        context.run(THREAD_CALLS.set, self._thread_calls.setdefault(state, set()))
        self.site_tasks[state] = asyncio.create_task(run_site(state.directory), context=context)
        return self.site_tasks[state]

    async def stop_site(self, state):
        """A cancellation does not stop a thread, which could still write to the state directory."""
        await cancel_task(self.site_tasks.pop(state))
        if calls := set(self._thread_calls.get(state, ())):  # A test may have blocked one on purpose.
            await asyncio.to_thread(concurrent.futures.wait, calls, timeout=20)

    async def apply_settings(self, **changes):
        await self.admin.apply_settings(
            msgspec.structs.replace((await self.admin.get_status()).settings, **changes)
        )

    async def wait_for_version(self, version):
        async def is_committed():
            for task in self.site_tasks.values():
                assert not task.done(), task.result()
            return (await self.admin.get_latest()).version >= version

        await wait_until(is_committed)

    async def list_contributors(self, version):
        return [update.receipt.site_id for update in (await self.admin.get_manifest(version)).updates]

    def list_pieces(self):
        return [piece for exchange in self.proxy.exchanges if (piece := decode_piece(exchange))]
