"""Keeping a replica's aggregator at the current round, whether or not the replica is the leader."""

import asyncio
import contextlib
from dataclasses import dataclass

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.coordinator.rounds.key_holders import needs_answers
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.rounds import Receipt
from mtfed.storage import records
from mtfed.storage.records import RoundRecord, RoundState

_BLOB_CHECK_SECONDS = 1.0
BATCH_LENGTH = 16


@dataclass
class RoundFollower:
    _view: ClusterView
    _election: Election
    _history: History
    _replicator: Replicator
    _aggregator: Aggregator
    _metrics: Metrics

    async def follow_round(self) -> None:
        record = self._view.round
        if record.state is not RoundState.SEALED:
            await self._aggregator.advance_to_version(record.latest)
            if record.state is RoundState.OPEN:
                await self._aggregator.apply_pending_change(record)
                await self._add_arriving_updates(record)
        else:
            await self._aggregate_sealed_round(record)

    async def _aggregate_sealed_round(self, record: RoundRecord) -> None:
        view = self._view
        if (plan := await self._history.find_plan(record)) is None:
            return  # The leader refuses the round.
        while view.round is record:
            revision, receipts, answers = (
                view.revision,
                view.get_sorted_receipts(),
                view.list_answers_by_revision(),
            )
            if not needs_answers(plan, receipt_count=len(receipts), answer_count=len(answers)):
                if not self._election.is_leader:
                    with contextlib.suppress(RoundRefusedError):
                        await self._aggregator.aggregate_round(record, receipts, answers)
                return
            await self._aggregator.add_early(record, receipts)  # While the key holders answer.
            await view.wait_for_change(revision, _BLOB_CHECK_SECONDS)

    async def _add_arriving_updates(self, record: RoundRecord) -> None:
        """Add the updates in batches until the round is sealed, so that few remain to be added then."""
        view = self._view
        stored: dict[str, Receipt] = {}
        added_count = 0
        while view.round is record:
            for site_id in view.receipts.keys() - stored.keys():
                if self._replicator.blobs.contains_blob(records.get_update_key(view.receipts[site_id])):
                    stored[site_id] = view.receipts[site_id]
            if len(stored) - added_count >= BATCH_LENGTH:
                added_count += BATCH_LENGTH  # One batch at a time, because a seal waits for this call.
                await self._aggregator.add_early(record, list(stored.values())[:added_count])
                self._metrics.early_updates.inc(BATCH_LENGTH)
                await asyncio.sleep(0)  # Small updates are added without suspending.
            else:
                await view.wait_for_change(view.revision, _BLOB_CHECK_SECONDS)
