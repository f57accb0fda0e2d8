"""Finishing a sealed round: the leader commits its version, or records its refusal."""

import logging
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from mtfed.aggregation.aggregate import Aggregate
from mtfed.codec import measure_snapshot_size
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds import transitions
from mtfed.coordinator.rounds.aggregator import Aggregator, OptimizerStateLostError
from mtfed.coordinator.rounds.key_holders import needs_third_answer
from mtfed.coordinator.rounds.optimizer_copies import OptimizerCopies
from mtfed.learning.state import read_state
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import (
    FormatError,
    RefusalReason,
    RoundRefusedError,
)
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult, VersionRecord
from mtfed.protocol.rounds import OutdatedPlanError, Receipt
from mtfed.runtime.concurrency import run_concurrently
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.storage import records
from mtfed.storage.records import ROUND_KEY, RoundRecord

_logger = logging.getLogger(__name__)


@dataclass
class RoundCommitter:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _aggregator: Aggregator
    _optimizer_copies: OptimizerCopies
    _credentials: Credentials
    _metrics: Metrics

    async def finish_round(
        self,
        record: RoundRecord,
        conditions: dict[str, int],
        receipts: Sequence[Receipt],
        answers: Sequence[Receipt],
        *,
        expects_answer: bool,
    ) -> bool:
        """Return False, and record nothing, if `expects_answer` and one of `answers` may be wrong."""
        conditions |= self._view.get_conditions(records.TRUST_KEY)
        sealed_at = self._view.round_changed_at
        answer_seconds = time.monotonic() - sealed_at
        result = RoundResult(
            round_number=record.round_number, plan_hash=record.plan_hash, update_count=len(receipts)
        )
        refusal: RoundRefusedError | None = None
        try:
            aggregate = await self._aggregator.aggregate_round(record, receipts, answers)
            await self._aggregator.check_unused_answers(
                record, aggregate.manifest, self._view.list_answers_by_revision()
            )
            _check_manifest(aggregate.manifest)
            result, blobs = self.prepare_version(result, record.latest, aggregate)
        except OutdatedPlanError as error:
            refusal = RoundRefusedError(RefusalReason.OUTDATED_PLAN, str(error))
        except RoundRefusedError as error:
            if expects_answer and needs_third_answer(error):
                return False
            refusal = error
        except OptimizerStateLostError as error:
            _logger.error("resetting the optimizer in round %d: %s", record.round_number, error)
            reset = replace(record, is_optimizer_reset=True)
            await self._view.swap_records(conditions=conditions, puts={ROUND_KEY: encode(reset)})
            return True
        puts = {}
        if refusal is not None:
            view, plan = self._view, await self._history.find_plan(record)
            result, blobs = self._prepare_refusal(result, receipts, refusal)
            record = transitions.refuse_round(
                record,
                view.settings,
                refusal,
                has_lower_quorum=view.has_lower_quorum(),
                evaluation=plan.evaluation if plan else None,
            )
            for site_id in transitions.list_suspended_sites(refusal):
                site = view.sites[site_id].pin_quorum_tasks(view.settings)
                puts[records.SITE_PREFIX + site_id] = encode(replace(site, is_suspended=True))
            conditions |= view.get_conditions(*puts)
        aggregation_seconds = time.monotonic() - sealed_at - answer_seconds
        wrong_answers = self._aggregator.holder_history.list_wrong_answers(record.round_number)
        record = replace(record, wrong_answers=wrong_answers)
        if committed := await self.commit_result(
            record, result, blobs, conditions, puts=puts, sealed_at=sealed_at
        ):
            outcome = "refused" if result.version is None else "committed"
            self._metrics.finished_rounds.labels(outcome).inc()
            self._metrics.seal_to_finish_seconds.observe(committed.seal_to_finish_seconds)
            details = {
                "version": (result.version or record.latest).version,
                "update_count": len(receipts),
                "answer_seconds": round(answer_seconds, 3),
                "aggregation_seconds": round(aggregation_seconds, 3),
                "seal_to_finish_seconds": round(committed.seal_to_finish_seconds, 3),
            }
            _logger.info("%s round %d", outcome, record.round_number, extra=details)
        return True

    def prepare_version(
        self, result: RoundResult, parent: VersionRecord, aggregate: Aggregate
    ) -> tuple[RoundResult, dict[BlobKey, bytes]]:
        """Return `result` with its signed version, and the version's permanent blobs."""
        version = records.create_version_record(
            aggregate.manifest,
            parent=parent,
            snapshot_size=measure_snapshot_size(aggregate.model),
            step_size=len(aggregate.step),
            federation_id=self._credentials.federation_id,
            signing_key=self._credentials.get_signing_key(self._history.definition),
        )
        return replace(result, version=version), {
            records.get_step_key(version): aggregate.step,
            records.get_manifest_key(version): encode(aggregate.manifest),
        }

    async def commit_result(
        self,
        record: RoundRecord,
        result: RoundResult,
        blobs: dict[BlobKey, bytes],
        conditions: dict[str, int],
        *,
        puts: Mapping[str, bytes] = {},
        sealed_at: float | None = None,
    ) -> RoundResult | None:
        """Make `blobs` durable, and then finish the round with `result`. Return None if a condition failed.

        Every version and refusal passes through here. `conditions` must have `TRUST_KEY` as of before
        `prepare_version`: a version that was signed before a rotation of the key must not commit after it.
        """

        async def store_blobs() -> None:
            conditions.update(await self._replicator.store_blobs_durably(blobs))

        reach_failpoint(Failpoint.COMMIT_AGGREGATED, result.round_number)
        await run_concurrently([store_blobs(), self._optimizer_copies.replicate_state(record.latest)])
        reach_failpoint(Failpoint.COMMIT_DURABLE, result.round_number)
        seconds = 0.0 if sealed_at is None else time.monotonic() - sealed_at
        result = replace(result, finished_at=time.time(), seal_to_finish_seconds=seconds)
        finished = transitions.finish_round(record, result)
        if not await self._view.swap_records(
            conditions=conditions,
            puts={ROUND_KEY: encode(finished), **records.encode_result(result), **puts},
            deleted_prefixes=[records.RECEIPT_PREFIX, records.ANSWER_PREFIX],
        ):
            return None
        reach_failpoint(Failpoint.COMMIT_WRITTEN, result.round_number)
        return result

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


def _check_manifest(manifest: Manifest) -> None:
    """Only decoding checks a record's bounds, and an undecodable version would end every replica."""
    try:
        read_state(decode(encode(manifest), Manifest))
    except FormatError as error:
        raise RoundRefusedError(RefusalReason.NON_FINITE_AGGREGATE, str(error)) from error
