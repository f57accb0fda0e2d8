"""Which blobs a replica keeps. Only rounds that the view shows finished are touched."""

import asyncio
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from mtfed.codec import iterate_snapshot_parts
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.manifest import CHECKPOINT_INTERVAL, SNAPSHOT_INTERVAL, RoundResult, VersionRecord
from mtfed.storage import records
from mtfed.storage.blobs import BlobStore

_DOWNLOAD_LIFETIME_SECONDS = 600.0
"""An expired snapshot stays for this long after a site's last request for a later part of it."""


def list_retained_snapshots(latest_version: int) -> list[int]:
    """Return the versions that keep their snapshot.

    They are the two newest, one per doubling of the age, and the checkpoints.
    A snapshot that is not retained at `latest_version` is not retained at any later one.
    """
    newest_index = latest_version // SNAPSHOT_INTERVAL
    indexes = {newest_index, *range(0, newest_index, CHECKPOINT_INTERVAL // SNAPSHOT_INTERVAL)}
    for exponent in range(newest_index.bit_length()):
        spacing = 1 << exponent
        indexes.add((newest_index - spacing) // spacing * spacing)
    return [index * SNAPSHOT_INTERVAL for index in sorted(indexes)]


@dataclass
class BlobRetention:
    _view: ClusterView
    _history: History
    _replicator: Replicator
    _marking_revisions: dict[BlobKey, int] = field(default_factory=dict)
    """For each marked migration, the length of the command log at its last check."""

    def has_retained_payloads(self, result: RoundResult) -> bool:
        """Whether `result` is among the last `retained_round_count` rounds, or as many versions."""
        record, count = self._view.round, self._view.settings.settings.retained_round_count
        is_recent_version = (
            result.version is not None and result.version.version > record.latest.version - count
        )
        return is_recent_version or result.round_number > record.last_finished_round - count

    async def list_recent_versions(self) -> list[VersionRecord]:
        """Return the last `retained_round_count` versions and, if it exists, the parent of the oldest."""
        latest_version = self._view.round.latest.version
        first_version = max(latest_version - self._view.settings.settings.retained_round_count, 0)
        return await self._history.list_versions(first_version, latest_version + 1 - first_version)

    async def delete_expired_payloads(self) -> None:
        """Delete the plans, updates and optimizer states that no retained round is computed from."""
        record, count = self._view.round, self._view.settings.settings.retained_round_count
        versions = await self.list_recent_versions()
        for kinds, kept_versions in (
            ((BlobKind.PLAN, BlobKind.UPDATE), versions[-count:]),
            ((BlobKind.OPTIMIZER,), versions),
        ):
            kept_rounds = {version.round_number for version in kept_versions}

            def is_expired(key: BlobKey, kept_rounds: set[int] = kept_rounds) -> bool:
                is_old = key.round_number <= record.last_finished_round - count
                return is_old and key.round_number not in kept_rounds

            await asyncio.to_thread(_delete_blobs, self._replicator.blobs, kinds, is_expired)

    async def list_snapshot_keys(self) -> list[BlobKey]:
        """Return the snapshots to keep, other than the latest version's, which is written on demand."""
        versions = {
            *list_retained_snapshots(self._view.round.latest.version),
            *(version - version % SNAPSHOT_INTERVAL for version in self._view.tags.versions.values()),
        }
        keys = [records.get_snapshot_key(await self._history.get_version(item)) for item in sorted(versions)]
        return [key for key in dict.fromkeys(keys) if key.round_number > 0]

    async def delete_expired_snapshots(self) -> None:
        latest = self._view.round.latest
        retained_rounds = {
            await self._get_snapshot_round(version)
            for version in (*list_retained_snapshots(latest.version), latest.version)
        }
        stored_rounds = [
            key.round_number
            for key in await asyncio.to_thread(self._replicator.blobs.list_keys, BlobKind.SNAPSHOT)
        ]
        for version in self._view.tags.versions.values():
            tagged_round = await self._get_snapshot_round(version - version % SNAPSHOT_INTERVAL)
            retained_rounds.add(
                max((number for number in stored_rounds if number <= tagged_round), default=0)
            )

        request_times = self._replicator.snapshot_request_times
        for key, request_time in list(request_times.items()):
            if time.monotonic() - request_time < _DOWNLOAD_LIFETIME_SECONDS:
                retained_rounds.add(key.round_number)
            else:
                del request_times[key]

        def is_expired(key: BlobKey) -> bool:
            return key.round_number <= latest.round_number and key.round_number not in retained_rounds

        await asyncio.to_thread(_delete_blobs, self._replicator.blobs, (BlobKind.SNAPSHOT,), is_expired)

    async def _get_snapshot_round(self, version: int) -> int:
        return records.get_snapshot_key(await self._history.get_version(version)).round_number

    async def repair_checkpoints(self) -> None:
        """Fetch each missing checkpoint, or rebuild it from the previous one if no replica has it."""
        rebuilder = self._history.create_rebuilder(thread_count=1)
        checkpoints = {
            records.get_snapshot_key(await self._history.get_version(version)): version
            for version in range(CHECKPOINT_INTERVAL, self._view.round.latest.version, CHECKPOINT_INTERVAL)
        }
        for key, version in checkpoints.items():
            if await self._replicator.repair_blobs([key]):
                model = await rebuilder.rebuild_model(version)
                await asyncio.to_thread(self._replicator.blobs.put_blob, key, iterate_snapshot_parts(model))

    async def delete_dropped_migrations(self) -> None:
        """Delete the migrations that were cancelled, replaced or never scheduled.

        A command stores its migration before it commits, and cannot commit after another barrier. So a blob
        that is not pending is garbage if a barrier has committed since its last write began.
        """
        view, blobs, revisions = self._view, self._replicator.blobs, self._marking_revisions
        for key in await asyncio.to_thread(blobs.list_keys, BlobKind.MIGRATION):
            revision = revisions.pop(key, None)
            if await asyncio.to_thread(blobs.mark_blob, key) or revision is None:
                await view.synchronize_revision()
            elif view.get_barrier_revision() > revision and key not in records.list_settings_blobs(
                view.settings
            ):
                await asyncio.to_thread(blobs.delete_marked_blob, key)
                continue
            revisions[key] = view.revision

    async def delete_unreferenced_blobs(self) -> None:
        """Delete the blobs that a leader stored but did not get to refer to, and the committed migrations."""
        referenced_keys: dict[int, list[BlobKey]] = {}
        async for page in self._history.iterate_result_pages(0):
            referenced_keys |= {result.round_number: records.list_result_blobs(result) for result in page}

        committed_hashes = {key.digest for keys in referenced_keys.values() for key in keys}
        await asyncio.to_thread(
            _delete_blobs,
            self._replicator.blobs,
            (BlobKind.MIGRATION,),
            lambda key: key.digest in committed_hashes,
        )

        def is_unreferenced(key: BlobKey) -> bool:
            return key.round_number in referenced_keys and key not in referenced_keys[key.round_number]

        await asyncio.to_thread(
            _delete_blobs,
            self._replicator.blobs,
            (BlobKind.STEP, BlobKind.MANIFEST, BlobKind.REFUSAL),
            is_unreferenced,
        )


def _delete_blobs(
    blobs: BlobStore, kinds: Iterable[BlobKind], should_delete: Callable[[BlobKey], bool]
) -> None:
    for kind in kinds:
        for key in filter(should_delete, blobs.list_keys(kind)):
            blobs.delete_blob(key)
