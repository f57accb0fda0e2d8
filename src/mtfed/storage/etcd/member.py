"""A started etcd member, and the checks that decide when it must stop."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Coroutine
from typing import Any

from mtfed.protocol.errors import StorageError, UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.etcd.comparison import Comparison, compare_databases
from mtfed.storage.etcd.confirmation import ConfirmedStore, RevisionConfirmer
from mtfed.storage.etcd.decisions import Role, is_blocking_cold_start
from mtfed.storage.etcd.disk import MemberDisk
from mtfed.storage.etcd.exchange import ReportExchange
from mtfed.storage.etcd.full_disk import monitor_free_space
from mtfed.storage.etcd.gateway import Gateway
from mtfed.storage.etcd.maintenance import Status, fetch_status
from mtfed.storage.etcd.packet_loss import monitor_replication
from mtfed.storage.etcd.process import EtcdProcess
from mtfed.storage.etcd.store import EtcdStore
from mtfed.storage.legacy import reclaim_space
from mtfed.storage.metadata import verify_entries

_logger = logging.getLogger(__name__)
_STATUS_POLL_SECONDS = 0.05
_HEALTH_INTERVAL_SECONDS = 1.5
_GENERATION_INTERVAL_SECONDS = 3.0
_DISK_INTERVAL_SECONDS = 1.0
_COMPARISON_INTERVAL_SECONDS = 60.0
_DISPUTE_INTERVAL_SECONDS = 3.0
_DISPUTE_COUNT_LIMIT = 3
_COPY_INTERVAL_SECONDS = 10.0


class RunningMember:
    """Watches `process`, and keeps the role in the exchange's report current, until `close`."""

    def __init__(
        self,
        process: EtcdProcess,
        gateway: Gateway,
        exchange: ReportExchange,
        disk: MemberDisk,
        *,
        leaderless_timeout_seconds: float,
        database_inode: int | None,
    ) -> None:
        """`database_inode` is that from before the start of `process`, or None if it had no database."""
        self._process = process
        self._gateway = gateway
        self._exchange = exchange
        self._disk = disk
        self._corruption: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._is_outvoted = False
        self._is_leader = False
        self._applied_index = 0
        self.store = EtcdStore(gateway, self._report_corruption)
        """A corrupt record fails the member. The check of the stopped database then decides on its data."""
        self._confirmer = RevisionConfirmer(lambda: [gateway, *exchange.list_peer_gateways()])
        self.confirmed_store = ConfirmedStore(self.store, self._confirmer)
        """It serves once `compare_contents` has confirmed the database."""
        self.has_timed_out = False
        """Whether it had no leader for `leaderless_timeout_seconds` while every replica answered."""
        self._watchers: list[asyncio.Future[str]] = [
            self._corruption,
            asyncio.create_task(self._watch_exit()),
            asyncio.create_task(self._watch_leader(leaderless_timeout_seconds)),
            asyncio.create_task(self._watch_contents()),
            asyncio.create_task(self._confirmer.follow_members(self.compare_contents)),
            asyncio.create_task(self._watch_copies(database_inode)),
            asyncio.create_task(self._watch_identity()),
            asyncio.create_task(self._watch_disk()),
            asyncio.create_task(monitor_free_space(process, disk, exchange, lambda: self._applied_index)),
            asyncio.create_task(
                monitor_replication(process, gateway, exchange.list_peer_gateways, lambda: self._is_leader)
            ),
        ]

    @property
    def has_unusable_data(self) -> bool:
        return self._process.output.has_unusable_data or self._is_outvoted

    async def close(self) -> None:
        await cancel_tasks(self._watchers)
        await self._confirmer.close()

    async def wait_until_failed(self) -> str:
        """Return the reason why the member must be restarted."""
        finished, _ = await asyncio.wait(self._watchers, return_when=asyncio.FIRST_COMPLETED)
        return finished.pop().result()

    async def run_unless_failed(self, coroutine: Coroutine[None, None, None]) -> None:
        """Await `coroutine`. If the member fails first, cancel it and raise `UnavailableError`."""
        task = asyncio.create_task(coroutine)
        try:
            futures: list[asyncio.Future[Any]] = [task, *self._watchers]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if not task.done():
                raise UnavailableError(await self.wait_until_failed())
            task.result()
        finally:
            await cancel_tasks([task])

    async def wait_for_status(self) -> Status:
        """Wait until the member has applied an entry that was proposed after it started."""
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._refresh_status()
            await asyncio.sleep(_STATUS_POLL_SECONDS)

    async def compare_contents(self, *, waits_for_all: bool = False) -> Comparison:
        """Compare the database with the peers'. Fail the member and raise if it is shown to be corrupt."""
        comparison = await compare_databases(
            self._gateway, self._exchange.list_peer_gateways(), waits_for_all=waits_for_all
        )
        if comparison.is_outvoted and not await self._may_be_outvoted_by_copy():
            self._is_outvoted = True
            error = UnavailableError("it differs from that of a majority")
            self._report_corruption(error)
            raise error
        if comparison.different_count:
            await verify_entries(self.store)
        if comparison.is_confirmed:
            self._confirmer.confirm_revision(comparison.revision)
        return comparison

    async def _may_be_outvoted_by_copy(self) -> bool:
        await asyncio.sleep(2 * _DISK_INTERVAL_SECONDS)  # Until then a peer may not have noticed its copy.
        reports = (await self._exchange.collect_reports()).reports[1:]
        if any(report.has_unconfirmed_copy for report in reports):
            return True
        # A peer that has deleted its copy meanwhile is no longer counted.
        return not (await compare_databases(self._gateway, self._exchange.list_peer_gateways())).is_outvoted

    def _report_corruption(self, error: UnavailableError) -> None:
        if not self._corruption.done():
            self._corruption.set_result(f"the member's database is corrupt: {error}")

    async def _refresh_status(self) -> Status:
        status = await fetch_status(self._gateway)
        self._applied_index = status.raft_applied_index
        if not status.is_learner:
            self._is_leader = status.leader == status.header.member_id
            self._exchange.update_report(
                role=Role.LEADER if self._is_leader else Role.VOTER,
                snapshot_index=self._disk.find_snapshot_index(),
            )
        return status

    async def _watch_exit(self) -> str:
        await asyncio.wait([self._process.exited])
        return self._process.output.describe_exit()

    async def _watch_contents(self) -> str:
        dispute_count = 0
        while dispute_count < _DISPUTE_COUNT_LIMIT:
            await asyncio.sleep(_DISPUTE_INTERVAL_SECONDS if dispute_count else _COMPARISON_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                # A copy of a corrupt database confirms it, so the remaining peer must be heard too.
                comparison = await self.compare_contents(waits_for_all=True)
                is_disputed = comparison.different_count > 0 and not comparison.is_confirmed
                dispute_count = dispute_count + 1 if is_disputed else 0
        return "the member's database differs from a peer's, and no majority confirms either"

    async def _watch_copies(self, inode: int | None) -> str:
        """etcd sends its database to a voter that is far behind, without asking either supervisor.

        Such a copy must not decide a dispute about its source. A learner's source was confirmed beforehand.
        """
        is_copy = await asyncio.to_thread(self._disk.has_unconfirmed_copy)
        while True:
            self._exchange.update_report(has_unconfirmed_copy=is_copy)
            if is_copy:
                if not await self._confirm_copy():
                    return "the database that the member has received differs from a peer's, and was deleted"
                self._exchange.update_report(has_unconfirmed_copy=False)
            await asyncio.sleep(_DISK_INTERVAL_SECONDS)
            previous_inode, inode = inode, await asyncio.to_thread(self._disk.find_database_inode) or inode
            is_copy = previous_inode not in (None, inode)

    async def _confirm_copy(self) -> bool:
        """Wait until a majority of the others has the same database, or delete it if one has another."""
        with contextlib.suppress(StorageError):  # A full disk must not prevent the comparison.
            await asyncio.to_thread(self._disk.mark_copy)
        while True:
            with contextlib.suppress(UnavailableError):
                peers = self._exchange.list_peer_gateways()
                comparison = await compare_databases(
                    self._gateway, peers, waits_for_all=True, ignores_history=True
                )
                if comparison.is_confirmed_by_peers:
                    await asyncio.to_thread(self._disk.unmark_copy)
                    return True
                if comparison.different_count:
                    await asyncio.to_thread(self._disk.delete_database)
                    return False
            await asyncio.sleep(_COPY_INTERVAL_SECONDS)

    async def _watch_leader(self, timeout_seconds: float) -> str:
        deadline = time.monotonic() + timeout_seconds
        while True:
            await asyncio.sleep(_HEALTH_INTERVAL_SECONDS)
            # While a replica does not answer, a member that stopped could not start again.
            if await self._check_health() or (peers := await self._exchange.collect_reports()).failures:
                deadline = time.monotonic() + timeout_seconds
            elif is_blocking_cold_start(peers.reports[0], peers.reports):
                return "too few members are running for a quorum, so all stop for a cold start"
            elif time.monotonic() > deadline:
                self.has_timed_out = True
                return f"every replica answers, but the member has had no leader for {timeout_seconds:.0f} s"

    async def _watch_disk(self) -> str:
        """etcd keeps writing to the files that it has open, even if their disk is no longer in `data/`."""
        while await asyncio.to_thread(self._disk.renew_token):
            await asyncio.sleep(_DISK_INTERVAL_SECONDS)
        return "the disk has been exchanged or rolled back under the running member"

    async def _watch_identity(self) -> str:
        # Peers stop calling a replaced replica. If it leads, its replacement cannot register until it stops.
        while not self._exchange.is_replaced():
            await asyncio.sleep(_GENERATION_INTERVAL_SECONDS)
            await asyncio.gather(self._exchange.collect_reports(), self._exchange.probe_own_address())
            if self._exchange.is_duplicate:
                return "another process answers at the replica's address"
        return "the replica has been replaced"

    async def _check_health(self) -> bool:
        """Return whether the member is a voter with a leader, and clear a NOSPACE alarm."""
        try:
            status = await self._refresh_status()
            if not status.is_learner and any("NOSPACE" in error for error in status.errors):
                _logger.warning("etcd has exceeded its space quota: compacting and defragmenting")
                await reclaim_space(self._gateway, status.header.revision)
        except UnavailableError as error:
            _logger.debug("the member does not answer: %s", error)
            return False
        # A learner never campaigns, so it does not notice that its leader has gone.
        return status.leader != 0 and not status.is_learner
