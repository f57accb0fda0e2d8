"""Feeding the `LivenessTable` from the sites' connections, the peers and, after a restart, the disk."""

import asyncio
import contextlib
import importlib.metadata
import logging
import secrets
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NoReturn

from aiohttp import web
from msgspec.structs import replace

from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView, Signal
from mtfed.coordinator.rounds.liveness import LivenessTable, Moment, Observation
from mtfed.protocol.base import Name, Struct, T, decode, encode
from mtfed.protocol.endpoint import Endpoint
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, StorageError, UnavailableError
from mtfed.protocol.evolution import list_missing_capabilities
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.site_api import Caller, DeclineReason, Phase, PollRequest
from mtfed.storage.files import write_atomically
from mtfed.storage.records import RoundState

_OPEN_ROUND_INTERVAL_SECONDS = 0.25
_IDLE_INTERVAL_SECONDS = 3.0
_RETRY_SECONDS = 1.0
_SAVE_INTERVAL_SECONDS = 30.0
_RELEASE = importlib.metadata.version("mtfed")

_logger = logging.getLogger(__name__)


class LivenessReport(Struct, frozen=True, kw_only=True):
    observations: tuple[Observation, ...]
    """Their times are relative to the creation of the report."""
    unreachable_peers: tuple[Name, ...] = ()
    """The receiver relays the observations to these replicas, which the sender cannot reach."""


class LivenessResponse(Struct, frozen=True, kw_only=True):
    observer_id: int
    """It changes when the receiver restarts."""


REPORT_LIVENESS = Endpoint("/v1/peer/liveness", LivenessReport, LivenessResponse)


@dataclass(frozen=True)
class AuthenticatedSite:
    caller: Caller
    public_key: bytes
    connection: web.RequestHandler

    @property
    def site_id(self) -> str:
        return self.caller.site_id

    def lacks_version(self, version: int) -> bool:
        return self.caller.known_version is None or self.caller.known_version.version < version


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
        self._transfer_connections: dict[tuple[str, int], web.RequestHandler] = {}
        self._unreported_sites: dict[str, set[str]] = {name: set() for name in peers.get_names()}
        self._unreachable_peers: set[str] = set()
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

    def record_request(
        self,
        site: AuthenticatedSite,
        phase: Phase,
        *,
        poll: PollRequest | None = None,
        transfer_size: int = 0,
        uplink_kilobits_per_second: int | None = None,
    ) -> None:
        """Only `mtfed site run` has an instance ID, so no other command makes a round wait."""
        if site.caller.instance_id:
            self._connections[site.site_id, site.caller.instance_id] = site.connection
            if transfer_size:
                self._transfer_connections[site.site_id, site.caller.instance_id] = site.connection
            self.table.record_request(
                site.caller,
                phase,
                self.get_moment(),
                poll=poll,
                transfer_size=transfer_size,
                uplink_kilobits_per_second=uplink_kilobits_per_second,
            )

    def record_poll_end(self, site: AuthenticatedSite) -> None:
        """The site may have abandoned this poll for another request, whose timeout then stands."""
        key = (site.site_id, site.caller.instance_id)
        if self._connections.get(key) is site.connection:
            self.table.start_timeout(*key, time.monotonic(), is_disconnected=False)

    def check_capabilities(self, site: AuthenticatedSite, required: int) -> None:
        """Refuse a site that is too old, with a code that every release knows and shows to its operator."""
        if required & ~site.caller.capabilities:
            caller = replace(site.caller, failure_reason=DeclineReason.OUTDATED_RELEASE)
            self.table.record_request(caller, Phase.CONNECTING, self.get_moment())
            missing = list_missing_capabilities(required=required, announced=caller.capabilities)
            raise RequestError(
                ErrorCode.PROTOCOL_MISMATCH,
                f"this site's mtfed is too old for the federation (it lacks {', '.join(missing)}). Upgrade "
                f"it to mtfed {_RELEASE} or later and restart it; it keeps its identity and state",
            )

    async def merge_report(self, report: LivenessReport) -> LivenessResponse:
        self._merge_observations(report, created_at=time.monotonic())
        for name in self._unreported_sites.keys() & report.unreachable_peers:
            self._unreported_sites[name].update(item.site_id for item in report.observations)
        return LivenessResponse(observer_id=self.table.observer_id)

    async def monitor_sites(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._check_connections())
            tasks.create_task(self._save_periodically())
            for name in self._unreported_sites:
                tasks.create_task(self._report_to_peer(name))

    async def _check_connections(self) -> NoReturn:
        """The kernel closes the connections of a process that exits, which is noticed before any timeout."""
        while True:
            for key in _remove_closed_connections(self._transfer_connections):
                self.table.end_transfer(*key, time.monotonic())
            for key in _remove_closed_connections(self._connections):
                self.table.start_timeout(*key, time.monotonic(), is_disconnected=True)
            changed_sites = self.table.take_changed_sites()
            for site_ids in self._unreported_sites.values():
                site_ids |= changed_sites
            self._checked.notify_waiters()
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
                response = await self._peers.call_endpoint(
                    name, REPORT_LIVENESS, self._create_report(site_ids)
                )
            except UnavailableError:
                unreported_sites.update(site_ids)
                self._unreachable_peers.add(name)
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            self._unreachable_peers.discard(name)
            if response.observer_id != observer_id:
                observer_id = response.observer_id
                unreported_sites.update(self.table.iterate_site_ids())

    def _create_report(self, site_ids: list[str]) -> LivenessReport:
        now = time.monotonic()
        return LivenessReport(
            observations=tuple(item.shift_times(-now) for item in self.table.list_observations(site_ids)),
            unreachable_peers=tuple(self._unreachable_peers),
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


def _remove_closed_connections(connections: dict[T, web.RequestHandler]) -> list[T]:
    keys = [key for key, connection in connections.items() if not connection.connected]
    for key in keys:
        del connections[key]
    return keys
