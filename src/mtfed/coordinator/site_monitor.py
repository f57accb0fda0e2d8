"""Feeding the `LivenessTable` from the sites' connections, the peers and, after a restart, the disk."""

import asyncio
import contextlib
import logging
import secrets
import time
from pathlib import Path
from typing import Literal, NoReturn

from aiohttp import web

from mtfed.coordinator import peer_api
from mtfed.coordinator.liveness import LivenessTable, Moment
from mtfed.coordinator.peer_api import LivenessReport, LivenessResponse
from mtfed.coordinator.peers import Peers
from mtfed.coordinator.view import ClusterView, Signal
from mtfed.protocol.base import Struct, decode, encode
from mtfed.protocol.errors import FormatError, StorageError, UnavailableError
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.site_api import Caller
from mtfed.storage.files import write_atomically
from mtfed.storage.records import RoundState

_OPEN_ROUND_INTERVAL_SECONDS = 0.25
_IDLE_INTERVAL_SECONDS = 3.0
_SAVE_INTERVAL_SECONDS = 30.0

_logger = logging.getLogger(__name__)


class _LivenessFile(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    unix_time: float
    report: LivenessReport


class SiteMonitor:
    def __init__(self, view: ClusterView, peers: Peers, data_directory: Path) -> None:
        self.table = LivenessTable(secrets.randbits(32))
        self._view = view
        self._peers = peers
        self._path = data_directory / "liveness.msgpack"
        self._connections: dict[tuple[str, int], web.RequestHandler] = {}
        self._unreported_sites: dict[str, set[str]] = {name: set() for name in peers.get_names()}
        self._checked = Signal()
        self._load_table()

    def get_moment(self) -> Moment:
        now, view = time.monotonic(), self._view
        return Moment(
            now=now,
            round_number=view.round.round_number,
            round_opened_at=now - view.round_age_seconds,
            has_receipts=bool(view.receipts),
            outage_started_at=view.outage_started_at,
            outage_ended_at=view.outage_ended_at,
        )

    def list_awaited_sites(self, plan: RoundPlan, moment: Moment) -> list[str]:
        """Return the members that the open round waits for."""
        return [
            site_id
            for site_id in plan.members.keys() - self._view.receipts.keys()
            if self.table.is_awaited(site_id, moment) and not self._view.sites[site_id].is_revoked
        ]

    def watch_connection(self, caller: Caller, connection: web.RequestHandler) -> None:
        """The kernel closes the connections of a process that exits, which is noticed before any timeout."""
        self._connections[caller.site_id, caller.instance_id] = connection

    async def merge_report(self, report: LivenessReport) -> LivenessResponse:
        self._merge_observations(report, created_at=time.monotonic())
        return LivenessResponse(observer_id=self.table.observer_id)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._check_connections())
            tasks.create_task(self._save_periodically())
            for name in self._unreported_sites:
                tasks.create_task(self._report_to_peer(name))

    async def _check_connections(self) -> NoReturn:
        while True:
            for key in [key for key, connection in self._connections.items() if not connection.connected]:
                del self._connections[key]
                self.table.start_timeout(*key, time.monotonic(), is_disconnected=True)
            changed_sites = self.table.take_changed_sites()
            for site_ids in self._unreported_sites.values():
                site_ids |= changed_sites
            self._checked.notify()
            if self._view.round.state is RoundState.OPEN:
                await asyncio.sleep(_OPEN_ROUND_INTERVAL_SECONDS)
            else:
                await self._view.round_changed.wait(_IDLE_INTERVAL_SECONDS)

    async def _report_to_peer(self, name: str) -> NoReturn:
        """Send the changes, and the whole table to a peer that has restarted."""
        unreported_sites = self._unreported_sites[name]
        observer_id = None
        while True:
            await self._checked.wait(_SAVE_INTERVAL_SECONDS)
            if not unreported_sites:
                continue
            site_ids = list(unreported_sites)
            unreported_sites.clear()
            try:
                response = await self._peers.call(
                    name, peer_api.REPORT_LIVENESS, self._create_report(site_ids)
                )
            except UnavailableError:
                unreported_sites.update(site_ids)
                continue
            if response.observer_id != observer_id:
                observer_id = response.observer_id
                unreported_sites.update(self.table.iterate_site_ids())

    def _create_report(self, site_ids: list[str]) -> LivenessReport:
        now = time.monotonic()
        return LivenessReport(
            observations=tuple(item.shift_times(-now) for item in self.table.list_observations(site_ids))
        )

    def _merge_observations(self, report: LivenessReport, *, created_at: float) -> None:
        for observation in report.observations:
            self.table.merge_observation(observation.shift_times(created_at))

    async def _save_periodically(self) -> NoReturn:
        try:
            while True:
                await asyncio.sleep(_SAVE_INTERVAL_SECONDS)
                await self._save_table()
        finally:
            await self._save_table()

    async def _save_table(self) -> None:
        report = self._create_report(list(self.table.iterate_site_ids()))
        with contextlib.suppress(StorageError):  # A full disk has its own alert.
            await asyncio.to_thread(
                write_atomically, self._path, encode(_LivenessFile(unix_time=time.time(), report=report))
            )

    def _load_table(self) -> None:
        try:
            saved = decode(self._path.read_bytes(), _LivenessFile)
        except FileNotFoundError:
            return
        except FormatError as error:
            _logger.warning("ignoring the corrupt file %s: %s", self._path, error)
            return
        age_seconds = max(0.0, time.time() - saved.unix_time)
        self._merge_observations(saved.report, created_at=time.monotonic() - age_seconds)
