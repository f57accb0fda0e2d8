"""Finishing a sealed round: the leader commits its version, or records its refusal."""

import logging
import time
from collections.abc import Sequence

from msgspec.structs import replace

from mtfed.codec import measure_snapshot_size
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.aggregator import Aggregator, OptimizerStateLostError
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.manifest import Refusal, RoundResult
from mtfed.protocol.rounds import OutdatedPlanError, Receipt
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.storage import records
from mtfed.storage.records import ROUND_KEY, RoundRecord, RoundState

_logger = logging.getLogger(__name__)


class RoundCommitter:
    def __init__(
        self,
        view: ClusterView,
        history: History,
        replicator: Replicator,
        aggregator: Aggregator,
        credentials: Credentials,
        metrics: Metrics,
    ) -> None:
        self._view = view
        self._history = history
        self._replicator = replicator
        self._aggregator = aggregator
        self._credentials = credentials
        self._metrics = metrics

    async def finish_round(
        self, record: RoundRecord, conditions: dict[str, int], receipts: Sequence[Receipt]
    ) -> None:
        # A version that was signed before a rotation of the key must not commit after it.
        conditions |= self._view.get_conditions(records.TRUST_KEY)
        sealed_at = self._view.round_changed_at
        result = RoundResult(
            round_number=record.round_number, plan_hash=record.plan_hash, update_count=len(receipts)
        )
        is_superseded = False
        try:
            result, blobs = await self._prepare_commit(record, result, receipts)
        except OutdatedPlanError as error:
            is_superseded = True
            refusal = RoundRefusedError(RefusalReason.OUTDATED_PLAN, str(error))
            result, blobs = self._prepare_refusal(result, receipts, refusal)
        except RoundRefusedError as error:
            is_superseded = record.settings_generation != self._view.settings.generation
            result, blobs = self._prepare_refusal(result, receipts, error)
        except OptimizerStateLostError as error:
            _logger.error("resetting the optimizer in round %d: %s", record.round_number, error)
            reset = replace(record, is_optimizer_reset=True)
            await self._view.commit_transaction(conditions=conditions, puts={ROUND_KEY: encode(reset)})
            return
        reach_failpoint(Failpoint.COMMIT_AGGREGATED, record.round_number)
        aggregated_at = time.monotonic()
        conditions |= await self._replicator.store_blobs_durably(blobs)
        reach_failpoint(Failpoint.COMMIT_DURABLE, record.round_number)
        result = replace(result, finished_at=time.time(), seal_to_finish_seconds=time.monotonic() - sealed_at)
        finished = replace(record, state=RoundState.FINISHED, latest=result.version or record.latest)
        if is_superseded:
            finished = replace(finished, plan_hash=None)  # The next round opens at once, at either pace.
        if await self._view.commit_transaction(
            conditions=conditions,
            puts={ROUND_KEY: encode(finished), **records.encode_result(result)},
            deleted_prefixes=[records.RECEIPT_PREFIX],
        ):
            reach_failpoint(Failpoint.COMMIT_WRITTEN, record.round_number)
            outcome = "refused" if result.version is None else "committed"
            self._metrics.finished_rounds.labels(outcome).inc()
            self._metrics.seal_to_finish_seconds.observe(result.seal_to_finish_seconds)
            details = {
                "version": finished.latest.version,
                "update_count": len(receipts),
                "aggregation_seconds": round(aggregated_at - sealed_at, 3),
                "seal_to_finish_seconds": round(result.seal_to_finish_seconds, 3),
            }
            _logger.info("%s round %d", outcome, record.round_number, extra=details)

    async def _prepare_commit(
        self, record: RoundRecord, result: RoundResult, receipts: Sequence[Receipt]
    ) -> tuple[RoundResult, dict[BlobKey, bytes]]:
        aggregate = await self._aggregator.aggregate_round(record, receipts)
        version = records.create_version_record(
            aggregate.manifest,
            snapshot_size=measure_snapshot_size(aggregate.model),
            step_size=len(aggregate.step),
            federation_id=self._credentials.federation_id,
            signing_key=self._credentials.get_signing_key(self._history.definition),
        )
        return replace(result, version=version), {
            records.get_step_key(version): aggregate.step,
            records.get_manifest_key(version): encode(aggregate.manifest),
        }

    def _prepare_refusal(
        self, result: RoundResult, receipts: Sequence[Receipt], error: RoundRefusedError
    ) -> tuple[RoundResult, dict[BlobKey, bytes]]:
        _logger.warning("refusing round %d: %s", result.round_number, error)
        refusal = Refusal(
            epoch=self._view.federation.epoch,
            round_number=result.round_number,
            reason=error.reason,
            message=str(error),
            receipts=tuple(receipts),
        )
        result = replace(result, refusal_hash=hash_bytes(encode(refusal)))
        return result, {records.get_refusal_key(result): encode(refusal)}
