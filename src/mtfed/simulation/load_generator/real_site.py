"""A process of one real site: it trains, applies every step and verifies every model hash."""

import asyncio
import os
import time
from pathlib import Path

from mtfed.protocol.base import decode
from mtfed.runtime.failpoints import Failpoint, install_hook
from mtfed.runtime.logs import configure_logging
from mtfed.simulation.load_generator.records import ProcessArguments
from mtfed.simulation.processes.control import emulate_training
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, ResourceSettings
from mtfed.site.egress_log import read_records
from mtfed.site.loop import run_site
from mtfed.site.records import ResponseRecord
from mtfed.site.rounds.progress import PhaseTracker

_RECORDED_STEPS = (Failpoint.SITE_TRAINED, Failpoint.SITE_RECEIPT_RECEIVED, Failpoint.SITE_VERSION_STORED)


def run_process(argument: bytes) -> None:
    arguments = decode(argument, ProcessArguments)
    configure_logging()
    (invited,) = arguments.sites
    state_directory = Path(arguments.directory, "state")
    progress = PhaseTracker()

    def handle_step(step: Failpoint, round_number: int) -> None:
        if step is Failpoint.SITE_TRAINED:
            seconds_remaining = _read_seconds_remaining(state_directory)
            seconds = arguments.record_assignment(invited.site, round_number, seconds_remaining)
            emulate_training(seconds, progress.report_progress)
        if step in _RECORDED_STEPS:
            arguments.record_event(invited.site, step, round_number)
        if step is Failpoint.SITE_VERSION_STORED and round_number >= arguments.workload.last_round:
            os._exit(0)

    async def enroll_and_run() -> None:
        assert arguments.data_directory is not None
        await enroll_site(
            invited.invitation,
            state_directory=state_directory,
            data_directory=Path(arguments.data_directory),
            network=NetworkSettings(proxy=invited.proxy_url),
            resources=ResourceSettings(device="cpu"),
        )
        await run_site(state_directory, progress=progress)

    install_hook(handle_step)
    asyncio.run(enroll_and_run())


def _read_seconds_remaining(state_directory: Path) -> float:
    """Return the time until the deadline of the last assignment in the egress log."""
    deadlines = [
        record.monotonic_time + float(assignment["seconds_remaining"])
        for record in read_records(state_directory)
        if isinstance(record, ResponseRecord) and (assignment := (record.message or {}).get("assignment"))
    ]
    return deadlines[-1] - time.monotonic()
