"""Keeping a replica's aggregator at the current round, whether or not the replica is the leader."""

import asyncio
import contextlib
from collections.abc import Coroutine
from dataclasses import dataclass, field

from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.coordinator.rounds.collection import UpdateCollector
from mtfed.coordinator.rounds.key_holders import needs_answers
from mtfed.protocol.base import encode
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.manifest_header import build_manifest_tree
from mtfed.protocol.rounds import Receipt
from mtfed.runtime.concurrency import create_shared_task
from mtfed.storage.records import RoundRecord, RoundState

_CHANGE_TIMEOUT_SECONDS = 1.0
_BATCH_INTERVAL_SECONDS = 0.1
BATCH_LENGTH = 16


@dataclass
class RoundFollower:
    _view: ClusterView
    _election: Election
    _history: History
    _collector: UpdateCollector
    _aggregator: Aggregator
    _metrics: Metrics
    _tasks: set[asyncio.Task[None]] = field(default_factory=set)

    async def follow_round(self) -> None:
        record = self._view.round
        if record.state is not RoundState.SEALED:
            await self._aggregator.advance_to_version(record.latest)
            if record.state is RoundState.OPEN:
                await self._aggregator.apply_pending_change(record)
                await self._add_arriving_updates(record)
        else:
            await self._aggregate_sealed_round(record)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        """Its failure costs only time."""
        self._tasks.add(task := create_shared_task(coroutine))
        task.add_done_callback(self._tasks.discard)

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
            # The waiting polls each need a read since their arrival, which then does not delay the step.
            self._start_task(view.synchronize_revision())
            if not needs_answers(plan, receipt_count=len(receipts), answer_count=len(answers)):
                if not self._election.is_leader:
                    with contextlib.suppress(RoundRefusedError):
                        aggregate = await self._aggregator.aggregate_round(record, receipts, answers)
                        build_manifest_tree(encode(aggregate.manifest))  # While the leader commits.
                return
            with contextlib.suppress(RoundRefusedError):  # While the key holders answer.
                await self._collector.collect_updates(record, receipts)
            await view.wait_for_change(revision, _CHANGE_TIMEOUT_SECONDS)

    async def _add_arriving_updates(self, record: RoundRecord) -> None:
        """Add the updates in batches until the round is sealed, so that few remain to be added then."""
        view = self._view

        async def collect_batch(receipts: list[Receipt]) -> None:
            await self._collector.collect_updates(record, receipts)
            self._metrics.early_updates.inc(len(receipts))

        requested_count = 0
        while view.round is record:
            if len(view.receipts) - requested_count >= BATCH_LENGTH:
                receipts, requested_count = list(view.receipts.values())[requested_count:], len(view.receipts)
                # The aggregation repeats a batch that has failed.
                self._start_task(collect_batch(receipts))
                await view.round_changed.wait(_BATCH_INTERVAL_SECONDS)
            else:
                await view.wait_for_change(view.revision, _CHANGE_TIMEOUT_SECONDS)
