"""Changing the model specification: a replica stores the migration, and the leader commits it between rounds.

The transaction that commits the version also clears `SettingsRecord.migration_hash`, so a migration applies
exactly once, and no round spans two specifications.
"""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.aggregate import Aggregate
from mtfed.aggregation.migration import migrate_version
from mtfed.codec.migration import defer_migration, is_comparison_outdated
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.changes import create_settings_record, describe_settings
from mtfed.coordinator.cluster.command_log import Change
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.coordinator.rounds.commit import RoundCommitter
from mtfed.learning.state import read_state
from mtfed.protocol.admin_api import ApplyModelRequest
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.commands import CommandResult
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, UnavailableError
from mtfed.protocol.manifest import Manifest, RoundResult
from mtfed.storage import records
from mtfed.storage.records import ROUND_KEY, SETTINGS_KEY, TRUST_KEY, RoundRecord, SettingsRecord

_READ_RETRY_SECONDS = 60.0
"""A read error can be transient, so a migration whose file exists is discarded only after this time."""

_logger = logging.getLogger(__name__)


@dataclass
class Migrator:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _aggregator: Aggregator
    _committer: RoundCommitter
    _read_failure_times: dict[BlobKey, float] = field(default_factory=dict)
    _untrained_version: int = 0
    """The last specification version whose constants were found to be free of updates."""

    async def schedule_migration(self, request: ApplyModelRequest) -> Change:
        """Store the migration, and return the change that replaces the settings and any pending migration."""
        view, migration_hash = self._view, hash_bytes(request.migration)
        conditions = view.get_conditions(SETTINGS_KEY)
        description = describe_settings(view.settings.settings, request.settings)
        record = create_settings_record(view.settings, request.settings)
        if request.base_specification_version is None:
            return Change(description=description, puts={SETTINGS_KEY: encode(record)}, conditions=conditions)
        result = CommandResult(has_dropped_migration=bool(record.migration_hash))
        record = replace(record, migration_hash=UNSET)
        specification_version = (await self._history.get_manifest(view.round.latest)).specification_version
        if specification_version != request.base_specification_version:
            # An earlier command may have scheduled the same migration, so that only the settings remain.
            if (await self._history.get_version(specification_version)).step_hash != migration_hash:
                raise RequestError(
                    ErrorCode.CONFLICT,
                    f"nothing was applied, because version {specification_version} has just changed the "
                    "model; repeat the command",
                )
        elif request.migration:
            conditions |= await self._replicator.store_blobs_durably(
                {records.get_migration_key(migration_hash): request.migration}
            )
            record = replace(record, migration_hash=migration_hash)
            description += ", and scheduled a change of the model"
        return Change(
            description=description, puts={SETTINGS_KEY: encode(record)}, conditions=conditions, result=result
        )

    async def commit_migration(self) -> None:
        """Commit the pending migration as a round of its own. The current round must be finished."""
        view = self._view
        previous, migration_hash = view.round, view.settings.migration_hash
        assert migration_hash is not UNSET
        conditions = view.get_conditions(ROUND_KEY, SETTINGS_KEY, TRUST_KEY)
        settings = replace(view.settings, migration_hash=UNSET)
        step = await self._read_step(records.get_migration_key(migration_hash))
        try:
            if step is None:
                raise FormatError("no replica has its step")
            parent = await self._aggregator.load_model(previous.latest)
            if await asyncio.to_thread(is_comparison_outdated, step, parent):
                _logger.warning("`admin apply` has not compared this model, so only a challenger is migrated")
                definition = await self._history.get_definition(previous.latest.version)
                step = defer_migration(step, definition.get_specification())
            aggregate = await self._create_version(previous, step)
        except FormatError as error:  # A recovery from a minority can lose the step or its base.
            _logger.error("discarding the pending migration; repeat `mtfed admin apply`: %s", error)
            settings = replace(settings, has_discarded_migration=True)
            await view.commit_transaction(conditions=conditions, puts={SETTINGS_KEY: encode(settings)})
            return
        await self._commit_version(previous, aggregate, settings, conditions)

    async def reset_frozen_layers(
        self, previous: RoundRecord, base: Manifest, settings: SettingsRecord, conditions: dict[str, int]
    ) -> bool:
        """Before a round that is to forget a site, commit a migration if the constants have been trained.

        Return whether one was due, so that the round must not open. `base` is the latest version.
        """
        version = base.specification_version
        if (
            version in (0, self._untrained_version)
            or settings.forgetting_count == read_state(base).forgotten_count
        ):
            return False
        conditions = conditions | self._view.get_conditions(TRUST_KEY)
        step = await self._history.create_rebuilder(thread_count=1).create_reset_step(version)
        if step is None:
            self._untrained_version = version
            return False
        await self._commit_version(previous, await self._create_version(previous, step), settings, conditions)
        return True

    async def _commit_version(
        self,
        previous: RoundRecord,
        aggregate: Aggregate,
        settings: SettingsRecord,
        conditions: dict[str, int],
    ) -> None:
        """It writes `settings`, so that a concurrent command schedules no migration of the former version."""
        result, blobs = self._committer.prepare_version(
            RoundResult(round_number=aggregate.manifest.round_number), previous.latest, aggregate
        )
        # Without a plan hash the next round opens at once, at either pace.
        if await self._committer.commit_result(
            replace(previous, plan_hash=None),
            result,
            blobs,
            conditions,
            puts={SETTINGS_KEY: encode(settings)},
        ):
            details = {"version": aggregate.manifest.version}
            _logger.info("committed the migration of round %d", result.round_number, extra=details)

    async def _read_step(self, key: BlobKey) -> bytes | None:
        """Return None if the migration is lost, or raise `UnavailableError` while that is undecided."""
        step = await self._replicator.read_blob(key)
        if step is None and self._replicator.blobs.is_damaged(key):
            failed_at = self._read_failure_times.setdefault(key, time.monotonic())
            if time.monotonic() < failed_at + _READ_RETRY_SECONDS:
                raise UnavailableError(f"cannot read the pending migration {key}")
        self._read_failure_times.pop(key, None)
        return step

    async def _create_version(self, previous: RoundRecord, step: bytes) -> Aggregate:
        manifest, model = await asyncio.to_thread(
            migrate_version,
            step,
            definition=self._history.definition,
            epoch=self._view.federation.epoch,
            round_number=previous.round_number + 1,
            parent_manifest=await self._history.get_manifest(previous.latest),
            parent_hash=previous.latest.manifest_hash,
            parent=await self._aggregator.load_model(previous.latest),
        )
        return Aggregate(manifest=manifest, step=step, model=model, optimizer_state=None)
