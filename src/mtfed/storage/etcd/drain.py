"""Leaving the cluster so that the other replicas can restart without this one. See journal/drain.md."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable

from mtfed.protocol.cluster import get_majority
from mtfed.protocol.errors import MtfedError, UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.etcd.decisions import ReplicaReport, Role, create_drained_attempt
from mtfed.storage.etcd.exchange import PeerReports, ReportExchange
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.maintenance import fetch_status
from mtfed.storage.etcd.membership import Membership

_POLL_SECONDS = 0.05
_IDLE_POLL_SECONDS = 3.0
_REQUEST_TIMEOUT_SECONDS = 20.0
_EXIT_TIMEOUT_SECONDS = 8.0
"""A container runtime kills a process 10 s after SIGTERM."""

_logger = logging.getLogger(__name__)


class Drain:
    """A drain lasts until the process ends. The replica's next start ends it at the other replicas."""

    def __init__(self, exchange: ReportExchange, create_membership: Callable[[Gateway], Membership]) -> None:
        self._exchange = exchange
        self._create_membership = create_membership
        self._is_requested = asyncio.Event()
        self._outcome: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()
        """That of the current request: None, or the cause of its failure."""
        self.has_served = False
        """Whether this process has been the replica's member, which a copy of its directory never is."""
        self.is_complete = False

    @property
    def is_requested(self) -> bool:
        return self._is_requested.is_set()

    async def request_drain(self) -> None:
        """Return once the replica is drained. After an `UnavailableError` it stays or rejoins."""
        if not self._is_requested.is_set():
            _require_running_peers(await self._exchange.collect_reports())
        self._is_requested.set()
        if failure := await asyncio.shield(self._outcome):
            raise UnavailableError(failure)

    async def wait_for_request(self) -> None:
        await self._is_requested.wait()

    async def stay_drained(self) -> None:
        """Call it while the member is stopped. It returns only without a request, or if that fails."""
        if not self._is_requested.is_set():
            return
        with self._publish_report():
            failure = await self._try_drain(_REQUEST_TIMEOUT_SECONDS)
            self._outcome.set_result(failure)
            while failure is None:  # A peer that has rejoined adds its marker again.
                await asyncio.sleep(_IDLE_POLL_SECONDS)
                await self._exchange.collect_reports()
        self._is_requested.clear()
        self._outcome = asyncio.get_running_loop().create_future()

    @contextlib.asynccontextmanager
    async def drain_on_cancellation(self) -> AsyncIterator[None]:
        """Enclose every run of the member. A drain that fails is only logged."""
        try:
            yield
        except asyncio.CancelledError:
            if self.has_served and not self.is_complete:
                with self._publish_report():
                    await self._try_drain(_EXIT_TIMEOUT_SECONDS)
            raise

    def _publish_report(self) -> contextlib.AbstractContextManager[None]:
        """The report is that of a stopped member, which adopts no view and so allows no cold start."""
        attempt = create_drained_attempt(self._exchange.own_address.name, self._exchange.create_attempt_id())
        return self._exchange.publish_report(ReplicaReport(attempt=attempt))

    async def _try_drain(self, timeout_seconds: float) -> str | None:
        """Return the cause of a failure. The work has its own task, because the caller's may be cancelled."""
        task = asyncio.create_task(self._drain_member())
        try:
            await asyncio.wait([task], timeout=timeout_seconds)
            if not task.done():
                raise UnavailableError(f"the other replicas did not record it within {timeout_seconds:g} s")
            task.result()
        except MtfedError as error:
            _logger.warning("the replica is not drained: %s", error)
            return str(error)
        finally:
            await cancel_tasks([task])
        self.is_complete = True
        _logger.info("the replica is drained: the other replicas can restart without it")
        return None

    async def _drain_member(self) -> None:
        while not await self._commit_barrier():
            await asyncio.sleep(_POLL_SECONDS)
        attempt = self._exchange.update_report(role=Role.DRAINED).attempt
        while True:
            _require_running_peers(peers := await self._exchange.collect_reports())
            if all(
                report.role is Role.DRAINED or report.drain_markers.get(attempt.name) == attempt.attempt_id
                for report in peers.reports
            ):
                return
            await asyncio.sleep(_POLL_SECONDS)

    async def _commit_barrier(self) -> bool:
        """Return whether a write has committed without this member, so that the others have every entry."""
        _require_running_peers(peers := await self._exchange.collect_reports())
        addresses = self._exchange.get_addresses()
        for name in (report.attempt.name for report in peers.reports if report.role.is_voting):
            gateway = self._exchange.create_gateway(addresses[name])
            with contextlib.suppress(UnavailableError):
                # If this member was the leader, a follower would forward the write to it and time out.
                if (status := await fetch_status(gateway)).leader == status.header.member_id:
                    await self._create_membership(gateway).register_member()
                    return True
        return False


def _require_running_peers(peers: PeerReports) -> None:
    reports = peers.reports[1:]
    missing_names = [
        *peers.failures,
        *(item.attempt.name for item in reports if not item.role.is_voting and item.role is not Role.DRAINED),
    ]
    if missing_names:
        raise UnavailableError(f"these replicas do not run: {', '.join(sorted(missing_names))}")
    if sum(report.role.is_voting for report in reports) < get_majority(len(peers.reports)):
        raise UnavailableError("the other replicas that are not drained are no majority")
