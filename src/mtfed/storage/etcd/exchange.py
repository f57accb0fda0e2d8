"""The exchange of reports and addresses between supervisors, which needs no quorum."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from mtfed.protocol.base import Name, PositiveCount, Struct, decode, encode
from mtfed.protocol.client import call_endpoint
from mtfed.protocol.cluster import AddressBook, ReplicaAddress, ReplicaConfiguration, Service, get_majority
from mtfed.protocol.endpoint import CONTENT_TYPE, Endpoint
from mtfed.protocol.errors import FormatError, RequestError, StorageError, UnavailableError
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage.etcd.decisions import ReplicaReport, Role, create_drained_report, is_return_deferred
from mtfed.storage.etcd.drain_markers import DrainMarkers
from mtfed.storage.etcd.gateway import Gateway

_TIMEOUT_SECONDS = 3.0


class PeerState(Struct, frozen=True, kw_only=True):
    format_version: Literal[5] = 5
    """Replicas of different versions would start by different rules."""
    federation_id: str
    epoch: PositiveCount
    name: Name
    generation: PositiveCount
    addresses: tuple[ReplicaAddress, ...]
    """Where the sender calls each replica."""
    confirmed_addresses: tuple[ReplicaAddress, ...]
    report: ReplicaReport | None


EXCHANGE_REPORTS = Endpoint("/supervisor/report", PeerState, PeerState)


@dataclass(frozen=True)
class PeerReports:
    reports: list[ReplicaReport]
    """This replica's own report is the first. A drained peer has one if this replica has its marker."""
    failures: dict[str, str]
    """The reason for each missing report, by replica name."""


@dataclass(frozen=True)
class Duplicate:
    host: str | None
    monotonic_time: float


class ReportExchange:
    """Publishes this replica's report, and collects those of the other replicas."""

    def __init__(
        self,
        configuration: ReplicaConfiguration,
        get_addresses: Callable[[], Sequence[ReplicaAddress]],
        session: aiohttp.ClientSession,
        markers: DrainMarkers,
    ) -> None:
        self._report: ReplicaReport | None = None
        self._markers = markers
        self._undrained_report_counts: Counter[str] = Counter()
        self._ended_drain_ids: dict[str, str] = {}
        """By peer name, its marker at its last report that was not `DRAINED`."""
        self.route = web.post(EXCHANGE_REPORTS.path, self._handle_exchange)
        self._configuration = configuration
        self._get_addresses = get_addresses
        self._session = session
        self._book = AddressBook(configuration)
        self.own_address = configuration.get_own_address()
        self.advertised_address = self.own_address
        """The address at which the peers call this replica, which its own file may contradict."""
        self.caller_names: set[str] = set()
        """The peers that have reached this process at `advertised_address` in the current attempt."""
        self.is_duplicate = False
        """Whether another process of this replica has answered at `advertised_address`."""
        self.last_duplicate: Duplicate | None = None
        """The last other process of this replica that found this one at `advertised_address`."""
        self.last_reports = PeerReports([], {})
        """The result of the last `collect_reports`."""
        self.is_halted = False
        """Whether no majority has had the metadata since the member last ran. No replacement can join."""
        self._readmitted_names: set[str] = set()
        self._process_id = secrets.token_hex(16)
        self._callbacks: dict[str, asyncio.Task[bool]] = {}

    @property
    def has_missing_peer(self) -> bool:
        return bool(self.last_reports.failures or self._markers.attempt_ids)

    def create_attempt_id(self) -> str:
        """Return a unique ID that also identifies this process."""
        return self._process_id + secrets.token_hex(16)

    def get_addresses(self) -> dict[str, ReplicaAddress]:
        """Return the newest known address of each replica, by name."""
        self._book.confirm_addresses(self._get_addresses())
        return dict(self._book.addresses)

    def is_replaced(self) -> bool:
        return self.get_addresses()[self.own_address.name].generation > self.own_address.generation

    def create_gateway(self, address: ReplicaAddress) -> Gateway:
        return Gateway(self._session, address.get_url(Service.ETCD_CLIENT))

    def list_peer_gateways(self, name: str | None = None) -> list[Gateway]:
        """Return the gateways of all replicas but `name`, which defaults to this one."""
        name = name or self.own_address.name
        return [
            self.create_gateway(address) for address in self.get_addresses().values() if address.name != name
        ]

    @contextlib.contextmanager
    def publish_report(self, report: ReplicaReport) -> Iterator[None]:
        self._report = report
        self._markers.load_markers(address.name for address in self._list_peer_addresses())
        self.caller_names.clear()
        try:
            yield
        finally:
            self._report = None

    def update_report(self, **changes: object) -> ReplicaReport:
        assert self._report is not None
        self._report = replace(self._report, **changes)
        return self._add_markers(self._report)

    def is_stopped_in(self, attempt_id: str) -> bool:
        """Whether the member has not run since the attempt `attempt_id` began."""
        report = self._report
        return report is not None and (report.attempt.attempt_id, report.role) == (attempt_id, Role.STOPPED)

    async def collect_reports(self) -> PeerReports:
        addresses = self._list_peer_addresses()
        results = await asyncio.gather(*map(self._fetch_peer_report, addresses))
        assert self._report is not None
        own_report = self._add_markers(self._report)
        self.last_reports = peers = PeerReports([own_report], {})
        for address, result in zip(addresses, results, strict=True):
            if self._book.addresses[address.name] != address:
                peers.failures[address.name] = "it has been replaced"
            elif attempt_id := own_report.drain_markers.get(address.name):
                peers.reports.append(create_drained_report(address.name, attempt_id))
            elif isinstance(result, str):
                peers.failures[address.name] = result
            elif result.role is Role.DRAINED:
                peers.failures[address.name] = "it is drained, and this replica has no record of that"
            else:
                peers.reports.append(result)
        return peers

    async def is_reachable(self, name: str) -> bool:
        return isinstance(await self._fetch_peer_report(self.get_addresses()[name]), ReplicaReport)

    async def is_member_needed(self) -> bool:
        addresses = [
            item for item in self._list_peer_addresses() if item.name not in self._markers.attempt_ids
        ]
        results = await asyncio.gather(*map(self._fetch_peer_report, addresses))
        voter_count = sum(isinstance(item, ReplicaReport) and item.role.is_voting for item in results)
        is_voting = self._report is not None and self._report.role.is_voting
        return is_voting and voter_count < min(len(results), get_majority(len(self._book.addresses)))

    async def probe_own_address(self) -> None:
        """Set `is_duplicate` if the process that the peers reach is not this one."""
        report = await self._fetch_report(self.advertised_address)
        self.is_duplicate |= isinstance(report, ReplicaReport) and self._is_from_other_process(report)

    def _is_from_other_process(self, report: ReplicaReport) -> bool:
        return not report.attempt.attempt_id.startswith(self._process_id)

    def _is_own_generation(self, replica: ReplicaAddress | PeerState) -> bool:
        return (replica.name, replica.generation) == (self.own_address.name, self.own_address.generation)

    def _list_peer_addresses(self) -> list[ReplicaAddress]:
        return [address for name, address in self.get_addresses().items() if name != self.own_address.name]

    def _add_markers(self, own_report: ReplicaReport) -> ReplicaReport:
        return replace(own_report, drain_markers=dict(self._markers.attempt_ids))

    async def _fetch_peer_report(self, address: ReplicaAddress) -> ReplicaReport | str:
        """Also update the peer's marker.

        Only the answer from the peer's address adds one, and only if no other report came in the meantime,
        which may be the newer one. A stopped member adds none here: its other markers may be outdated.
        """
        previous_count = self._undrained_report_counts[address.name]
        if isinstance(report := await self._fetch_report(address), str):
            return report
        if report.role is not Role.DRAINED:
            self._record_undrained_report(report)
        elif (
            previous_count == self._undrained_report_counts[address.name]
            and self._report is not None
            and self._report.role.is_voting
        ):
            with contextlib.suppress(StorageError):  # The peer sees that from this replica's report.
                self._markers.add_marker(address.name, report.attempt.attempt_id)
        return report

    def _record_undrained_report(self, report: ReplicaReport) -> None:
        name, markers = report.attempt.name, self._markers.attempt_ids
        self._undrained_report_counts[name] += 1
        if name not in markers:
            return
        self._ended_drain_ids[name] = markers[name]
        silent_markers = dict(markers.items() - self._ended_drain_ids.items())
        if is_return_deferred(report, silent_markers, self.last_reports.reports[1:]):
            return
        with contextlib.suppress(StorageError):  # The marker stays in the report, and the peer waits.
            self._markers.delete_marker(name)

    async def _fetch_report(self, address: ReplicaAddress) -> ReplicaReport | str:
        """Return the replica's report, or the reason why there is none."""
        url = address.get_url(Service.PEER)
        try:
            peer_state = await call_endpoint(
                self._session,
                url,
                EXCHANGE_REPORTS,
                self._get_own_state(address.name),
                timeout_seconds=_TIMEOUT_SECONDS,
            )
        except (UnavailableError, RequestError) as error:
            return str(error)
        if not self._accept_peer_state(peer_state):
            return f"{url} belongs to federation {peer_state.federation_id}, epoch {peer_state.epoch}"
        if (peer_state.name, peer_state.generation) != (address.name, address.generation):
            return f"{url} is replica {peer_state.name}, generation {peer_state.generation}"
        self.advertised_address = next(
            filter(self._is_own_generation, peer_state.addresses), self.own_address
        )
        return peer_state.report or "its supervisor is restarting"

    async def _handle_exchange(self, request: web.Request) -> web.Response:
        try:
            caller = decode(await request.read(), PeerState)
        except FormatError as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        if self._accept_peer_state(caller) and caller.report is not None:
            self.caller_names.add(caller.name)
            if self._is_own_generation(caller) and self._is_from_other_process(caller.report):
                self.last_duplicate = Duplicate(request.remote, time.monotonic())
            elif caller.report.role is Role.DRAINED:
                self._start_callback(caller.name)
            else:
                self._record_undrained_report(caller.report)
                if caller.report.role is Role.STOPPED and self._report and self._report.role is Role.LEADER:
                    self._start_callback(caller.name)
        return web.Response(body=encode(self._get_own_state(caller.name)), content_type=CONTENT_TYPE)

    def _start_callback(self, name: str) -> None:
        """A starting or draining replica waits for a call, and the periodic one takes seconds."""
        if name in self._book.addresses and (name not in self._callbacks or self._callbacks[name].done()):
            self._callbacks[name] = create_shared_task(self.is_reachable(name))

    def _list_joined_addresses(self) -> list[ReplicaAddress]:
        return [self.own_address, *self._get_addresses()]

    def _get_own_state(self, receiver_name: str) -> PeerState:
        """During a halt, the receiver is told only of a successor that has joined."""
        confirmed = [
            item
            for item in self._book.confirmed.values()
            if not self.is_halted or item.name != receiver_name or item in self._list_joined_addresses()
        ]
        return PeerState(
            federation_id=self._configuration.federation_id,
            epoch=self._configuration.epoch,
            name=self.own_address.name,
            generation=self.own_address.generation,
            addresses=tuple(self.get_addresses().values()),
            confirmed_addresses=tuple(confirmed),
            report=self._report and self._add_markers(self._report),
        )

    def _accept_peer_state(self, peer_state: PeerState) -> bool:
        """Learn the sender's addresses, unless it belongs to another cluster."""
        configuration = self._configuration
        if (peer_state.federation_id, peer_state.epoch) != (configuration.federation_id, configuration.epoch):
            return False
        if not self.is_halted:
            self._readmitted_names.clear()
        elif peer_state.report is not None and peer_state.report.attempt.log is not None:
            self._readmit_predecessor(peer_state)
        self._book.confirm_addresses(
            item for item in peer_state.confirmed_addresses if item.name not in self._readmitted_names
        )
        return True

    def _readmit_predecessor(self, sender: PeerState) -> None:
        """Prefer a replaced generation that has the metadata to a successor that has never joined."""
        current = self._book.addresses.get(sender.name)
        joined_generations = [
            item.generation for item in self._list_joined_addresses() if item.name == sender.name
        ]
        if (
            current is not None
            and max(joined_generations, default=0) <= sender.generation < current.generation
        ):
            address = next(item for item in sender.confirmed_addresses if item.name == sender.name)
            self._book.addresses[sender.name] = self._book.confirmed[sender.name] = address
            self._readmitted_names.add(sender.name)
