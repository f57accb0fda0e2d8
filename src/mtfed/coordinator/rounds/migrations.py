"""Changing the model specification: a replica stores the migration, and the leader commits it between rounds.

The transaction that commits the version also clears `SettingsRecord.migration_hash`, so a migration applies
exactly once, and no round spans two specifications.
"""

import asyncio
import logging
import time

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.migration import migrate_version
from mtfed.codec import measure_snapshot_size
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.credentials import Credentials
from mtfed.coordinator.cluster.registry import create_settings_record
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.aggregator import Aggregator
from mtfed.protocol.admin_api import ApplyModelRequest
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, UnavailableError
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.storage import records
from mtfed.storage.records import ROUND_KEY, SETTINGS_KEY, TRUST_KEY, RoundRecord

_logger = logging.getLogger(__name__)


class Migrator:
    def __init__(
        self,
        view: ClusterView,
        history: History,
        replicator: Replicator,
        aggregator: Aggregator,
        credentials: Credentials,
    ) -> None:
        self._view = view
        self._history = history
        self._replicator = replicator
        self._aggregator = aggregator
        self._credentials = credentials

    async def schedule_migration(self, request: ApplyModelRequest) -> None:
        """Store the settings and the migration in one transaction. They replace any pending migration."""
        view, migration_hash = self._view, hash_bytes(request.migration)
        await view.synchronize_revision()
        conditions = view.get_conditions(SETTINGS_KEY)
        record = replace(create_settings_record(view.settings, request.settings), migration_hash=UNSET)
        specification_version = (await self._history.get_manifest(view.round.latest)).specification_version
        if specification_version != request.base_specification_version:
            if (await self._history.get_version(specification_version)).step_hash == migration_hash:
                return  # The response to the first attempt was lost.
            raise RequestError(
                ErrorCode.CONFLICT,
                f"nothing was applied, because version {specification_version} has just changed the model; "
                "repeat the command",
            )
        if request.migration:
            conditions |= await self._replicator.store_blob_durably(
                records.get_migration_key(migration_hash), request.migration
            )
            record = replace(record, migration_hash=migration_hash)
        if not await view.commit_transaction(conditions=conditions, puts={SETTINGS_KEY: encode(record)}):
            raise UnavailableError(
                "the settings or the replicas changed while the migration was being stored"
            )

    async def commit_migration(self) -> None:
        """Commit the pending migration as a round of its own. The current round must be finished."""
        view = self._view
        previous, migration_hash = view.round, view.settings.migration_hash
        assert migration_hash is not UNSET
        conditions = view.get_conditions(ROUND_KEY, SETTINGS_KEY, TRUST_KEY)
        puts = {SETTINGS_KEY: encode(replace(view.settings, migration_hash=UNSET))}
        step = await self._replicator.read_blob(records.get_migration_key(migration_hash))
        try:
            if step is None:
                raise FormatError("no replica has its step")
            manifest, version = await self._create_version(previous, step)
        except FormatError as error:  # A recovery from a minority can lose the step or its base.
            _logger.error("discarding the pending migration; repeat `mtfed admin apply`: %s", error)
            await view.commit_transaction(conditions=conditions, puts=puts)
            return
        round_number = version.round_number
        reach_failpoint(Failpoint.COMMIT_AGGREGATED, round_number)
        conditions |= await self._replicator.store_blobs_durably(
            {records.get_step_key(version): step, records.get_manifest_key(version): encode(manifest)}
        )
        reach_failpoint(Failpoint.COMMIT_DURABLE, round_number)
        # Without a plan hash the next round opens at once, at either pace.
        puts[ROUND_KEY] = encode(replace(previous, round_number=round_number, latest=version, plan_hash=None))
        puts |= records.encode_result(
            RoundResult(round_number=round_number, version=version, finished_at=time.time())
        )
        if await view.commit_transaction(conditions=conditions, puts=puts):
            reach_failpoint(Failpoint.COMMIT_WRITTEN, round_number)
            _logger.info(
                "committed the migration of round %d", round_number, extra={"version": version.version}
            )

    async def _create_version(self, previous: RoundRecord, step: bytes) -> tuple[Manifest, VersionRecord]:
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
        return manifest, records.create_version_record(
            manifest,
            snapshot_size=measure_snapshot_size(model),
            step_size=len(step),
            federation_id=self._credentials.federation_id,
            signing_key=self._credentials.get_signing_key(self._history.definition),
        )
