"""Starts one replica's etcd member when that is safe. journal/safe-rejoin.md describes the protocol."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple

import aiohttp
from msgspec.structs import replace

from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.errors import ConfigurationError, FormatError, UnavailableError
from mtfed.storage.etcd import decisions
from mtfed.storage.etcd.binary import check_cluster_version
from mtfed.storage.etcd.comparison import compare_databases
from mtfed.storage.etcd.decisions import Attempt, ReplicaReport, Role
from mtfed.storage.etcd.descriptions import describe_halt, describe_reports, has_lost_majority
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.drain import Drain
from mtfed.storage.etcd.drain_markers import DrainMarkers
from mtfed.storage.etcd.exchange import PeerReports, ReportExchange
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.maintenance import fetch_cluster_version
from mtfed.storage.etcd.member import RunningMember
from mtfed.storage.etcd.membership import Membership, check_generation, promote_learner
from mtfed.storage.etcd.process import EtcdLauncher, describe_cluster, get_member_name
from mtfed.storage.etcd.repair import DatabaseRepair
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.etcd.wal import LogState
from mtfed.storage.legacy import add_missing_checksums
from mtfed.storage.metadata import MetadataStore, verify_entries

CatchUp = Callable[[MetadataStore], Awaitable[None]]

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.1
_MAXIMUM_RETRY_SECONDS = 5.0
_LOG_INTERVAL_SECONDS = 30.0
_DUPLICATE_REPORT_SECONDS = 3600.0
_LEADERLESS_TIMEOUT_SECONDS = 15.0
"""Each consecutive expiry adds this much again, so that slow machines get enough time."""
_HALT_RETRY_SECONDS = 10.0
_COMPARISON_RETRY_SECONDS = 1.0


class _Leader(NamedTuple):
    report: ReplicaReport
    membership: Membership


class EtcdSupervisor:
    """Runs the etcd member of the replica in `paths`.

        supervisor = EtcdSupervisor(paths=..., configuration=..., get_addresses=..., session=...)
        peer_application.add_routes(supervisor.routes)
        while True:
            async with supervisor.run(catch_up) as store:
                await supervisor.wait_until_failed()

    `session` presents the replica's certificate, and the peer listener must require one.
    `get_addresses` returns those of the generations that are known to have run.
    """

    def __init__(
        self,
        *,
        paths: ReplicaPaths,
        configuration: ReplicaConfiguration,
        get_addresses: Callable[[], Sequence[ReplicaAddress]],
        session: aiohttp.ClientSession,
    ) -> None:
        self._configuration = configuration
        self._disk = MemberDisk(paths)
        self._markers = DrainMarkers(paths.metadata_directory)
        self._exchange = ReportExchange(configuration, get_addresses, session, self._markers)
        self.drain = Drain(self._exchange, self._create_membership)
        self._address = self._exchange.own_address
        self._launcher = EtcdLauncher(paths, configuration, self._disk.etcd_directory)
        self._gateway = self._launcher.create_gateway(session)
        self._has_unusable_data = False
        self.start_failure: str | None = None
        """Why the last attempt failed, until the member has caught up."""
        self._retry_seconds = 0.0
        self._failure_count = 0
        self._timeout_count = 0
        self._log_times: dict[str, float] = {}
        self._peer_revisions: set[int] = set()
        """The revisions of the stopped members' databases, as last reported."""
        self._repair = DatabaseRepair(self._disk, self._exchange, session)
        self.routes = [self._exchange.route, *self._repair.routes]

    @contextlib.asynccontextmanager
    async def run(self, catch_up: CatchUp) -> AsyncIterator[MetadataStore]:
        """Yield the local member's store once it is a caught-up voter and `catch_up` has returned.

        `catch_up` is idempotent: it is retried after an `UnavailableError`, and cancelled if etcd
        fails. With an old or empty disk it also runs before the member starts, through the leader.
        Raise `ConfigurationError` if the replica has been replaced or fenced, or etcd has the wrong version.
        """
        while True:
            await self.drain.stay_drained()
            await asyncio.sleep(self._retry_seconds)
            self._retry_seconds = min(2 * self._retry_seconds or _POLL_SECONDS, _MAXIMUM_RETRY_SECONDS)
            async with contextlib.AsyncExitStack() as stack:
                try:
                    await self._start_member(stack, catch_up)
                except UnavailableError as error:
                    self._log_state(f"restarting: {error}", logging.WARNING)
                    self._record_failure(str(error))
                    self._failure_count += 1
                    continue
                start_time = time.monotonic()
                yield self._member.confirmed_store
                # On a full disk etcd starts, and exits at its next large write.
                if time.monotonic() - start_time > _MAXIMUM_RETRY_SECONDS:
                    self._retry_seconds = 0.0
                return

    def describe_duplicate(self) -> str | None:
        """Describe the copy of this replica that ran in the last hour, if one did."""
        duplicate = self._exchange.last_duplicate
        if duplicate is None or time.monotonic() - duplicate.monotonic_time > _DUPLICATE_REPORT_SECONDS:
            return None
        return (
            f"a second process ran as {self._address.name} on {duplicate.host} and was fenced; "
            "delete that copy of the replica's directory"
        )

    def describe_halt(self) -> str | None:
        return describe_halt(self._exchange.last_reports)

    async def is_member_needed(self) -> bool:
        """Whether the member votes, one that is not drained does not, and the others are no quorum."""
        return await self._exchange.is_member_needed()

    def get_drain_markers(self) -> dict[str, str]:
        return dict(self._markers.attempt_ids)

    async def wait_until_failed(self) -> None:
        """Return when the member must be restarted or drained, by leaving `run` and entering it again."""
        try:
            await self._member.run_unless_failed(self.drain.wait_for_request())
        except UnavailableError as error:
            _logger.error("restarting: %s", error)

    async def _start_member(self, stack: contextlib.AsyncExitStack, catch_up: CatchUp) -> None:
        self._check_fence()
        attempt = await asyncio.to_thread(self._create_attempt)
        stack.enter_context(self._exchange.publish_report(ReplicaReport(attempt=attempt)))
        permission = await self._wait_for_permission()
        if isinstance(permission, PeerReports):
            await self._start_without_quorum(stack, permission.reports)
        elif (
            attempt.log is not None
            and attempt.log.last_index >= attempt.applied_index  # Otherwise the log may have been truncated.
            and await permission.membership.can_restart(attempt.log)
        ):
            if decisions.needs_database_copy(attempt.log, permission.report.snapshot_index):
                await self._verify_leader(permission, attempt.log)
            _logger.info("the disk is current: restarting the member")
            await self._launch_etcd(stack, Role.VOTER, {})
        else:
            await self._verify_leader(permission)
            _logger.info("the disk is empty, old or corrupt: catching up, then rejoining as a learner")
            await catch_up(EtcdStore(permission.membership.gateway))
            await self._rejoin_as_learner(stack, permission.membership)
        await self._member.run_unless_failed(self._finish_start(catch_up))
        self.start_failure, self.drain.has_served = None, True
        self._exchange.is_halted = False
        self._failure_count = self._timeout_count = 0
        self._log_times.clear()
        _logger.info("the member is a voter, and has caught up")

    def _check_fence(self) -> None:
        if self._exchange.is_duplicate:
            self._disk.mark_fenced()
        if self._disk.has_marker(self._disk.fence_marker):
            raise ConfigurationError(
                f"this directory is fenced ({self._disk.fence_marker}): it ran while another copy of "
                f"replica {self._address.name} answered at the replica's address. Delete it. To move the "
                "replica, run `mtfed coordinator replace`"
            )

    def _create_attempt(self) -> Attempt:
        self._launcher.probe_ports()
        self._disk.reset_token()
        attempt = Attempt(
            name=self._address.name,
            attempt_id=self._exchange.create_attempt_id(),
            log=None,
            is_marked_for_bootstrap=self._disk.has_marker(self._disk.bootstrap_marker),
            failure_count=self._failure_count,
        )
        return attempt if self._has_unusable_data else self._examine_disk(attempt)

    def _examine_disk(self, attempt: Attempt) -> Attempt:
        """Return `attempt` with the usable parts of the disk."""
        log = database = None
        try:
            if (log := self._disk.read_log()) is None:
                return attempt
            database = self._disk.verify_database(self._peer_revisions)
            self._disk.verify_snapshot(log, database)
        except FormatError as error:
            self._log_state(f"the disk is corrupt: {error}", logging.WARNING)
            # An intact database from before the snapshot is what a power loss leaves of an unflushed one.
            is_outdated = database is not None and database.applied_index > 0
            is_trusted = is_outdated or self._disk.has_unconfirmed_copy()
            return replace(attempt, log_without_database=log, is_log_trusted=is_trusted)
        applied_index, epoch = database.applied_index, database.epoch
        if epoch is not None and epoch < self._configuration.epoch:
            message = f"the disk is of epoch {epoch}, but the replica of epoch {self._configuration.epoch}"
            self._log_state(message, logging.WARNING)
            return attempt
        digests = tuple(database.digests.items())
        return replace(attempt, log=log, applied_index=applied_index, database_digests=digests)

    async def _verify_leader(self, leader: _Leader, current_log: LogState | None = None) -> None:
        """Raise `UnavailableError` unless the leader's database may replace this member's.

        If it is disputed, extend `current_log`. The next attempt then needs no copy, and decides the dispute.
        """
        name, gateway = leader.report.attempt.name, leader.membership.gateway
        comparison = await compare_databases(gateway, self._exchange.list_peer_gateways(name))
        if not comparison.is_confirmed:
            message = f"no majority confirms the database of {name}, so it is not copied"
            if current_log is None or not comparison.different_count:
                raise UnavailableError(message)
            try:
                await self._repair.extend_log(current_log, name)
            except UnavailableError as error:
                raise UnavailableError(f"{message}; {error}") from error
            raise UnavailableError(f"the database of {name} is disputed, so its log was fetched instead")
        await verify_entries(EtcdStore(gateway))

    async def _wait_for_permission(self) -> _Leader | PeerReports:
        """Return the leader that committed the barrier, or an agreed view in which this member starts."""
        retry_time = time.monotonic() + _HALT_RETRY_SECONDS
        replica_count, peers = len(self._configuration.replicas), PeerReports([], {})
        while True:
            earlier_reports = peers.reports[1:]
            peers, _ = await asyncio.gather(
                self._exchange.collect_reports(), self._exchange.probe_own_address()
            )
            self._check_fence()
            addresses = self._exchange.get_addresses()
            check_generation(self._address, addresses[self._address.name].generation)
            if not peers.failures:
                peers.reports[0] = self._exchange.update_report(view=decisions.compute_view(peers.reports))
                self._peer_revisions = {
                    max(dict(item.attempt.database_digests), default=0) for item in peers.reports
                }
                if self._address.name in decisions.list_first_members(peers.reports):
                    return peers
                copy = decisions.plan_database_copy(peers.reports)
                if copy is not None and copy.receiver_name == self._address.name:
                    await self._repair.copy_database(copy.source)
                    raise UnavailableError(f"the corrupt database was replaced by that of {copy.source.name}")
                replay = decisions.plan_log_replay(peers.reports)
                if replay is not None and replay.name == self._address.name:
                    await self._repair.replay_log(replay)
                    raise UnavailableError(
                        f"the log was applied up to index {replay.commit_index} for a peer"
                    )
            state, is_halted = describe_reports(peers), has_lost_majority(peers)
            self._exchange.is_halted |= is_halted
            if is_halted and peers.reports[0].attempt.log is None and time.monotonic() > retry_time:
                # The disk is examined again, because the cause of its failure may have ended.
                self._has_unusable_data = False
                raise UnavailableError(state)
            if (markers := decisions.select_confirmed_markers(peers.reports[1:], replica_count)) is not None:
                markers.pop(self._address.name, None)
                self._markers.replace_markers(markers)
            for report in (report for report in peers.reports if report.role == Role.LEADER):
                name = report.attempt.name
                # A copy of this directory on another host must not evict the member that the peers use.
                if name not in self._exchange.caller_names:
                    url = self._exchange.advertised_address.get_url(Service.PEER)
                    state = f"waiting for {name} to reach this process at {url}"
                    continue
                if not decisions.is_drain_ended(
                    self._address.name, earlier_reports, peers.reports[1:], replica_count
                ):
                    state = "waiting for a running majority to confirm that this replica is not drained"
                    continue
                membership = self._create_membership(self._exchange.create_gateway(addresses[name]))
                try:
                    cluster_version = await fetch_cluster_version(membership.gateway)
                    check_cluster_version(self._launcher.executable, cluster_version)
                    await membership.register_member()
                except UnavailableError as error:
                    state = f"waiting for a write to commit through {name}: {error}"
                else:
                    return _Leader(report, membership)
            self._log_state(state, logging.WARNING if is_halted else logging.INFO)
            await asyncio.sleep(_POLL_SECONDS)

    async def _start_without_quorum(
        self, stack: contextlib.AsyncExitStack, reports: list[ReplicaReport]
    ) -> None:
        if not decisions.can_bootstrap(reports):
            _logger.info("cold start of %s", ", ".join(decisions.list_first_members(reports)))
            await self._launch_etcd(stack, Role.VOTER, {})
            return
        _logger.info("bootstrapping a new cluster")
        await asyncio.to_thread(self._disk.delete_etcd_data)
        self._has_unusable_data = False
        addresses = self._exchange.get_addresses().values()
        peer_urls = {get_member_name(address): address.get_url(Service.ETCD_PEER) for address in addresses}
        token = self._configuration.cluster_name
        options = {**describe_cluster(peer_urls, is_new=True), "initial-cluster-token": token}
        await self._launch_etcd(stack, Role.VOTER, options)

    async def _rejoin_as_learner(self, stack: contextlib.AsyncExitStack, membership: Membership) -> None:
        await asyncio.to_thread(self._disk.begin_rejoin)
        self._has_unusable_data = False
        member_id, peer_urls = await membership.replace_member(self._exchange.is_reachable)
        await self._launch_etcd(stack, Role.LEARNER, describe_cluster(peer_urls, is_new=False))
        await self._member.run_unless_failed(self._wait_for_promotion(member_id, membership.gateway))

    async def _wait_for_promotion(self, member_id: int, leader: Gateway) -> None:
        for gateway in itertools.chain([leader], itertools.cycle(self._exchange.list_peer_gateways())):
            status = await self._member.wait_for_status()
            if status.header.member_id != member_id:
                raise UnavailableError("etcd read an outdated member list from a peer")
            try:
                if status.is_learner:
                    await promote_learner(gateway, member_id)
                return
            except UnavailableError as error:
                self._log_state(f"waiting for the promotion of the learner: {error}")
                await asyncio.sleep(_POLL_SECONDS)

    async def _finish_start(self, catch_up: CatchUp) -> None:
        while True:
            status = await self._member.wait_for_status()
            if status.is_learner:  # It has not applied its promotion yet.
                await asyncio.sleep(_POLL_SECONDS)
                continue
            try:
                await asyncio.to_thread(self._disk.remove_markers)
                await self._create_membership(self._gateway).register_member(
                    applied_index=status.raft_applied_index
                )
                await self._confirm_contents()
                await add_missing_checksums(self._member.store)
                await catch_up(self._member.confirmed_store)
                return
            except UnavailableError as error:
                self._log_state(f"waiting to catch up: {error}")
                await asyncio.sleep(5 * _POLL_SECONDS)

    async def _confirm_contents(self) -> None:
        """Wait for a majority's confirmation. A dispute causes no writes, which would force a snapshot."""
        while not (comparison := await self._member.compare_contents()).is_confirmed:
            if not comparison.different_count:
                raise UnavailableError("too few members answer to confirm the database")
            message = "the member's database differs from a peer's, and no majority confirms either"
            self._record_failure(message)
            self._log_state(message, logging.WARNING)
            await asyncio.sleep(_COMPARISON_RETRY_SECONDS)

    def _record_failure(self, message: str) -> None:
        self.start_failure = f"the metadata store does not start: {message}"

    async def _launch_etcd(
        self, stack: contextlib.AsyncExitStack, role: Role, options: Mapping[str, str]
    ) -> None:
        if not await asyncio.to_thread(self._disk.renew_token):
            raise UnavailableError("the disk has been exchanged since its log was examined")
        await asyncio.to_thread(self._disk.track_database)
        database_inode = await asyncio.to_thread(self._disk.find_database_inode)
        self._exchange.update_report(role=role)
        self._member = RunningMember(
            await stack.enter_async_context(self._launcher.start(options)),
            self._gateway,
            self._exchange,
            self._disk,
            leaderless_timeout_seconds=_LEADERLESS_TIMEOUT_SECONDS * (1 + self._timeout_count),
            database_inode=database_inode,
        )
        stack.push_async_callback(self._close_member)

    async def _close_member(self) -> None:
        self._has_unusable_data = self._member.has_unusable_data
        self._timeout_count += self._member.has_timed_out
        await self._member.close()

    def _create_membership(self, gateway: Gateway) -> Membership:
        return Membership(gateway, self._address, len(self._configuration.replicas))

    def _log_state(self, message: str, level: int = logging.INFO) -> None:
        """Log `message`, unless it was logged recently."""
        now = time.monotonic()
        self._log_times = {
            text: logged for text, logged in self._log_times.items() if now - logged < _LOG_INTERVAL_SECONDS
        }
        if message not in self._log_times:
            self._log_times[message] = now
            _logger.log(level, "%s", message)
