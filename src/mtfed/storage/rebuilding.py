"""Rebuilding a version from a snapshot or the seed and the steps after it, with every hash verified."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from mtfed import codec
from mtfed.codec import Model
from mtfed.codec.untrained import UntrainedWeights, freezes_tensors
from mtfed.protocol.base import Digest, decode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, Manifest, VersionRecord
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.runtime.concurrency import map_concurrently
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.storage.records import get_manifest_key, get_snapshot_key, get_step_key


class RebuiltVersion(NamedTuple):
    record: VersionRecord
    model: Model


def derive_initial_model(definition: Definition, record: VersionRecord) -> Model:
    """Derive version 0 from the seed, or raise `VerificationError` if it does not match `record`."""
    model = codec.create_initial_model(definition.layout, definition.seed)
    if (model_hash := codec.hash_model(model)) != record.model_hash:
        raise VerificationError(
            f"version 0 derived from seed {definition.seed} has model hash {model_hash}, "
            f"expected {record.model_hash}"
        )
    return model


def derive_next_model(
    definition: Definition,
    parent: Model,
    parent_hash: Digest | None,
    record: VersionRecord,
    step: bytes,
    thread_count: int,
) -> Model:
    """Derive a version from its parent, or raise `VerificationError` if it does not match `record`.

    Replicas, sites, exports and audits all follow the history through this function. `parent_hash` is
    the verified hash of `parent`, if there is one, which spares hashing an unchanged model again.
    """
    if (record.step_hash, record.model_hash) == (codec.UNCHANGED_STEP_HASH, parent_hash):
        return parent
    return codec.apply_verified_step(definition.layout, parent, step, record, thread_count=thread_count)


@dataclass(frozen=True, kw_only=True)
class Rebuilder:
    """Rebuilds the versions of a replica or an archive, which can read any record and blob."""

    definition: Definition
    list_versions: Callable[[int, int], Awaitable[Sequence[VersionRecord]]]
    """It takes the first version and the version count."""
    find_blob: Callable[[BlobKey], Awaitable[bytes | None]]
    get_blob: Callable[[BlobKey], Awaitable[bytes]]
    """It raises the caller's own error if the blob is missing."""
    thread_count: int = 1

    async def rebuild_model(self, version: int, report_progress: ProgressCallback = ignore_progress) -> Model:
        step_count = 0
        async for rebuilt in self.iterate_versions(version):
            remaining_count = version - rebuilt.record.version
            report_progress(f"Rebuilding version {version}", step_count, step_count + remaining_count)
            step_count += 1
        return rebuilt.model

    async def rebuild_initial_encoder(self, version: int) -> codec.Vector:
        """Return the encoder of version 0 after the migrations up to `version`. No update has affected it."""
        return (await self._derive_untrained_weights(await self._read_migrations(version))).encoder

    async def create_reset_step(self, specification_version: int) -> bytes | None:
        """Return the migration that removes all updates from that specification's constants, if any has."""
        steps = await self._read_migrations(specification_version)
        if not any(map(freezes_tensors, steps)):
            return None
        return (await self._derive_untrained_weights(steps)).create_reset_step(specification_version)

    async def _derive_untrained_weights(self, steps: Sequence[bytes]) -> UntrainedWeights:
        weights = UntrainedWeights(self.definition.get_specification(), (await self.rebuild_model(0)).encoder)
        for step in steps:
            weights = await asyncio.to_thread(weights.apply_migration, step)
        return weights

    async def _read_migrations(self, version: int) -> list[bytes]:
        """Return the steps of the migrations up to `version`, oldest first."""
        steps = []
        while version > 0:
            (record,) = await self.list_versions(version, 1)
            manifest = decode(await self.get_blob(get_manifest_key(record)), Manifest)
            if manifest.is_migration:
                steps.append(await self.get_blob(get_step_key(record)))
            version = manifest.specification_version - manifest.is_migration
        return steps[::-1]

    async def iterate_versions(
        self, last_version: int, *, cached: RebuiltVersion | None = None
    ) -> AsyncIterator[RebuiltVersion]:
        """Yield each version up to `last_version`, from the nearest one that is `cached` or a snapshot."""
        base = await self._load_base(last_version, cached)
        yield base
        successors = self.iterate_successors(base, last_version)
        del base  # A model can take 160 MB.
        async for version in successors:
            yield version

    async def iterate_successors(
        self, version: RebuiltVersion, last_version: int
    ) -> AsyncIterator[RebuiltVersion]:
        """Yield each version after `version` up to `last_version`, without using a snapshot."""

        async def read_step(record: VersionRecord) -> tuple[VersionRecord, bytes]:
            return record, await self.get_blob(get_step_key(record))

        for start in range(version.record.version + 1, last_version + 1, MAXIMUM_VERSION_COUNT):
            records = await self.list_versions(start, min(MAXIMUM_VERSION_COUNT, last_version + 1 - start))
            async for record, step in map_concurrently(read_step, records):
                model = await asyncio.to_thread(
                    derive_next_model,
                    self.definition,
                    version.model,
                    version.record.model_hash,
                    record,
                    step,
                    self.thread_count,
                )
                version = RebuiltVersion(record, model)
                yield version

    async def _load_base(self, last_version: int, cached: RebuiltVersion | None) -> RebuiltVersion:
        for version in range(last_version - last_version % SNAPSHOT_INTERVAL, -1, -SNAPSHOT_INTERVAL):
            # One step costs less than a snapshot, which may have to come from a peer.
            if cached is not None and cached.record.version >= version - 1:
                return cached
            (record,) = await self.list_versions(version, 1)
            if version > 0 or self.definition.has_initial_snapshot:
                read_blob = self.find_blob if version > 0 else self.get_blob
                if (snapshot := await read_blob(get_snapshot_key(record))) is not None:
                    model = await asyncio.to_thread(codec.parse_model, self.definition.layout, snapshot)
                    return RebuiltVersion(record, model)
        return RebuiltVersion(record, await asyncio.to_thread(derive_initial_model, self.definition, record))
