"""Keeping one replica's blobs complete: at a rejoin, after each round and in periodic scrubs."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.blobs.retention import BlobRetention
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import RoundResult
from mtfed.storage import records
from mtfed.storage.blobs import get_blob_path

_CHECK_BATCH_SIZE = 128
_FETCH_TIMEOUT_SECONDS = 5.0
"""A round commits once a majority has its blobs, so any other replica lacks them for a moment."""


@dataclass
class BlobRepair:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _retention: BlobRetention
    _alerts: Alerts
    _verified_files: dict[BlobKey, tuple[int, ...]] = field(default_factory=dict)
    """The progress of an interrupted `repair_all_blobs`, which takes minutes with a long history.

    Each blob has its file's identity, because the disk can be exchanged before the next call.
    """
    _lost_keys: list[BlobKey] = field(default_factory=list)
    incomplete_since: float | None = None
    """When `repair_round` found a blob missing. Its caller resets it once it has repaired every round."""

    def require_complete_blobs(self) -> None:
        """Raise `UnavailableError` while this replica lacks blobs that a peer may have."""
        if message := self._alerts.messages.get(AlertKind.MISSING_FILES):
            raise UnavailableError(message)
        if self.incomplete_since and time.monotonic() - self.incomplete_since > _FETCH_TIMEOUT_SECONDS:
            raise UnavailableError("the replica has not yet fetched the blobs of every finished round")

    async def repair_all_blobs(self) -> None:
        """Hash every blob that this replica must keep, and fetch those that are missing or corrupt.

        A blob that no replica has is skipped, with an alert if it is permanent. So is a dispensable one
        that a majority lacks, because waiting for the other replicas could halt the cluster.
        """
        await self._retention.delete_expired_payloads()  # A full disk would fail the repair.
        await self._repair_keys(records.list_settings_blobs(self._view.settings))
        lost_keys = await self._repair_keys(records.list_federation_blobs(self._view.federation))
        retained_results: list[RoundResult] = []
        async for page in self._history.iterate_result_pages(0):
            lost_keys += await self._repair_keys(
                [key for item in page for key in records.list_result_blobs(item)]
            )
            retained_results += filter(self._retention.has_retained_payloads, page)
        for key in await self._retention.list_snapshot_keys():
            await self._repair_keys([key])  # One at a time, because a snapshot can take 160 MB.
        await self._repair_keys([records.get_plan_key(item) for item in retained_results if item.plan_hash])
        update_keys = []
        for result in retained_results:
            if records.list_result_blobs(result)[0] not in lost_keys:  # That blob lists the updates.
                update_keys += await self._list_updates(result)
        await self._repair_keys(await self._replicator.select_required_updates(update_keys))
        for version in await self._retention.list_recent_versions():
            if records.get_manifest_key(version) not in lost_keys:
                optimizer_key = records.get_optimizer_key(await self._history.get_manifest(version))
                await self._repair_keys([optimizer_key] if optimizer_key else [])
        self._verified_files.clear()
        self._set_lost_blobs(lost_keys)

    async def repair_missing_files(self) -> None:
        """Repair all blobs if a file has disappeared. The alert lasts until a call has succeeded."""
        blobs = self._replicator.blobs
        if paths := await asyncio.to_thread(blobs.take_missing_paths):
            message = f"{len(paths)} blobs have disappeared, among them {paths[0]}; repairing all blobs"
            self._alerts.update_alert(AlertKind.MISSING_FILES, message)
        if AlertKind.MISSING_FILES in self._alerts.messages:
            await asyncio.to_thread(blobs.restore_directories)
            await self.repair_all_blobs()
            self._alerts.update_alert(AlertKind.MISSING_FILES, None)

    async def repair_lost_blobs(self) -> None:
        """Notice the lost blobs that an operator has copied to a replica, up to the first that is absent."""
        while self._lost_keys and not await self._replicator.repair_blobs([key := self._lost_keys[0]]):
            self._set_lost_blobs([other for other in self._lost_keys if other != key])

    async def discard_missing_files(self) -> None:
        """Call it before a catch-up, which replaces `repair_missing_files`."""
        await asyncio.to_thread(self._replicator.blobs.take_missing_paths)
        self._alerts.update_alert(AlertKind.MISSING_FILES, None)
        self.incomplete_since = None

    async def repair_round(self, result: RoundResult) -> None:
        """Fetch the blobs of a finished round that were pushed to all replicas, but missed this one."""
        keys = [
            key for key in records.list_result_blobs(result) if not self._replicator.blobs.contains_blob(key)
        ]
        if keys and self.incomplete_since is None:
            self.incomplete_since = time.monotonic()
        if lost_keys := await self._replicator.repair_blobs(keys):
            self._set_lost_blobs([*self._lost_keys, *lost_keys])
        elif result.plan_hash and self._retention.has_retained_payloads(result):
            with contextlib.suppress(UnavailableError):  # Only an audit or a recomputation needs it.
                await self._replicator.repair_blobs([records.get_plan_key(result)], verifies_hash=False)

    async def repair_optimizer_state(self) -> None:
        """Fetch a recent optimizer state if this replica's aggregation lags.

        The latest can be recomputed only from a retained version's, and a commit waits for only a majority.
        """
        keys = await asyncio.to_thread(self._replicator.blobs.list_keys, BlobKind.OPTIMIZER)
        stored_round = max((key.round_number for key in keys), default=0)
        if stored_round >= self._view.round.latest.round_number - 1:
            return
        versions = await self._retention.list_recent_versions()
        if len(versions) < 2 or stored_round >= versions[1].round_number:
            return
        # The leader may not have stored the latest state yet.
        if key := records.get_optimizer_key(await self._history.get_manifest(versions[-2])):
            await self._replicator.repair_blobs([key], verifies_hash=False, skips_undecided=True)

    async def repair_migration(self) -> None:
        """Fetch a pending migration whose push did not reach this replica."""
        keys = records.list_settings_blobs(self._view.settings)
        await self._replicator.repair_blobs(keys, verifies_hash=False)

    async def _list_updates(self, result: RoundResult) -> list[BlobKey]:
        if result.version is None:
            receipts = await self._history.get_receipts(result)
        else:
            receipts = (await self._history.get_manifest(result.version)).input_receipts
        return list(map(records.get_update_key, receipts))

    async def _repair_keys(self, keys: Sequence[BlobKey]) -> list[BlobKey]:
        """Return the lost blobs."""

        def select_damaged_blobs(batch: Sequence[BlobKey]) -> list[BlobKey]:
            """Check a batch in one call, because a task per blob would occupy the event loop for minutes."""
            return [key for key in batch if not self._verify_blob(key)]

        lost_keys = []
        for start in range(0, len(keys), _CHECK_BATCH_SIZE):
            damaged_keys = await asyncio.to_thread(
                select_damaged_blobs, keys[start : start + _CHECK_BATCH_SIZE]
            )
            lost_keys += await self._replicator.repair_blobs(damaged_keys, skips_undecided=True)
        return lost_keys

    def _verify_blob(self, key: BlobKey) -> bool:
        try:
            status = self._replicator.blobs.get_path(key).stat()
        except OSError:
            return False
        identity = (status.st_dev, status.st_ino, status.st_ctime_ns)
        if self._verified_files.get(key) != identity and not self._replicator.blobs.verify_blob(key):
            return False
        self._verified_files[key] = identity
        return True

    def _set_lost_blobs(self, keys: list[BlobKey]) -> None:
        self._lost_keys, message = list(dict.fromkeys(keys)), None
        if keys:
            message = (
                f"no reachable replica has {len(self._lost_keys)} permanent blobs, among them "
                f"{get_blob_path(Path(), keys[0])}; copy them from a backup into the blob directory of any "
                "replica"
            )
        self._alerts.update_alert(AlertKind.LOST_BLOB, message)
