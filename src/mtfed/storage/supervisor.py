"""Starts one replica's etcd member when that is safe. journal/safe-rejoin.md describes the protocol."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

import aiohttp

from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths, Service
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.storage.etcd import decisions
from mtfed.storage.etcd.binary import check_cluster_version
from mtfed.storage.etcd.decisions import Attempt, ReplicaReport, Role
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import PeerReports, ReportExchange
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.maintenance import fetch_cluster_version
from mtfed.storage.etcd.member import RunningMember
from mtfed.storage.etcd.membership import Membership, check_generation, promote_learner
from mtfed.storage.etcd.process import EtcdLauncher, describe_cluster, get_member_name
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.metadata import MetadataStore

CatchUp = Callable[[MetadataStore], Awaitable[None]]

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.1
_MAXIMUM_RETRY_SECONDS = 5.0
_LOG_INTERVAL_SECONDS = 30.0
_DUPLICATE_REPORT_SECONDS = 3600.0
_LEADERLESS_TIMEOUT_SECONDS = 15.0
"""Each consecutive expiry adds this much again, so that slow machines get enough time."""


class EtcdSupervisor:
    """Runs the etcd member of the replica in `paths`.

        supervisor = EtcdSupervisor(paths=..., configuration=..., get_addresses=..., session=...)
        peer_application.add_routes(supervisor.routes)
        while True:
            async with supervisor.run(catch_up) as store:
                await supervisor.wait_until_failed()

    `session` presents the replica's certificate, and the peer listener must require one.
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
        self._exchange = ReportExchange(configuration, get_addresses, session)
        self._address = self._exchange.own_address
        self._launcher = EtcdLauncher(paths, configuration, self._disk.etcd_directory)
        self._gateway = self._launcher.create_gateway(session)
        self._has_unusable_data = False
        self.start_failure: str | None = None
        """Why the last attempt failed, until the member has caught up."""
        self._retry_seconds = 0.0
        self._timeout_count = 0
        self._log_times: dict[str, float] = {}
        self.routes = [self._exchange.route]

    @contextlib.asynccontextmanager
    async def run(self, catch_up: CatchUp) -> AsyncIterator[MetadataStore]:
        """Yield the local member's store once it is a caught-up voter and `catch_up` has returned.

        `catch_up` is idempotent: it is retried after an `UnavailableError`, and cancelled if etcd
        fails. With an old or empty disk it also runs before the member starts, through the leader.
        Raise `ConfigurationError` if the replica has been replaced or fenced, or etcd has the wrong version.
        """
        while True:
            await asyncio.sleep(self._retry_seconds)
            self._retry_seconds = min(2 * self._retry_seconds or _POLL_SECONDS, _MAXIMUM_RETRY_SECONDS)
            async with contextlib.AsyncExitStack() as stack:
                try:
                    await self._start_member(stack, catch_up)
                except UnavailableError as error:
                    self._log_state(f"restarting: {error}", logging.WARNING)
                    self.start_failure = f"the metadata store does not start: {error}"
                    continue
                start_time = time.monotonic()
                yield EtcdStore(self._gateway)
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

    async def wait_until_failed(self) -> None:
        """Return when the member must be restarted, by leaving `run` and entering it again."""
        _logger.warning("restarting: %s", await self._member.wait_until_failed())

    async def _start_member(self, stack: contextlib.AsyncExitStack, catch_up: CatchUp) -> None:
        self._check_fence()
        attempt = await asyncio.to_thread(self._create_attempt)
        stack.enter_context(self._exchange.publish_report(ReplicaReport(attempt=attempt)))
        permission = await self._wait_for_permission()
        if isinstance(permission, PeerReports):
            await self._start_without_quorum(stack, permission.reports)
        elif attempt.log is not None and await permission.can_restart(attempt.log):
            _logger.info("the disk is current: restarting the member")
            await self._launch_etcd(stack, Role.VOTER, {})
        else:
            _logger.info("the disk is empty, old or corrupt: catching up, then rejoining as a learner")
            await catch_up(EtcdStore(permission.gateway))
            await self._rejoin_as_learner(stack, permission)
        await self._member.run_unless_failed(self._finish_start(catch_up))
        self.start_failure = None
        self._timeout_count = 0
        self._log_times.clear()
        _logger.info("the member is a voter, and has caught up")

    def _check_fence(self) -> None:
        if self._exchange.is_duplicate:
            self._disk.mark_fenced()
        if self._disk.fence_marker.exists():
            raise ConfigurationError(
                f"this directory is fenced ({self._disk.fence_marker}): it ran while another copy of "
                f"replica {self._address.name} answered at the replica's address. Delete it. To move the "
                "replica, run `mtfed coordinator replace`"
            )

    def _create_attempt(self) -> Attempt:
        self._launcher.probe_ports()
        return Attempt(
            name=self._address.name,
            attempt_id=self._exchange.create_attempt_id(),
            log=None if self._has_unusable_data else self._disk.read_log(),
            is_marked_for_bootstrap=self._disk.bootstrap_marker.exists(),
            follows_failure=self.start_failure is not None,
        )

    async def _wait_for_permission(self) -> Membership | PeerReports:
        """Return the leader that committed the barrier, or an agreed view in which this member starts."""
        while True:
            peers, _ = await asyncio.gather(
                self._exchange.collect_reports(), self._exchange.probe_own_address()
            )
            self._check_fence()
            addresses = self._exchange.get_addresses()
            check_generation(self._address, addresses[self._address.name].generation)
            if not peers.failures:
                peers.reports[0] = self._exchange.update_report(view=decisions.compute_view(peers.reports))
                if self._address.name in decisions.list_first_members(peers.reports):
                    return peers
            state = _describe_reports(peers)
            for name in (report.attempt.name for report in peers.reports if report.role == Role.LEADER):
                # A copy of this directory on another host must not evict the member that the peers use.
                if name not in self._exchange.caller_names:
                    url = self._exchange.advertised_address.get_url(Service.PEER)
                    state = f"waiting for {name} to reach this process at {url}"
                    continue
                membership = self._create_membership(self._exchange.create_gateway(addresses[name]))
                try:
                    cluster_version = await fetch_cluster_version(membership.gateway)
                    check_cluster_version(self._launcher.executable, cluster_version)
                    await membership.register_member()
                except UnavailableError as error:
                    state = f"waiting for a write to commit through {name}: {error}"
                else:
                    return membership
            self._log_state(state, logging.WARNING if state.startswith("halted") else logging.INFO)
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
        token = f"{self._configuration.federation_id}/{self._configuration.epoch}"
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
                await self._member.verify_contents()
                await catch_up(EtcdStore(self._gateway))
                return
            except UnavailableError as error:
                self._log_state(f"waiting to catch up: {error}")
                await asyncio.sleep(5 * _POLL_SECONDS)

    async def _launch_etcd(
        self, stack: contextlib.AsyncExitStack, role: Role, options: Mapping[str, str]
    ) -> None:
        self._exchange.update_report(role=role)
        self._member = RunningMember(
            await stack.enter_async_context(self._launcher.start(options)),
            self._gateway,
            self._exchange,
            leaderless_timeout_seconds=_LEADERLESS_TIMEOUT_SECONDS * (1 + self._timeout_count),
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


def _describe_reports(peers: PeerReports) -> str:
    if peers.failures:
        missing = "; ".join(f"{name} ({reason})" for name, reason in peers.failures.items())
        return f"waiting for a quorum of the other replicas, or for all to answer. Missing: {missing}"
    if not decisions.is_view_agreed(peers.reports):
        return "every replica answers: waiting for a leader, or for all members to stop for a cold start"
    if names := decisions.list_first_members(peers.reports):
        return f"waiting for {', '.join(names)} to elect a leader"
    names = sorted(report.attempt.name for report in peers.reports if report.attempt.log is None)
    return (
        f"halted: the disks of {', '.join(names)} are empty or corrupt, so no majority has the metadata."
        " Run `mtfed coordinator recover` on a surviving replica, or `mtfed coordinator restore`"
    )
