"""What a site is doing, and the heartbeats that tell the coordinator whether a round should wait for it."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from typing import NoReturn

from mtfed.protocol import site_api
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.site_api import FIRST_HEARTBEAT_SECONDS, HEARTBEAT_SECONDS, HeartbeatRequest, Phase
from mtfed.runtime.concurrency import cancel_tasks, create_background_task
from mtfed.site.client import SiteClient
from mtfed.site.compute import measure_cpu_seconds
from mtfed.site.rounds.key_holding import KeyHolding

COMPUTATION_TIMEOUT_SECONDS = 10.0
"""Loading or training that neither reports progress nor uses the CPU for this long is stalled."""
_MAXIMUM_COMPUTATION_TIMEOUT_SECONDS = 600.0
_COMPUTATION_PHASES = (Phase.LOADING, Phase.TRAINING)
_THREAD_CPU_FRACTION, _POOL_CPU_FRACTION = 0.005, 0.1
"""A site computes if its compute thread, or its other threads together, use this much of one core."""
_CPU_SAMPLE_SECONDS = 0.5
_TRANSFER_TIMEOUT_SECONDS = 30.0
_LOAD_TIMEOUT_SECONDS = 120.0
"""A load that has read a part this recently is not stalled."""

_logger = logging.getLogger(__name__)


class PhaseTracker:
    """The current phase, and when it last advanced: by a report of progress, or by using the CPU.

    `report_progress` and `report_loaded_part` can be called from any thread, and the rest from one.
    """

    def __init__(self) -> None:
        self.phase = Phase.IDLE
        self.closed_round = 0
        """The highest round that is known to accept no more updates."""
        self.awaited_until = math.inf
        """After this `time.monotonic`, a download is reported as a catch-up, for which no round waits."""
        self._subject = ""
        self._progress_time = time.monotonic()
        self._longest_pause_seconds = defaultdict[Phase, float](float)
        self._has_loaded_part = False
        self._deadline = math.inf
        self._cpu_sample = (self._progress_time, *measure_cpu_seconds())
        self._idle_time = self._phase_time = self._progress_time
        self._phase_seconds = defaultdict[str, float](float)
        self._is_busy = asyncio.Event()

    def enter_phase(self, phase: Phase, subject: str = "", *, deadline: float = math.inf) -> None:
        """`subject` tells the site's operator what the phase waits for. It does not leave the site.

        After the monotonic `deadline` the use of the CPU is no progress, so an endless loop is a stall too.
        """
        self.report_progress()
        self._record_phase_time()
        if self.phase is Phase.IDLE:
            self._idle_time = self._progress_time
        self.phase, self._subject, self._deadline, self._has_loaded_part = phase, subject, deadline, False
        if phase is Phase.IDLE:
            self._is_busy.clear()
        else:
            self._is_busy.set()

    def _record_phase_time(self) -> None:
        """Add the time of the phase that ends. After an upload, log and reset the totals."""
        self._phase_seconds[f"{self.phase}_seconds"] += self._progress_time - self._phase_time
        self._phase_time = self._progress_time
        if self.phase is Phase.UPLOADING:
            totals = {name: round(seconds, 3) for name, seconds in self._phase_seconds.items()}
            _logger.info("phase times since the previous upload", extra=totals)
            self._phase_seconds.clear()

    def report_progress(self) -> None:
        self._end_pause()

    def report_loaded_part(self) -> None:
        self._has_loaded_part = True
        self._end_pause()

    def _end_pause(self) -> None:
        now, pauses = time.monotonic(), self._longest_pause_seconds
        pauses[self.phase] = max(pauses[self.phase], now - self._progress_time)
        self._progress_time = now

    @property
    def reported_phase(self) -> Phase:
        now = time.monotonic()
        self._sample_cpu_time(now)
        if now - self._progress_time > self._get_timeout_seconds():
            return Phase.STALLED
        if self.phase is Phase.LOADING and now - self._phase_time > COMPUTATION_TIMEOUT_SECONDS:
            return Phase.LONG_LOAD
        is_behind = self.phase is Phase.DOWNLOADING and now >= self.awaited_until
        return Phase.CATCHING_UP if is_behind else self.phase

    def _sample_cpu_time(self, now: float) -> None:
        sample_time, previous_thread_seconds, previous_pool_seconds = self._cpu_sample
        if now - sample_time < _CPU_SAMPLE_SECONDS or now >= self._deadline:
            return
        _, thread_seconds, pool_seconds = self._cpu_sample = (now, *measure_cpu_seconds())
        if thread_seconds - previous_thread_seconds >= _THREAD_CPU_FRACTION * (now - sample_time):
            self._end_pause()
        elif pool_seconds - previous_pool_seconds >= _POOL_CPU_FRACTION * (now - sample_time):
            self._progress_time = now  # It may be background work, so it does not lengthen the timeout.

    def _report_transfer_progress(self) -> None:
        """A transfer in the background is no evidence that a computation advances."""
        if self.phase not in _COMPUTATION_PHASES:
            self.report_progress()

    def _get_timeout_seconds(self) -> float:
        """That of a computation adapts to its longest pause so far, such as a wait for a disk or a device."""
        if self.phase not in _COMPUTATION_PHASES:
            return math.inf if self.phase is Phase.IDLE else _TRANSFER_TIMEOUT_SECONDS
        return max(
            _LOAD_TIMEOUT_SECONDS if self._has_loaded_part else COMPUTATION_TIMEOUT_SECONDS,
            min(2 * self._longest_pause_seconds[self.phase], _MAXIMUM_COMPUTATION_TIMEOUT_SECONDS),
        )

    def describe_stall(self) -> str | None:
        if self.reported_phase is not Phase.STALLED:
            return None
        return f"the site is waiting for {self._subject}, and rounds continue without it meanwhile"

    @contextlib.asynccontextmanager
    async def announce_site(self, client: SiteClient) -> AsyncIterator[None]:
        """Make `client` that of a running site, which rounds wait for and name as a key holder."""
        client.egress.instance_id = 1 + secrets.randbelow(2**32 - 1)
        client.on_transfer_progress = self._report_transfer_progress
        key_holding = KeyHolding(client)
        client.create_key_offer, client.on_masking_terms = key_holding.create_offer, key_holding.accept_terms
        tasks = [
            create_background_task(key_holding.serve_rounds()),
            create_background_task(self._send_heartbeats(client)),
            create_background_task(client.fail_back_periodically()),
        ]
        try:
            yield
        finally:
            await cancel_tasks(tasks)

    async def _send_heartbeats(self, client: SiteClient) -> NoReturn:
        """Keep one heartbeat in flight whenever the site is not polling."""
        failure_count = 0
        while True:
            await self._is_busy.wait()
            if (delay_seconds := self._idle_time + FIRST_HEARTBEAT_SECONDS - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            elif self.phase is not Phase.IDLE:
                url = client.url
                try:
                    await self._send_heartbeat(client, url)
                    failure_count = 0
                except MtfedError as error:  # The site's other requests meet the same error, and report it.
                    self._report_transfer_progress()  # No transfer can advance without a replica.
                    failure_count += 1
                    await client.leave_replica(url, error)
                    await client.wait_before_retry(failure_count)

    async def _send_heartbeat(self, client: SiteClient, url: str) -> None:
        request = HeartbeatRequest(
            phase=self.reported_phase,
            closed_round=self.closed_round,
            uplink_kilobits_per_second=client.link.kilobits_per_second,
        )
        response = await client.call_url(
            url,
            site_api.HEARTBEAT,
            request,
            expected_seconds=HEARTBEAT_SECONDS,
            timeout_seconds=HEARTBEAT_SECONDS + client.timeout_seconds,
        )
        self.closed_round = response.closed_round
        if response.masking is not None:
            client.on_masking_terms(response.masking)
