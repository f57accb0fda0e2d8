"""Feeding the `LivenessTable` from the sites' connections and the peers."""

import asyncio
import itertools
import math
import secrets
import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import NoReturn, Protocol

from msgspec.structs import asdict

from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.liveness import (
    SILENCE_TIMEOUT_SECONDS,
    LivenessTable,
    ProcessRecord,
    RoundContext,
)
from mtfed.coordinator.rounds.overload import OverloadDetector
from mtfed.coordinator.rounds.pace import PaceHistory
from mtfed.coordinator.rounds.round_logic import RoundMachine
from mtfed.protocol.admin_api import format_names
from mtfed.protocol.base import Name, Struct, T
from mtfed.protocol.endpoint import Endpoint
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.site_api import (
    MAXIMUM_WAIT_SECONDS,
    Caller,
    CallerIdentity,
    DeclineReason,
    Phase,
    PollRequest,
)
from mtfed.runtime.signals import Signal
from mtfed.storage.records import RoundState

_OPEN_ROUND_INTERVAL_SECONDS = 0.25
_LATE_SECONDS = 0.75
"""A replica is late if it has not checked its connections, or answered a report, for this long."""
_LOST_PEER_SECONDS = 15.0
"""The sites have left a replica that is silent for this long."""
_EXITED_PEER_SECONDS = 1.0
"""The same for one that refuses connections, which they notice at once."""
_IDLE_INTERVAL_SECONDS = 3.0
_RETRY_SECONDS = 1.0
_SILENT_PEER_SECONDS = 1.0
"""A peer that has sent nothing for this long may be unable to connect, so it is asked for its table."""
_SYNCHRONIZATION_LIFETIME_SECONDS = 5.0
_MAXIMUM_RECONNECTION_SECONDS = 60.0
"""A site's longest wait for a poll, its longest timeout and its longest backoff."""
_MAXIMUM_GATEWAY_SECONDS = 300.0
"""If no site returns for this long after an outage, the round ends without them."""


class LivenessReport(Struct, frozen=True, kw_only=True):
    sender: Name
    processes: tuple[ProcessRecord, ...]
    """Their times are relative to the creation of the report."""
    unreachable_peers: tuple[Name, ...] = ()
    """The receiver relays them to these replicas, which the sender cannot reach."""
    requests_table: bool = False
    is_delayed: bool = False
    """Whether the requests of the sender's sites have just had to wait."""


class LivenessResponse(Struct, frozen=True, kw_only=True):
    observer_id: int
    """It changes when the receiver restarts."""
    processes: tuple[ProcessRecord, ...] = ()
    """The receiver's whole table, if it was requested or the receiver cannot connect to the sender."""


REPORT_LIVENESS = Endpoint("/v1/peer/liveness", LivenessReport, LivenessResponse)


class SiteConnection(Protocol):
    @property
    def connected(self) -> bool: ...


@dataclass(frozen=True)
class AuthenticatedSite:
    caller: Caller
    public_key: bytes
    connection: SiteConnection

    @property
    def site_id(self) -> str:
        return self.caller.site_id

    def lacks_version(self, version: int) -> bool:
        return self.caller.known_version is None or self.caller.known_version.version < version


class SiteMonitor:
    def __init__(self, view: ClusterView, peers: Peers) -> None:
        self.table = LivenessTable(secrets.randbits(32))
        self.overload_detector = OverloadDetector()
        self._view = view
        self._peers = peers
        self._connections: dict[tuple[str, int], SiteConnection] = {}
        self._transfer_connections: dict[tuple[str, int], SiteConnection] = {}
        self._unreported_sites: dict[str, set[str]] = {name: set() for name in peers.get_names()}
        self._unreachable_peers: dict[str, float] = {}
        """The time of each one's first failure since its last response."""
        self._checked_at = self._disturbed_at = -math.inf
        self._machine: RoundMachine | None = None
        self._pace_history = PaceHistory()
        self._is_delayed = False
        self._checked = Signal()
        self._contact_times: dict[str, float] = {}
        self._synchronized_at = -math.inf
        self._outage = (-math.inf, -math.inf)
        """The start and end of the last period in which this replica could not serve its sites."""
        self._first_contact_at = -math.inf
        """If it is after the outage, the time from which sites have reached the cluster again."""

    def record_outage(self, started_at: float, ended_at: float) -> None:
        """Periods merge unless the sites had time to reconnect between them."""
        earlier, later = sorted([self._outage, (started_at, ended_at)])
        is_continued = later[0] < earlier[1] + SILENCE_TIMEOUT_SECONDS
        self._outage = (earlier[0], max(earlier[1], later[1])) if is_continued else later

    def get_context(self) -> RoundContext:
        now, view = time.monotonic(), self._view
        if view.is_connected:
            self.record_outage(view.outage_started_at, view.outage_ended_at)
        else:
            self.record_outage(view.changed_at, now)
        if (started_at := self.overload_detector.find_overload_start(now)) is not None:
            self.record_outage(started_at, now)
        if self._first_contact_at <= self._outage[1]:
            self._first_contact_at = self.table.last_seen_at
        has_had_contact = self._outage[1] < self._first_contact_at < now - _MAXIMUM_RECONNECTION_SECONDS
        self.table.is_complete |= has_had_contact or view.round.round_number == 0
        reconnected_at = self._first_contact_at if self._first_contact_at > self._outage[1] else now
        self._detect_late_replicas(now)
        return RoundContext(
            now=now,
            round_number=view.round.round_number,
            round_opened_at=now - view.round_age_seconds,
            latest_version=view.round.latest.version,
            outage_started_at=self._outage[0],
            outage_ended_at=self._outage[1],
            has_unreachable_peer=bool(self._unreachable_peers),
            reconnected_at=min(reconnected_at, self._outage[1] + _MAXIMUM_GATEWAY_SECONDS),
            disturbed_at=self._disturbed_at,
            snapshot_size=view.round.latest.snapshot_size,
        )

    def record_delay(self, seconds: float) -> None:
        """Record for how long the sites' requests now wait in a frontend or for their admission."""
        self._is_delayed = seconds > _LATE_SECONDS
        if self._is_delayed:
            self._disturbed_at = time.monotonic()

    def _detect_late_replicas(self, now: float) -> None:
        def is_late(name: str, contact_time: float) -> bool:
            has_exited = now > self._peers.disconnected_at.get(name, math.inf) + _EXITED_PEER_SECONDS
            return _LATE_SECONDS < now - contact_time < _LOST_PEER_SECONDS and not has_exited

        if now - self._checked_at > _LATE_SECONDS or any(
            itertools.starmap(is_late, self._contact_times.items())
        ):
            self._disturbed_at = now

    def require_majority(self, *, tolerated_seconds: float = 0.0) -> None:
        """Raise `UnavailableError` if too few peers answer for the replicas' tables to be complete."""
        cutoff_time = time.monotonic() - tolerated_seconds
        names = sorted(
            name for name, failed_at in self._unreachable_peers.items() if failed_at <= cutoff_time
        )
        if 1 + len(self._unreported_sites) - len(names) < self._peers.majority:
            raise UnavailableError(
                f"replica {self._peers.name} cannot reach the peer ports of {', '.join(names)}"
            )

    async def synchronize_table(self) -> None:
        """Merge the table of every peer that answers, or raise `UnavailableError` without a majority."""
        if time.monotonic() > self._synchronized_at + _SYNCHRONIZATION_LIFETIME_SECONDS:
            await asyncio.gather(
                *(self._exchange_reports(name, [], requests_table=True) for name in self._unreported_sites)
            )
            self.require_majority()
            self._synchronized_at = time.monotonic()

    def require_known_absence(self, site_ids: Collection[str]) -> None:
        """Raise `UnavailableError` if a fault of the replicas may explain the silence of one of the sites."""
        self._require_no_hidden_poll(site_ids)
        self._require_reconnection_time(site_ids)

    def _require_reconnection_time(self, site_ids: Iterable[str]) -> None:
        """It counts from the first site's return, because a gateway can notice a recovery at any time."""
        context = self.get_context()
        silent_ids = [site_id for site_id in site_ids if self.table.is_silent_since_outage(site_id, context)]
        remaining_seconds = self._first_contact_at + _MAXIMUM_RECONNECTION_SECONDS - context.now
        # A gateway that has noticed a short outage checks often, and also notices its end soon.
        started_at, ended_at = self._outage
        contact_deadline = ended_at + (ended_at - started_at) + _MAXIMUM_RECONNECTION_SECONDS
        if silent_ids and self._first_contact_at <= ended_at and context.now < contact_deadline:
            raise UnavailableError(
                "no site has reached the cluster since its start or outage; repeat the command once one has"
            )
        if silent_ids and remaining_seconds > 0:
            raise UnavailableError(
                f"running sites may still be reconnecting: {format_names(silent_ids)}; "
                f"repeat the command in {math.ceil(remaining_seconds)} s"
            )

    def _require_no_hidden_poll(self, site_ids: Iterable[str]) -> None:
        """Raise `UnavailableError` if a peer that has just been cut off may hold a poll of a silent site.

        That peer refuses new requests within a silence timeout, and the site then needs one to reconnect.
        """
        now, processes = time.monotonic(), self.table.list_processes(site_ids)
        for name, failed_at in self._unreachable_peers.items():
            remaining_seconds = failed_at + MAXIMUM_WAIT_SECONDS + 2 * SILENCE_TIMEOUT_SECONDS - now
            if remaining_seconds > 0 and any(
                failed_at - SILENCE_TIMEOUT_SECONDS < process.expires_at <= now for process in processes
            ):
                raise UnavailableError(
                    f"running sites may still be connected to the unreachable replica {name}; "
                    f"repeat the command in {math.ceil(remaining_seconds)} s"
                )

    def get_machine(self, plan: RoundPlan, context: RoundContext) -> RoundMachine:
        """Return the machine of the round of `plan`, with its receipts if that is the current round."""
        view = self._view
        if self._machine is None or self._machine.plan.round_number != plan.round_number:
            self._machine = RoundMachine(
                plan,
                self.table,
                is_revoked=lambda site_id: view.sites[site_id].is_revoked,
                minimum_extension_seconds=view.minimum_extension_seconds,
                history=self._pace_history,
            )
        if (view.round.round_number, view.round.state) == (plan.round_number, RoundState.OPEN):
            self._machine.record_receipts(view.receipts, context)
        return self._machine

    def get_seconds_remaining(self, plan: RoundPlan, site_id: str) -> float:
        """Return the site's time for the open round, which a long download may have extended."""
        seconds = self._view.get_seconds_remaining(plan)
        if any(process.download[0] == plan.round_number for process in self.table.list_processes([site_id])):
            context = self.get_context()
            return max(seconds, self.get_machine(plan, context).get_download_extension(site_id, context))
        return seconds

    def list_awaited_sites(self, plan: RoundPlan, context: RoundContext) -> list[str]:
        """Return the members that the open round waits for."""
        is_current = plan.round_number == self._view.round.round_number
        return self.get_machine(plan, context).list_awaited_sites(context) if is_current else []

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
                self.get_context(),
                poll=poll,
                transfer_size=transfer_size,
                uplink_kilobits_per_second=uplink_kilobits_per_second,
            )

    def record_startup(self, site: AuthenticatedSite) -> None:
        """Record the first request of a process, a second before its first heartbeat."""
        if not self.table.has_process(site.caller):
            self.record_request(site, Phase.CONNECTING)

    def record_poll_end(self, site: AuthenticatedSite, *, transfer_size: int) -> None:
        """The site may have abandoned this poll for another request, whose timeout then stands."""
        key = (site.site_id, site.caller.instance_id)
        if self._connections.get(key) is site.connection:
            self.table.start_timeout(*key, time.monotonic(), is_disconnected=False)
            if transfer_size:
                self.table.start_response(*key, time.monotonic(), size=transfer_size)

    def record_heartbeat_end(self, site: AuthenticatedSite, ends_at: float) -> None:
        self.table.set_heartbeat_end(site.site_id, site.caller.instance_id, ends_at)

    def record_protocol_mismatch(self, identity: CallerIdentity) -> None:
        caller = Caller(**asdict(identity), known_version=None, failure_reason=DeclineReason.OUTDATED_RELEASE)
        self.table.record_request(caller, Phase.CONNECTING, self.get_context())

    async def merge_report(self, report: LivenessReport) -> LivenessResponse:
        self._merge_processes(report.sender, report.processes)
        if report.is_delayed:
            self._disturbed_at = time.monotonic()
        for name in self._unreported_sites.keys() & report.unreachable_peers:
            self._unreported_sites[name].update(item.site_id for item in report.processes)
        sends_table = report.requests_table or report.sender in self._unreachable_peers
        return LivenessResponse(
            observer_id=self.table.observer_id,
            processes=self._list_processes(self.table.iterate_site_ids() if sends_table else ()),
        )

    def _merge_processes(self, peer_name: str, processes: Iterable[ProcessRecord]) -> None:
        self._detect_late_replicas(now := time.monotonic())
        self._contact_times[peer_name] = now
        for process in processes:
            self.table.merge_process(process.shift_times(now))

    async def monitor_sites(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._check_connections())
            for name in self._unreported_sites:
                tasks.create_task(self._report_to_peer(name))

    async def _check_connections(self) -> NoReturn:
        """The kernel closes the connections of a process that exits, which is noticed before any timeout."""
        while True:
            for key in _remove_closed_connections(self._transfer_connections):
                self.table.end_transfer(*key, time.monotonic())
            for key in _remove_closed_connections(self._connections):
                self.table.start_timeout(*key, time.monotonic(), is_disconnected=True)
            self._detect_late_replicas(now := time.monotonic())
            self._checked_at = now
            changed_sites = self.table.take_changed_sites()
            for site_ids in self._unreported_sites.values():
                site_ids |= changed_sites
            self._checked.notify_waiters()
            view = self._view
            is_due = view.get_seconds_to_next_round() == 0
            if is_due or view.round.state is not RoundState.FINISHED:  # The leader needs the key offers.
                await asyncio.sleep(_OPEN_ROUND_INTERVAL_SECONDS)
            else:
                await self._view.round_changed.wait(_IDLE_INTERVAL_SECONDS)

    async def _report_to_peer(self, name: str) -> NoReturn:
        """Send the changes, and the whole table to a peer that has restarted."""
        unreported_sites = self._unreported_sites[name]
        observer_id, sent_at = None, time.monotonic()
        while True:
            await self._checked.wait(_IDLE_INTERVAL_SECONDS)
            is_silent = time.monotonic() > self._contact_times.get(name, -math.inf) + _SILENT_PEER_SECONDS
            is_round_running = self._view.round.state is not RoundState.FINISHED
            # The peer's own reports do not show that this replica can reach it.
            is_probe_due = (
                name in self._unreachable_peers or time.monotonic() > sent_at + _IDLE_INTERVAL_SECONDS
            )
            if not (unreported_sites or is_round_running or is_silent or is_probe_due):
                continue
            site_ids, sent_at = list(unreported_sites), time.monotonic()
            unreported_sites.clear()
            if (response := await self._exchange_reports(name, site_ids)) is None:
                unreported_sites.update(site_ids)
                await asyncio.sleep(_RETRY_SECONDS)
            elif response.observer_id != observer_id:
                observer_id = response.observer_id
                unreported_sites.update(self.table.iterate_site_ids())

    async def _exchange_reports(
        self, name: str, site_ids: Iterable[str], *, requests_table: bool = False
    ) -> LivenessResponse | None:
        """Return None if the peer `name` does not answer."""
        report = LivenessReport(
            sender=self._peers.name,
            processes=self._list_processes(site_ids),
            unreachable_peers=tuple(self._unreachable_peers),
            requests_table=requests_table,
            is_delayed=self._is_delayed,
        )
        try:
            response = await self._peers.call_endpoint(name, REPORT_LIVENESS, report)
        except UnavailableError:
            self._unreachable_peers.setdefault(name, time.monotonic())
            return None
        self._unreachable_peers.pop(name, None)
        self._merge_processes(name, response.processes)
        return response

    def _list_processes(self, site_ids: Iterable[str]) -> tuple[ProcessRecord, ...]:
        """Return the sites' processes, with times relative to now."""
        now = time.monotonic()
        return tuple(item.shift_times(-now) for item in self.table.list_processes(site_ids))


def _remove_closed_connections(connections: dict[T, SiteConnection]) -> list[T]:
    keys = [key for key, connection in connections.items() if not connection.connected]
    for key in keys:
        del connections[key]
    return keys
