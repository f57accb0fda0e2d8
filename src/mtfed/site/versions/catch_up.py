"""Bringing a site's model up to the latest version, by steps or from a snapshot."""

import asyncio
import contextlib
import itertools
import logging
import shutil
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from mtfed.codec import UNCHANGED_STEP_HASH, Model, apply_step, parse_model
from mtfed.protocol.base import decode
from mtfed.protocol.errors import ErrorCode, FormatError, RequestError, VerificationError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, Manifest, VersionRecord
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT, Artifact
from mtfed.runtime.concurrency import map_concurrently
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.client import SiteClient
from mtfed.site.compute import run_computation
from mtfed.site.versions.store import DivergedHistoryError, ModelStore
from mtfed.storage.files import translate_write_errors
from mtfed.storage.rebuilding import derive_initial_model, derive_next_model

STEP_OVERHEAD_SIZE = 850
"""The bytes that a site receives for each version besides its step: the record and the response's header."""
_SMALL_STEP_SIZE = 16 * 1024
"""Round trips bound the download of smaller steps, so several are in flight at once."""
_INSTALLATION_INTERVAL_SECONDS = 3.0
"""Hashing and storing a model takes longer than a small step, so a long replay installs only this often."""

_logger = logging.getLogger(__name__)


def choose_snapshot(
    base_version: int | None, snapshot_costs: Mapping[int, int], records: Sequence[VersionRecord]
) -> int | None:
    """Return the snapshot that leaves the fewest bytes to download, or None if the steps alone do.

    `snapshot_costs` has the missing bytes of each candidate version, and `records` ends with the latest
    version. An earlier step counts as empty, so the result is exact once `records` has the route's steps.
    """
    latest = records[-1]
    step_totals = [0, *itertools.accumulate(record.step_size for record in reversed(records))]

    def get_step_bytes(version: int) -> int:
        step_count = latest.version - version
        return step_totals[min(step_count, len(records))] + step_count * STEP_OVERHEAD_SIZE

    costs: dict[int | None, int] = {} if base_version is None else {None: get_step_bytes(base_version)}
    costs |= {version: cost + get_step_bytes(version) for version, cost in snapshot_costs.items()}
    if not costs:
        raise VerificationError(f"no replica has a snapshot from which to reach version {latest.version}")
    return min(costs, key=costs.__getitem__)


class CatchUp:
    def __init__(self, client: SiteClient, store: ModelStore, directory: Path, *, thread_count: int) -> None:
        self._client = client
        self._initial_weights = store.initial_weights
        self._store = store
        self._definition = store.definition
        self._directory = directory
        self._thread_count = thread_count
        self._missing_snapshots: set[int] = set()

    async def advance_version(self, latest: VersionRecord) -> None:
        """Move toward the verified `latest`. It may return before that, to be called with a newer one."""
        loaded, known = self._store.loaded, self._client.egress.known_version
        if loaded is not None and loaded.version == 0 and self._definition.has_initial_snapshot:
            await asyncio.to_thread(self._initial_weights.store_snapshot, loaded.model_hash, loaded.model)
        # One step that changes the installed model as announced shows by itself that it descends from it.
        is_next = known and loaded and loaded.version == known.version == latest.version - 1
        if not is_next or latest.step_hash == UNCHANGED_STEP_HASH:
            await self._verify_lineage(latest)
        if loaded is not None and loaded.version >= latest.version:
            if loaded.model_hash == latest.model_hash:
                await self._store.install_version(latest, loaded.model, "disk")
                return
            await self._store.discard_model()
            loaded = None
        seed_version = None if self._definition.has_initial_snapshot else 0
        base_version = loaded.version if loaded else seed_version
        with translate_write_errors(self._directory):
            self._directory.mkdir(exist_ok=True)
        costs = self._get_snapshot_costs(base_version, latest)
        if base_version is None and not costs:
            self._missing_snapshots.clear()  # The next attempt asks for each of them again.
        records, snapshots = [latest], dict[int, VersionRecord]()
        priced_records = await self._discount_held_steps(records) if costs else [latest]
        while True:
            snapshot_version = choose_snapshot(base_version, costs, priced_records)
            start_version = (base_version if snapshot_version is None else snapshot_version) or 0
            if snapshot_version is not None and snapshot_version not in snapshots:
                # A migration may have changed the size since, which the estimate does not know.
                snapshots[snapshot_version] = await self._get_record(snapshot_version, records)
                if costs[snapshot_version]:
                    costs[snapshot_version] += (
                        snapshots[snapshot_version].snapshot_size - latest.snapshot_size
                    )
                continue
            if (count := min(records[0].version - start_version - 1, MAXIMUM_VERSION_COUNT)) <= 0:
                break
            page = await self._client.list_versions(self._definition, records[0].version - count, count)
            records[:0], priced_records[:0] = page, await self._discount_held_steps(page)
        if snapshot_version is None:
            await self._follow_steps(records)
        else:
            await self._install_snapshot(snapshots[snapshot_version])
        if self._store.has_version(latest):
            self._missing_snapshots.clear()
            shutil.rmtree(self._directory, ignore_errors=True)

    async def _discount_held_steps(self, records: Sequence[VersionRecord]) -> list[VersionRecord]:
        """Return `records` with a `step_size` of 0 for each step that needs no download."""
        may_have_step = self._initial_weights.may_have_step
        return await asyncio.to_thread(
            lambda: [replace(record, step_size=0) if may_have_step(record) else record for record in records]
        )

    async def _obtain_artifact(self, record: VersionRecord, artifact: Artifact, path: Path) -> None:
        """Write the verified step or snapshot to `path`. Initial weights are downloaded only once."""
        is_step = artifact == "step"
        digest, size = (
            (record.step_hash, record.step_size) if is_step else (record.model_hash, record.snapshot_size)
        )
        assert digest is not None

        def write_held_artifact() -> bool:
            if (data := self._initial_weights.find_artifact(record)) is not None:
                with translate_write_errors(path):
                    path.write_bytes(data)
            return data is not None

        may_be_held = self._initial_weights.may_have_step(record) if is_step else record.version == 0
        is_held = may_be_held and await asyncio.to_thread(write_held_artifact)
        if not is_held:
            await self._client.download_artifact(record.version, artifact, path, digest=digest, size=size)
        if is_step:
            await asyncio.to_thread(self._initial_weights.store_step, record, path, is_held=is_held)

    async def _verify_lineage(self, target: VersionRecord) -> None:
        """Raise `DivergedHistoryError` if the history that leads to `target` lacks the installed version."""
        known = self._client.egress.known_version
        if known is not None and known.version < target.version:
            record = await self._get_record(known.version, ())
            if record.manifest_hash != known.manifest_hash:
                raise DivergedHistoryError(
                    f"the coordinator's version {known.version} has manifest {record.manifest_hash}, "
                    f"but this site has installed it with manifest {known.manifest_hash}"
                )

    async def _follow_steps(self, records: Sequence[VersionRecord]) -> None:
        """Apply the steps of `records` to the held model, or else to version 0, while later ones download."""
        if self._store.loaded is None:
            await self._install_seed(await self._get_record(0, records))
        assert self._store.loaded is not None
        model, installed_at = self._store.loaded.model, time.monotonic()
        pending = [
            record
            for record, successor in itertools.zip_longest(records, records[1:])
            if record.version > self._store.loaded.version
            # The last of consecutive validation rounds stands for all of them.
            and not (successor and record.step_hash == successor.step_hash == UNCHANGED_STEP_HASH)
        ]
        active_downloads: set[asyncio.Event] = set()

        async def download_step(record: VersionRecord) -> tuple[VersionRecord, Path]:
            path = self._get_step_path(record)
            # A large step has the link to itself, and may follow from an earlier migration.
            earlier_downloads = list(active_downloads) if record.step_size > _SMALL_STEP_SIZE else []
            active_downloads.add(has_ended := asyncio.Event())
            try:
                for download in earlier_downloads:
                    await download.wait()
                await self._obtain_artifact(record, "step", path)
            finally:
                has_ended.set()
                active_downloads.remove(has_ended)
            return record, path

        async with contextlib.aclosing(map_concurrently(download_step, pending)) as downloads:
            async for record, path in downloads:
                reach_failpoint(Failpoint.SITE_STEP_DOWNLOADED, record.round_number)
                is_recent = records[-1].version - record.version < SNAPSHOT_INTERVAL
                is_installed = is_recent or time.monotonic() - installed_at > _INSTALLATION_INTERVAL_SECONDS
                model = await self._apply_step(model, record, path, verifies_model=is_installed)
                if is_installed:
                    await self._store.install_version(record, model, "step")
                    installed_at = time.monotonic()
                path.unlink()

    def _get_snapshot_costs(self, base_version: int | None, latest: VersionRecord) -> dict[int, int]:
        newest = latest.version - latest.version % SNAPSHOT_INTERVAL
        # A tagged version may be old, and replicas keep old snapshots at multiples of powers of two.
        older_versions = (newest >> shift << shift for shift in range(newest.bit_length() + 1))
        costs = dict.fromkeys((newest, newest - SNAPSHOT_INTERVAL, *older_versions), latest.snapshot_size)
        for path in self._directory.glob("snapshot-*"):
            costs[int(path.name.split("-")[1])] = latest.snapshot_size - path.stat().st_size
        if base_version is None and self._initial_weights.has_snapshot():
            costs[0] = 0
        lowest_version = 0 if base_version is None else base_version + 1
        return {
            version: cost
            for version, cost in costs.items()
            if lowest_version <= version <= latest.version and version not in self._missing_snapshots
        }

    async def _get_record(self, version: int, records: Sequence[VersionRecord]) -> VersionRecord:
        listed = [record for record in records if record.version == version]
        return (listed or await self._client.list_versions(self._definition, version, 1))[0]

    async def _install_seed(self, record: VersionRecord) -> None:
        model = await run_computation(lambda: derive_initial_model(self._definition, record))
        await self._store.install_version(record, model, "seed")

    async def _install_snapshot(self, record: VersionRecord) -> None:
        path = self._directory / f"snapshot-{record.version}-{record.model_hash}"
        for other in self._directory.glob("snapshot-*"):
            if other != path:
                other.unlink()
        try:
            await self._obtain_artifact(record, "snapshot", path)
        except RequestError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
            self._missing_snapshots.add(record.version)
            return
        model = await run_computation(lambda: parse_model(self._definition.layout, path.read_bytes()))
        if model.in_force.specification is not None:
            await self._fetch_skipped_migrations(record)
        await self._store.install_version(record, model, "snapshot")
        await self._store.wait_until_saved()
        path.unlink()

    async def _fetch_skipped_migrations(self, record: VersionRecord) -> None:
        """Keep the held initial weights usable after the snapshot of `record`."""
        base_version = self._initial_weights.find_base_version()
        while base_version is not None and record.version > base_version:
            path = self._directory / f"manifest-{record.version}-{record.site_manifest_hash}"
            await self._client.download_manifest(record, path)
            manifest = decode(path.read_bytes(), Manifest)
            if manifest.is_migration:
                await self._obtain_artifact(record, "step", self._get_step_path(record))
            record = await self._get_record(manifest.specification_version - manifest.is_migration, ())

    def _get_step_path(self, record: VersionRecord) -> Path:
        return self._directory / f"step-{record.version}-{record.step_hash}"

    async def _apply_step(
        self, parent: Model, record: VersionRecord, path: Path, *, verifies_model: bool
    ) -> Model:
        loaded = self._store.loaded
        parent_hash = loaded.model_hash if loaded and loaded.model is parent else None

        def derive_model() -> Model:
            step = path.read_bytes()
            if verifies_model:
                return derive_next_model(
                    self._definition, parent, parent_hash, record, step, self._thread_count
                )
            return apply_step(self._definition.layout, parent, step, thread_count=self._thread_count)

        try:
            return await run_computation(derive_model)
        except (VerificationError, FormatError):
            await self._verify_lineage(record)
            _logger.warning(
                "the local model before version %d is corrupt and will be fetched again", record.version
            )
            await self._store.discard_model()
            raise
