"""Bringing a site's model up to the latest version, by steps or from a snapshot."""

import itertools
import logging
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Protocol

from mtfed.codec import UNCHANGED_STEP_HASH, Model, parse_model
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ErrorCode, RequestError, VerificationError
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, VersionRecord
from mtfed.protocol.site_api import MAXIMUM_VERSION_COUNT
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.client import SiteClient
from mtfed.site.compute import run_computation
from mtfed.site.records import Source
from mtfed.site.versions import DivergedHistoryError, LoadedModel
from mtfed.storage.files import translate_write_errors
from mtfed.storage.rebuilding import derive_initial_model, derive_next_model

_logger = logging.getLogger(__name__)


class ModelStore(Protocol):
    """The destination of a catch-up. `VersionStore` documents the methods."""

    definition: Definition
    loaded: LoadedModel | None

    def has_version(self, record: VersionRecord) -> bool: ...
    async def install_version(self, record: VersionRecord, model: Model, source: Source) -> None: ...
    async def discard_model(self) -> None: ...
    async def wait_until_saved(self) -> None: ...


def choose_snapshot(
    base_version: int | None, snapshot_costs: Mapping[int, int], records: Sequence[VersionRecord]
) -> int | None:
    """Return the snapshot that leaves the fewest bytes to download, or None if the steps alone do.

    `snapshot_costs` has the missing bytes of each candidate version, and `records` ends with the latest
    version. A step that is not in `records` is taken to be as large as the latest.
    """
    latest = records[-1]

    def get_step_bytes(version: int) -> int:
        listed = [record.step_size for record in records if record.version > version]
        return sum(listed) + (latest.version - version - len(listed)) * latest.step_size

    costs: dict[int | None, int] = {} if base_version is None else {None: get_step_bytes(base_version)}
    costs |= {version: cost + get_step_bytes(version) for version, cost in snapshot_costs.items()}
    if not costs:
        raise VerificationError(f"no replica has a snapshot from which to reach version {latest.version}")
    return min(costs, key=costs.__getitem__)


class CatchUp:
    def __init__(self, client: SiteClient, store: ModelStore, directory: Path, *, thread_count: int) -> None:
        self._client = client
        self._store = store
        self._definition = store.definition
        self._directory = directory
        self._thread_count = thread_count
        self._missing_snapshots: set[int] = set()

    async def advance_version(self, latest: VersionRecord) -> None:
        """Move toward the verified `latest`. It may return before that, to be called with a newer one."""
        loaded, known = self._store.loaded, self._client.egress.known_version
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
        records = [latest]
        if loaded is None or loaded.version + 1 < latest.version:
            oldest_candidate = latest.version - 2 * SNAPSHOT_INTERVAL
            records = await self._list_records(max(base_version or 0, oldest_candidate), latest)
        with translate_write_errors(self._directory):
            self._directory.mkdir(exist_ok=True)
        costs = self._get_snapshot_costs(base_version, latest)
        if base_version is None and not costs:
            self._missing_snapshots.clear()  # The next attempt asks for each of them again.
        snapshot_version = choose_snapshot(base_version, costs, records)
        if snapshot_version is None:
            await self._follow_steps(records)
        else:
            await self._install_snapshot(await self._get_record(snapshot_version, records))
        if self._store.has_version(latest):
            self._missing_snapshots.clear()
            shutil.rmtree(self._directory, ignore_errors=True)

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
        """Apply up to `MAXIMUM_VERSION_COUNT` steps to the held model, or else to version 0."""
        base_version = self._store.loaded.version if self._store.loaded else 0
        if self._store.loaded is None:
            await self._install_seed(await self._get_record(0, records))
        if records[0].version > base_version + 1:
            records = await self._list_records(base_version + 1, records[-1])
        for record, successor in itertools.zip_longest(records, records[1:]):
            # The last of consecutive validation rounds stands for all of them.
            is_skipped = successor and record.step_hash == successor.step_hash == UNCHANGED_STEP_HASH
            if record.version > base_version and not is_skipped:
                await self._install_step(record)

    def _get_snapshot_costs(self, base_version: int | None, latest: VersionRecord) -> dict[int, int]:
        newest = latest.version - latest.version % SNAPSHOT_INTERVAL
        # A tagged version may be old, and replicas keep old snapshots at multiples of powers of two.
        older_versions = (newest >> shift << shift for shift in range(newest.bit_length() + 1))
        costs = dict.fromkeys((newest, newest - SNAPSHOT_INTERVAL, *older_versions), latest.snapshot_size)
        for path in self._directory.glob("snapshot-*"):
            costs[int(path.name.split("-")[1])] = max(0, latest.snapshot_size - path.stat().st_size)
        lowest_version = 0 if base_version is None else base_version + 1
        return {
            version: cost
            for version, cost in costs.items()
            if lowest_version <= version <= latest.version and version not in self._missing_snapshots
        }

    async def _list_records(self, first_version: int, latest: VersionRecord) -> list[VersionRecord]:
        if first_version == latest.version:
            return [latest]
        count = min(MAXIMUM_VERSION_COUNT, latest.version - first_version + 1)
        return await self._client.list_versions(self._definition, first_version, count)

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
            await self._client.download_artifact(
                record.version, "snapshot", path, digest=record.model_hash, size=record.snapshot_size
            )
        except RequestError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
            self._missing_snapshots.add(record.version)
            return
        model = await run_computation(lambda: parse_model(self._definition.layout, path.read_bytes()))
        await self._store.install_version(record, model, "snapshot")
        await self._store.wait_until_saved()
        path.unlink()

    async def _install_step(self, record: VersionRecord) -> None:
        loaded = self._store.loaded
        assert loaded is not None and record.step_hash is not None
        path = self._directory / f"step-{record.version}-{record.step_hash}"
        await self._client.download_artifact(
            record.version, "step", path, digest=record.step_hash, size=record.step_size
        )
        reach_failpoint(Failpoint.SITE_STEP_DOWNLOADED, record.round_number)

        try:
            model = await run_computation(
                lambda: derive_next_model(
                    self._definition,
                    loaded.model,
                    loaded.model_hash,
                    record,
                    path.read_bytes(),
                    self._thread_count,
                )
            )
        except VerificationError:
            await self._verify_lineage(record)
            _logger.warning(
                "the local copy of version %d is corrupt and will be fetched again", loaded.version
            )
            await self._store.discard_model()
            raise
        await self._store.install_version(record, model, "step")
        path.unlink()
