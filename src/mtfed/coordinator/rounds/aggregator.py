"""One replica's copy of the latest version, and the aggregation of sealed rounds on top of it.

Every replica aggregates. The leader commits its result, and a follower uses its own to check the commit
and to be ready for a failover.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, replace

from mtfed import codec
from mtfed.aggregation.aggregate import Aggregate, aggregate_round
from mtfed.aggregation.answers import (
    AmbiguousAnswersError,
    DisputedEnvelopeError,
    check_stored_answer,
    check_third_answer,
)
from mtfed.codec import Model, compute_training_encoder
from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.rounds.collection import UpdateCollector
from mtfed.coordinator.rounds.key_holders import KeyHolderHistory, needs_third_answer
from mtfed.learning.challenger import needs_initial_encoder
from mtfed.protocol.base import Buffer
from mtfed.protocol.errors import RefusalReason, RoundRefusedError, StorageError, UnavailableError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, Manifest, RoundResult, VersionRecord
from mtfed.protocol.masking import REQUIRED_ANSWER_COUNT
from mtfed.protocol.rounds import Receipt
from mtfed.storage import records
from mtfed.storage.rebuilding import RebuiltVersion
from mtfed.storage.records import RoundRecord


class OptimizerStateLostError(UnavailableError):
    """No reachable replica has the latest version's optimizer state, or can recompute it."""


@dataclass(frozen=True)
class _Version:
    record: VersionRecord
    manifest: Manifest
    model: Model
    optimizer_state: Buffer | None
    """None if the manifest has none, or if it could not be obtained."""

    @property
    def lacks_optimizer_state(self) -> bool:
        return self.optimizer_state is None and self.manifest.optimizer_state_hash is not None


class Aggregator:
    def __init__(
        self,
        history: History,
        replicator: Replicator,
        collector: UpdateCollector,
        alerts: Alerts,
        *,
        thread_count: int,
    ) -> None:
        self._history = history
        self._replicator = replicator
        self._collector = collector
        self._alerts = alerts
        self._thread_count = thread_count
        self.holder_history = KeyHolderHistory()
        self._lock = asyncio.Lock()
        """One computation at a time: each holds several copies of the model."""
        self._version: _Version | None = None
        self._aggregate: Aggregate | None = None
        """The result for a sealed round, until that round is seen to be committed."""

    async def apply_pending_change(self, record: RoundRecord) -> None:
        """Compute the encoder that the open round `record` will commit, which no update affects."""
        async with self._lock:
            plan = await self._history.get_plan(record)
            if plan.code is not None:
                layout = (await self._history.get_definition(plan.base_version)).layout
                model = (await self._load_version(record.latest)).model.trained
                await asyncio.to_thread(
                    compute_training_encoder, layout, model, thread_count=self._thread_count
                )

    async def aggregate_round(
        self, record: RoundRecord, receipts: Sequence[Receipt], answers: Sequence[Receipt]
    ) -> Aggregate:
        """Aggregate the sealed round `record`, or raise `RoundRefusedError`."""
        async with self._lock:
            if (aggregate := self._get_aggregate(record.round_number, record.is_optimizer_reset)) is not None:
                return aggregate
            parent = await self._load_version(record.latest)
            if parent.lacks_optimizer_state and not record.is_optimizer_reset:
                parent = await self._recover_optimizer_state(parent)
            self._aggregate = None
            self.holder_history.adopt_wrong_answers(record.wrong_answers)
            try:
                self._aggregate = await self._aggregate_with_any_pair(parent, record, receipts, answers)
            finally:
                self._report_wrong_answers(record.round_number)
            return self._aggregate

    async def check_unused_answers(
        self, record: RoundRecord, manifest: Manifest, answers: Sequence[Receipt]
    ) -> None:
        """Record a wrong one of `answers` that `manifest` does not use, if it is local or was awaited."""
        terms, pair = (await self._history.get_plan(record)).masking, manifest.answers or ()
        if terms is None:
            return
        checked_sites = {answer.site_id for answer in pair}

        def check_answer(answer: Receipt) -> None:
            first, second, third = map(self._read_payload, (*pair, answer))
            checked_sites.add(answer.site_id)
            check_stored_answer(terms, manifest.receipts, site_id=answer.site_id, payload=third)
            check_third_answer(terms, first, second, third)

        for answer in answers:
            if answer.round_number == record.round_number and answer not in pair:
                try:
                    with contextlib.suppress(UnavailableError):
                        if answer.site_id in self.holder_history.list_unchecked_holders(terms):
                            await self._replicator.repair_blobs([records.get_update_key(answer)])
                        await asyncio.to_thread(check_answer, answer)
                except AmbiguousAnswersError:
                    raise  # It refuses the round.
                except RoundRefusedError as error:
                    self.holder_history.record_wrong_answer(answer.site_id, record.round_number, error)
                    self._report_wrong_answers(record.round_number)
        self.holder_history.record_checked_answers(terms, checked_sites)

    def _report_wrong_answers(self, round_number: int) -> None:
        message = self.holder_history.describe_wrong_answers(round_number)
        self._alerts.update_alert(AlertKind.KEY_HOLDER, message)

    async def _aggregate_with_any_pair(
        self, parent: _Version, record: RoundRecord, receipts: Sequence[Receipt], answers: Sequence[Receipt]
    ) -> Aggregate:
        """Use the first pair of `answers` that agrees. If it is not the first, the third one is wrong."""
        errors = list[RoundRefusedError]()

        def record_other_answer(pair: Sequence[Receipt]) -> None:
            for answer in answers if errors else ():
                if answer not in pair:
                    self.holder_history.record_wrong_answer(answer.site_id, record.round_number, errors[0])

        for pair in itertools.combinations(answers, min(len(answers), REQUIRED_ANSWER_COUNT)):
            try:
                aggregate = await self._compute_aggregate(
                    parent, record, receipts, pair, record.is_optimizer_reset
                )
            except RoundRefusedError as error:
                if needs_third_answer(error):
                    errors.append(error)
                    continue
                # An envelope that is invalid for this pair can be valid for the third key holder.
                is_disputed = any(isinstance(earlier, DisputedEnvelopeError) for earlier in errors)
                if not is_disputed and error.reason is not RefusalReason.UNRECOVERABLE_UPDATE:
                    record_other_answer(pair)
                raise
            record_other_answer(pair)
            return aggregate
        raise errors[0]

    async def advance_to_version(self, record: VersionRecord) -> None:
        """Load the committed version `record`, and store its optimizer state and any snapshot of it."""
        async with self._lock:
            version = await self._load_version(record)
        key = records.get_optimizer_key(version.manifest)
        blobs = self._replicator.blobs
        if key is not None and version.optimizer_state is not None and not blobs.contains_blob(key):
            await asyncio.to_thread(blobs.put_blob, key, version.optimizer_state)

    async def load_model(self, record: VersionRecord) -> Model:
        """Return the model of the latest version, `record`."""
        async with self._lock:
            return (await self._load_version(record)).model

    async def load_optimizer_state(self, record: VersionRecord) -> Buffer | None:
        """Return the optimizer state of the latest version, `record`, unless it is lost or there is none."""
        async with self._lock:
            return (await self._load_version(record)).optimizer_state

    def _get_aggregate(self, round_number: int, is_optimizer_reset: bool) -> Aggregate | None:
        if self._aggregate is None:
            return None
        manifest = self._aggregate.manifest
        is_same = (manifest.round_number, manifest.is_optimizer_reset) == (round_number, is_optimizer_reset)
        return self._aggregate if is_same else None

    async def _load_version(self, record: VersionRecord) -> _Version:
        loaded_version = self._version.record.version if self._version is not None else None
        if self._version is not None and loaded_version == record.version:
            return self._version
        if loaded_version is not None and loaded_version > record.version:
            raise UnavailableError(f"version {record.version} is superseded by version {loaded_version}")
        manifest = await self._history.get_manifest(record)
        is_successor = loaded_version == record.version - 1
        optimizer_state = None if is_successor else await self._read_optimizer_state(manifest)
        lacks_state = optimizer_state is None and manifest.optimizer_state_hash is not None
        aggregate = None
        if manifest.updates and (is_successor or lacks_state):
            aggregate = await self._recompute_version(record, manifest)
        if aggregate is not None:
            self._version = _Version(record, manifest, aggregate.model, aggregate.optimizer_state)
            await self._store_snapshot(record, aggregate.model)
        else:
            if optimizer_state is None:
                optimizer_state = await self._read_optimizer_state(manifest)
            self._version = _Version(record, manifest, await self._rebuild_model(record), optimizer_state)
        self._aggregate = None
        return self._version

    async def _recover_optimizer_state(self, version: _Version) -> _Version:
        """Fetch or recompute the state again, because the first failure may have been transient."""
        optimizer_state = await self._read_optimizer_state(version.manifest)
        if optimizer_state is None:
            self._version = None
            return await self._load_version(version.record)
        self._version = replace(version, optimizer_state=optimizer_state)
        return self._version

    async def _recompute_version(self, record: VersionRecord, manifest: Manifest) -> Aggregate | None:
        """Return this replica's result for a committed version, unless it differs or an input is gone."""
        aggregate = self._get_aggregate(manifest.round_number, manifest.is_optimizer_reset)
        if aggregate is None:
            result = await self._history.find_result(manifest.round_number)
            assert result is not None, f"the committed round {manifest.round_number} has no result"
            try:
                await self._history.get_plan(result)  # Without it, the parent need not be loaded.
                parent = await self._load_version(await self._history.get_version(record.version - 1))
                aggregate = await self._compute_aggregate(
                    parent, result, manifest.receipts, manifest.answers or (), manifest.is_optimizer_reset
                )
            except (UnavailableError, RoundRefusedError):
                return None
        computed = aggregate.manifest
        is_same_model = computed.model_hash == manifest.model_hash
        if is_same_model and computed.optimizer_state_hash == manifest.optimizer_state_hash:
            self._alerts.update_alert(AlertKind.AGGREGATE_MISMATCH, None)
            return aggregate
        self._alerts.update_alert(
            AlertKind.AGGREGATE_MISMATCH,
            f"version {record.version} has model hash {manifest.model_hash} and optimizer state hash "
            f"{manifest.optimizer_state_hash}, but this replica computed {computed.model_hash} and "
            f"{computed.optimizer_state_hash}; it adopted the commit",
        )
        return None

    async def _compute_aggregate(
        self,
        parent: _Version,
        record: RoundRecord | RoundResult,
        receipts: Sequence[Receipt],
        answers: Sequence[Receipt],
        is_optimizer_reset: bool,
    ) -> Aggregate:
        plan = await self._history.get_plan(record)
        if parent.lacks_optimizer_state and not is_optimizer_reset:
            raise OptimizerStateLostError(f"the optimizer state of version {parent.record.version} is lost")
        collection = await self._collector.collect_updates(record, receipts)
        keys = [records.get_update_key(answer) for answer in answers]
        if lost_keys := await self._replicator.repair_blobs(keys, verifies_hash=False):
            raise RoundRefusedError(
                RefusalReason.UNRECOVERABLE_UPDATE,
                f"no reachable replica has an intact copy of {lost_keys[0]}",
            )
        definition = await self._history.get_definition(plan.base_version)
        initial_encoder = None
        if needs_initial_encoder(definition, plan):
            rebuilder = self._history.create_rebuilder(thread_count=self._thread_count)
            initial_encoder = await rebuilder.rebuild_initial_encoder(plan.base_version)
        async with self._repair_on_corruption(answers):
            return await asyncio.to_thread(
                aggregate_round,
                definition=definition,
                plan=plan,
                parent_manifest=parent.manifest,
                parent_hash=parent.record.manifest_hash,
                parent=parent.model,
                optimizer_state=None if is_optimizer_reset else parent.optimizer_state,
                receipts=receipts,
                answers=answers,
                read_payload=self._read_payload,
                early_sum=collection.update_sum,
                initial_encoder=initial_encoder,
                thread_count=self._thread_count,
            )

    @contextlib.asynccontextmanager
    async def _repair_on_corruption(self, receipts: Sequence[Receipt]) -> AsyncIterator[None]:
        """The aggregation stops at its first corrupt answer. Verify both, so that one retry suffices."""
        try:
            yield
        except UnavailableError:
            await self._replicator.repair_blobs(map(records.get_update_key, receipts))
            raise

    def _read_payload(self, receipt: Receipt) -> bytes:
        payload = self._replicator.blobs.get_blob(records.get_update_key(receipt))
        if payload is None:
            raise UnavailableError(f"the local copy of the update of site {receipt.site_id} is corrupt")
        return payload

    async def _read_optimizer_state(self, manifest: Manifest) -> bytes | None:
        key = records.get_optimizer_key(manifest)
        return None if key is None else await self._replicator.read_blob(key)

    async def _rebuild_model(self, record: VersionRecord) -> Model:
        """Apply steps to the newest earlier version that is in memory or has a snapshot."""
        cached = None if self._version is None else RebuiltVersion(self._version.record, self._version.model)
        rebuilder = self._history.create_rebuilder(thread_count=self._thread_count)
        async for rebuilt in rebuilder.iterate_versions(record.version, cached=cached):
            if rebuilt.record.version > max(0, record.version - 2 * SNAPSHOT_INTERVAL):
                await self._store_snapshot(*rebuilt)
        return rebuilt.model

    async def _store_snapshot(self, record: VersionRecord, model: Model) -> None:
        blobs, key = self._replicator.blobs, records.get_snapshot_key(record)
        if record.version % SNAPSHOT_INTERVAL == 0 and not blobs.contains_blob(key):
            with contextlib.suppress(StorageError):  # Snapshots are a cache.
                await asyncio.to_thread(blobs.put_blob, key, codec.iterate_snapshot_parts(model))
