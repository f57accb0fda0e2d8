"""Reads of immutable records: the definition, plans, round results, manifests and refusals."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import cast

from async_lru import alru_cache

from mtfed.codec.migration import parse_migration
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import T, decode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.definition import Definition, ModelSpecification
from mtfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult, VersionRecord
from mtfed.protocol.manifest_header import ManifestTree, build_manifest_tree
from mtfed.protocol.rounds import OutdatedPlanError, Receipt, RoundPlan, decode_plan
from mtfed.storage import records
from mtfed.storage.rebuilding import Rebuilder
from mtfed.storage.records import RoundRecord
from mtfed.storage.seed import ROUNDS_PER_EPOCH

_PAGE_SIZE = 1000
_CACHE_SIZE = 12
_CACHED_TIME_COUNT = 1024
_CACHED_TREE_COUNT = 4


class History:
    definition: Definition
    """The definition of version 0, which `load_definition` sets."""

    def __init__(self, view: ClusterView, replicator: Replicator) -> None:
        self._view = view
        self._replicator = replicator
        self._decode_cached: Callable[[BlobKey, type], Awaitable[object]] = alru_cache(_CACHE_SIZE)(
            self._decode_blob
        )
        self.get_specification = alru_cache(2)(self._find_specification)
        self.get_commit_time = alru_cache(_CACHED_TIME_COUNT)(self._read_commit_time)
        self.get_manifest_tree = alru_cache(_CACHED_TREE_COUNT)(self._build_manifest_tree)
        self._read_migration_cached = alru_cache(2)(self._read_migration)

    async def load_definition(self) -> None:
        self.definition = await self._read_blob(records.get_definition_key(self._view.federation), Definition)

    def create_rebuilder(self, *, thread_count: int) -> Rebuilder:
        return Rebuilder(
            definition=self.definition,
            list_versions=self.list_versions,
            find_blob=self._replicator.read_blob,
            get_blob=self._replicator.read_required_blob,
            thread_count=thread_count,
        )

    async def get_definition(self, version: int) -> Definition:
        return self.definition.apply_specification(await self.get_specification(version))

    async def get_plan(self, record: RoundRecord | RoundResult) -> RoundPlan:
        """Return the round's plan, or raise `OutdatedPlanError`."""
        return await self._read_blob(records.get_plan_key(record), RoundPlan)

    async def find_plan(self, record: RoundRecord) -> RoundPlan | None:
        """Return None if the round has no plan, a lost one, or one of an earlier release."""
        with contextlib.suppress(OutdatedPlanError):
            return None if record.plan_hash is None else await self.get_plan(record)
        return None

    async def get_manifest(self, record: VersionRecord) -> Manifest:
        return await self._read_blob(records.get_manifest_key(record), Manifest)

    async def get_refusal(self, result: RoundResult) -> Refusal:
        return await self._read_blob(records.get_refusal_key(result), Refusal)

    async def get_receipts(self, result: RoundResult) -> tuple[Receipt, ...]:
        if result.version is None:
            return (await self.get_refusal(result)).receipts
        return (await self.get_manifest(result.version)).receipts

    async def list_versions(self, first_version: int, count: int) -> list[VersionRecord]:
        return await self._list_records(records.VERSION_PREFIX, first_version, count, VersionRecord)

    async def list_results(self, first_round: int, count: int) -> list[RoundResult]:
        return await self._list_records(records.RESULT_PREFIX, first_round, count, RoundResult)

    async def get_version(self, version: int) -> VersionRecord:
        if version == self._view.round.latest.version:
            return self._view.round.latest
        if found := await self.list_versions(version, 1):
            return found[0]
        raise RequestError(ErrorCode.NOT_FOUND, f"version {version} does not exist")

    async def find_result(self, round_number: int) -> RoundResult | None:
        found = await self.list_results(round_number, 1)
        return found[0] if found and found[0].round_number == round_number else None

    async def describe_refusals(self, record: RoundRecord) -> tuple[int, RefusalReason | None]:
        """Return the number of this epoch's rounds that were refused since the latest version, and why."""
        last_round = record.last_finished_round
        count = min(last_round - record.latest.round_number, last_round % ROUNDS_PER_EPOCH)
        result = await self.find_result(last_round) if count else None
        return count, None if result is None else (await self.get_refusal(result)).reason

    async def iterate_result_pages(self, first_round: int) -> AsyncIterator[list[RoundResult]]:
        """Yield the results from `first_round` on, including every round that had finished at the call."""
        while page := await self.list_results(first_round, _PAGE_SIZE):
            yield page
            if len(page) < _PAGE_SIZE:
                return
            first_round = page[-1].round_number + 1

    async def _build_manifest_tree(self, key: BlobKey) -> ManifestTree:
        return await asyncio.to_thread(build_manifest_tree, await self._replicator.read_required_blob(key))

    async def _read_commit_time(self, version: int) -> float | None:
        """Return the Unix time of `version`. Version 0 has none."""
        result = await self.find_result((await self.get_version(version)).round_number)
        return result.finished_at if result and result.finished_at else None

    async def _find_specification(self, version: int) -> ModelSpecification | None:
        migration_version = (await self.get_manifest(await self.get_version(version))).specification_version
        return await self._read_migration_cached(migration_version) if migration_version else None

    async def _read_migration(self, version: int) -> ModelSpecification:
        step = await self._replicator.read_required_blob(
            records.get_step_key(await self.get_version(version))
        )
        return parse_migration(step)[0].specification

    async def _list_records(self, prefix: str, first_number: int, count: int, value_type: type[T]) -> list[T]:
        first_key = records.format_history_key(prefix, first_number)
        listing = await self._view.store.get_range(prefix, first_key=first_key, limit=count)
        return [decode(entry.value, value_type) for entry in listing.entries]

    async def _read_blob(self, key: BlobKey, value_type: type[T]) -> T:
        return cast(T, await self._decode_cached(key, value_type))

    async def _decode_blob(self, key: BlobKey, value_type: type[T]) -> T:
        if value_type is not RoundPlan:
            return decode(await self._replicator.read_required_blob(key), value_type)
        if (data := await self._replicator.read_blob(key)) is None:
            raise OutdatedPlanError(f"no reachable replica has blob {key}")
        return cast(T, decode_plan(data))
