"""Keeping one replica's blobs complete: at a rejoin, after each round and in periodic scrubs."""

import asyncio
import contextlib
from dataclasses import dataclass

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.manifest import RoundResult
from mtfed.storage import records

_CHECK_BATCH_SIZE = 128


@dataclass
class BlobRepair:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _alerts: Alerts

    async def repair_history(self, *, first_verified_round: int) -> None:
        """Fetch the permanent blobs that are missing, or corrupt from `first_verified_round` on."""

        def select_damaged_blobs(keys: list[BlobKey]) -> list[BlobKey]:
            """Check a batch in one call, because a task per blob would occupy the event loop for minutes."""
            blobs = self._replicator.blobs
            return [
                key
                for key in keys
                if not (
                    blobs.contains_blob(key)
                    if key.round_number < first_verified_round
                    else blobs.verify_blob(key)
                )
            ]

        await self._replicator.repair_blobs(records.list_settings_blobs(self._view.settings))
        lost_keys = await self._replicator.repair_blobs(records.list_federation_blobs(self._view.federation))
        async for page in self._history.iterate_result_pages(0):
            keys = [key for result in page for key in records.list_result_blobs(result)]
            for start in range(0, len(keys), _CHECK_BATCH_SIZE):
                damaged_keys = await asyncio.to_thread(
                    select_damaged_blobs, keys[start : start + _CHECK_BATCH_SIZE]
                )
                lost_keys += await self._replicator.repair_blobs(damaged_keys)
        if lost_keys:
            self._report_lost_blobs(lost_keys)
        elif first_verified_round <= 0:
            self._alerts.update_alert(AlertKind.LOST_BLOB, None)

    async def repair_round(self, result: RoundResult) -> None:
        """Fetch the blobs of a finished round whose pushes did not reach this replica."""
        if lost_keys := await self._replicator.repair_blobs(
            records.list_result_blobs(result), verifies_hash=False
        ):
            self._report_lost_blobs(lost_keys)
        age = self._view.round.last_finished_round - result.round_number
        if result.plan_hash is not None and age < self._view.settings.settings.retained_round_count:
            with contextlib.suppress(UnavailableError):  # Only an audit or a recomputation needs these.
                receipts = await self._history.get_receipts(result)
                if result.version is not None:
                    receipts = (await self._history.get_manifest(result.version)).input_receipts
                update_keys = map(records.get_update_key, receipts)
                await self._replicator.repair_blobs(
                    [records.get_plan_key(result), *update_keys], verifies_hash=False
                )

    def _report_lost_blobs(self, lost_keys: list[BlobKey]) -> None:
        self._alerts.update_alert(
            AlertKind.LOST_BLOB,
            f"no reachable replica has {len(lost_keys)} permanent blobs, among them {lost_keys[0]}; "
            "copy them from a backup into the blob directory of any replica",
        )
