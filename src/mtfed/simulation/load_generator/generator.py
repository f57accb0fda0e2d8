"""Runs a workload against any running cluster.

run = await generate_load(Workload(site_count=240), admin_directory=..., output_directory=...)
report = summarize_runs([run])
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mtfed.admin.client import AdminClient
from mtfed.protocol.admin_api import MAXIMUM_ROUND_COUNT
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.manifest import RoundResult
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.errors import SimulationError
from mtfed.simulation.load_generator.records import (
    RUN_FILE_NAME,
    FinishedRound,
    InvitedSite,
    LoadRun,
    ProcessArguments,
)
from mtfed.simulation.load_generator.workload import LoadSite, Workload
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.simulation.processes.launcher import ChildProcess, Launcher, describe_log

_EMULATED_MODULE = "mtfed.simulation.load_generator.emulated_site"
_REAL_MODULE = "mtfed.simulation.load_generator.real_site"
_MINIMUM_SITES_PER_PROCESS = 40
_POLL_INTERVAL_SECONDS = 1.0
_ADMIN_TIMEOUT_SECONDS = 300.0
_FINAL_DOWNLOAD_SECONDS = 300.0
"""A site that lacks the last version this long after its commit is reported as never receiving it."""


@dataclass(frozen=True)
class Shard:
    """One of several machines that run the same workload. It takes every `count`th site."""

    index: int = 0
    count: int = 1


async def generate_load(
    workload: Workload,
    *,
    admin_directory: Path,
    output_directory: Path,
    sites_directory: Path | None = None,
    shard: Shard | None = None,
    report_round: Callable[[RoundResult], None] = lambda _: None,
) -> LoadRun:
    """Enroll the sites and run them until `workload.last_round`. Also writes `output_directory`/run.json.

    `sites_directory` has one MEDS directory for each real site.
    """
    shard = shard or Shard()
    if not 0 <= shard.index < shard.count:
        raise ConfigurationError(f"the shard index is {shard.index}, expected 0 to {shard.count - 1}")
    data_directories = sorted(filter(Path.is_dir, sites_directory.iterdir())) if sites_directory else []
    if len(data_directories) < workload.real_site_count:
        raise ConfigurationError(
            f"{workload.real_site_count} real sites need as many MEDS directories in the sites directory, "
            f"which has {len(data_directories)}"
        )
    if output_directory.exists() and any(output_directory.iterdir()):
        raise ConfigurationError(f"the output directory {output_directory} is not empty")
    output_directory.mkdir(parents=True, exist_ok=True)
    sites = workload.create_sites()[shard.index :: shard.count]
    async with contextlib.AsyncExitStack() as stack:
        admin = await stack.enter_async_context(
            AdminClient(admin_directory, timeout_seconds=_ADMIN_TIMEOUT_SECONDS)
        )
        settings = (await admin.get_status()).settings
        invited_sites = await _invite_sites(stack, admin, sites)
        launcher = Launcher([_EMULATED_MODULE], log_path=output_directory / "fork-server.log")
        stack.push_async_callback(launcher.close)
        all_arguments, processes = [], []
        for group in _group_sites(invited_sites):
            site = group[0].site
            directory = output_directory.absolute() / site.site_id
            directory.mkdir()
            arguments = ProcessArguments(
                workload=workload,
                sites=tuple(group),
                settings=settings,
                directory=str(directory),
                data_directory=str(data_directories[site.index].absolute()) if site.is_real else None,
            )
            function = f"{_REAL_MODULE if site.is_real else _EMULATED_MODULE}:run_process"
            process = ChildProcess(
                launcher, function=function, argument=arguments, log_path=directory / "process.log"
            )
            await process.start()
            all_arguments.append(arguments)
            processes.append(process)
        results = await _wait_for_rounds(admin, processes, workload.last_round, report_round)
        rounds = [await describe_round(admin, result) for result in results]
    run = LoadRun(
        deadline_seconds=settings.deadline_seconds,
        sites=tuple(sites),
        rounds=tuple(rounds),
        events=tuple(event for arguments in all_arguments for event in arguments.read_events()),
        requests=tuple(request for arguments in all_arguments for request in arguments.read_requests()),
    )
    (output_directory / RUN_FILE_NAME).write_bytes(msgspec.json.encode(run))
    return run


async def _invite_sites(
    stack: contextlib.AsyncExitStack, admin: AdminClient, sites: Sequence[LoadSite]
) -> list[InvitedSite]:
    links = {site.site_id: site.link for site in sites if site.is_real}
    shaper = await stack.enter_async_context(run_link_shaper(links))
    invitations = await admin.invite_sites(site.site_id for site in sites)
    return [
        InvitedSite(site=site, invitation=invitation, proxy_url=shaper.proxy_urls.get(site.site_id, ""))
        for site, invitation in zip(sites, invitations, strict=True)
    ]


def _group_sites(sites: Sequence[InvitedSite]) -> list[list[InvitedSite]]:
    """Return the sites of each process.

    The key holders are among the fastest sites, and must not wait for the GIL behind the others' uploads.
    They are also far apart in the order of the site IDs, so a process of adjacent sites has at most one.
    """
    groups = [[invited] for invited in sites if invited.site.is_real]
    rates = {item.site.site_id: item.site.link.uplink_kilobits_per_second or math.inf for item in sites}
    highest_rate = max(rates.values(), default=0)
    for is_fastest, group_size in (
        (True, _MINIMUM_SITES_PER_PROCESS // 4),
        (False, _MINIMUM_SITES_PER_PROCESS),
    ):
        emulated = [
            invited
            for invited in sites
            if not invited.site.is_real and (rates[invited.site.site_id] == highest_rate) is is_fastest
        ]
        process_count = min(-(-len(emulated) // group_size), count_usable_cpus())
        groups += (
            emulated[index * len(emulated) // process_count : (index + 1) * len(emulated) // process_count]
            for index in range(process_count)
        )
    return groups


async def _wait_for_rounds(
    admin: AdminClient,
    processes: Sequence[ChildProcess],
    last_round: int,
    report_round: Callable[[RoundResult], None],
) -> list[RoundResult]:
    results: list[RoundResult] = []
    next_round, progress_time = 1, time.monotonic()
    while next_round <= last_round or (
        any(process.is_running for process in processes)
        and time.monotonic() - progress_time < _FINAL_DOWNLOAD_SECONDS
    ):
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        for process in processes:
            if not process.is_running and await process.wait() != 0:
                raise SimulationError(f"a site process failed; {describe_log(process.log_path)}")
        if next_round <= last_round:
            for result in await admin.list_rounds(
                next_round, min(MAXIMUM_ROUND_COUNT, last_round - next_round + 1)
            ):
                report_round(result)
                results.append(result)
                next_round, progress_time = result.round_number + 1, time.monotonic()
    return results


async def describe_round(admin: AdminClient, result: RoundResult) -> FinishedRound:
    receipts = (await admin.get_manifest(result.version.version)).receipts if result.version else ()
    return FinishedRound(result=result, update_sizes={receipt.site_id: receipt.size for receipt in receipts})
