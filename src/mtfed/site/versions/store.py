"""The model that a site holds, its copy on disk, and the highest version that it ever installed."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from mtfed.codec import Model, hash_head, iterate_snapshot_parts, parse_model
from mtfed.protocol.base import Count, Digest, Name, PositiveCount
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import StorageError, VerificationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.signing import verify_stored_version, verify_version
from mtfed.protocol.site_api import LARGE_MODEL_SIZE, KnownVersion
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.egress import Egress
from mtfed.site.records import InstallRecord, Source
from mtfed.site.state import SiteState, StateFile, StateVersion, read_recomputable_file
from mtfed.site.versions.anchors import select_anchor_versions
from mtfed.site.versions.initial_weights import InitialWeights
from mtfed.storage.blobs import BlobStore
from mtfed.storage.files import create_directory

RETAINED_RECORD_NAME = "record.msgpack"
_SAVE_DELAY_SECONDS = 4.0
_SAVE_INTERVAL_SECONDS = 15.0
"""Between two writes of a large model. After a crash the site fetches the steps since the last one again."""

_logger = logging.getLogger(__name__)


class DivergedHistoryError(VerificationError):
    """The coordinator's history does not contain the version that the site has installed."""

    def __init__(self, evidence: str) -> None:
        super().__init__(
            f"{evidence}. The coordinator has lost that version, so the site keeps it and trains no further. "
            "The administrator must start a new epoch with `mtfed coordinator restore`, which you then "
            "accept with `mtfed site accept-epoch`"
        )


class InstalledVersion(StateFile, frozen=True, kw_only=True):
    """Durable before the version is used, so that no restart takes the site back to an older one."""

    format_version: StateVersion = 3
    epoch: PositiveCount
    """The accepted epoch. A restored cluster serves records of earlier epochs too."""
    record: VersionRecord
    anchor_versions: dict[Name, Count]
    """For each stale head, the last version at which it was fresh. These models stay on disk."""

    @property
    def known_version(self) -> KnownVersion:
        return KnownVersion(
            epoch=self.epoch, version=self.record.version, manifest_hash=self.record.manifest_hash
        )


@dataclass(frozen=True)
class LoadedModel:
    version: int
    model_hash: Digest
    model: Model


def read_installed_version(state: SiteState, epoch: int) -> InstalledVersion | None:
    """Return the highest version of `epoch` that the site has installed. Another epoch bounds nothing.

    The record in `retained/installed/` stands in for a version file that is lost, corrupt or outdated.
    """
    stored = read_recomputable_file(state.installed_version_path, InstalledVersion)
    candidates = [stored] if stored and stored.epoch == epoch else []
    for path in (state.retained_directory / "installed").glob(f"{epoch}-*/{RETAINED_RECORD_NAME}"):
        if record := read_recomputable_file(path, VersionRecord):
            candidates.append(InstalledVersion(epoch=epoch, record=record, anchor_versions={}))
    definition, trust = state.read_definition(), state.read_trust().record
    for candidate in sorted(candidates, key=lambda candidate: -candidate.record.version):
        with contextlib.suppress(VerificationError):  # A file of format version 1 has no checksum.
            verify_stored_version(definition, candidate.record, trust)
            return candidate
    return None


def create_model_key(version: int, model_hash: Digest) -> BlobKey:
    """A site looks its models up by version, which therefore stands in for the round number."""
    return BlobKey(kind=BlobKind.SNAPSHOT, round_number=version, digest=model_hash)


class ModelStore:
    """The destination of a catch-up. It holds one model in memory."""

    def __init__(self, state: SiteState, definition: Definition, loaded: LoadedModel | None = None) -> None:
        self.initial_weights = InitialWeights(state, definition)
        self.definition = definition
        self.loaded = loaded

    def has_version(self, record: VersionRecord) -> bool:
        return self.loaded is not None and self.loaded.model_hash == record.model_hash

    async def install_version(self, record: VersionRecord, model: Model, source: Source) -> None:
        """Switch to `model`, whose hash the caller has compared with the verified `record`."""
        self.loaded = LoadedModel(record.version, record.model_hash, model)

    async def discard_model(self) -> None:
        """Drop a model that turned out not to be the version that it was taken for."""
        self.loaded = None

    async def wait_until_saved(self) -> None:
        pass


class VersionStore(ModelStore):
    """Also keeps the model on disk, and records the installed version. Needs the state directory's lock.

    A model can be fetched again, so it is written in the background. After a crash `loaded` may thus be
    older than `installed`; it is then only the start of a catch-up, and is not trained on.
    """

    def __init__(self, state: SiteState, definition: Definition, egress: Egress) -> None:
        super().__init__(state, definition)
        self.installed: InstalledVersion | None = None
        self._state = state
        self._egress = egress
        self._blobs = BlobStore(state.model_directory)
        self._epoch = 0
        self._is_loaded_installed = False
        self._save_task: asyncio.Task[None] | None = None
        self._is_save_due = asyncio.Event()
        self._is_saved = True
        """Whether a write of `loaded` has started."""
        self._next_save_time = -math.inf

    async def enter_epoch(self, epoch: int) -> None:
        """Load the state, at the start and after the operator has accepted a new epoch."""
        self._set_installed(read_installed_version(self._state, epoch))
        self._is_loaded_installed = False
        if self.loaded is None:
            self.loaded = await asyncio.to_thread(self._load_newest_model)
        self._epoch = epoch

    def has_version(self, record: VersionRecord) -> bool:
        """Records are compared by hash, because an earlier release may have skipped some of their fields."""
        if self.installed is None or not self._is_loaded_installed:
            return False
        own = self.installed.record
        return (own.version, own.manifest_hash) == (record.version, record.manifest_hash)

    def verify_record(self, record: VersionRecord) -> None:
        """Raise `VerificationError` if `record` is forged, or would roll back or fork this site's version."""
        own = self.installed.record if self.installed else None
        if record != own:
            verify_version(self.definition, record, self._egress.trust)
        if own is not None and record.version <= own.version and record.manifest_hash != own.manifest_hash:
            raise DivergedHistoryError(
                f"a replica announces version {record.version} with manifest {record.manifest_hash}, "
                f"but this site has installed version {own.version} with manifest {own.manifest_hash}"
            )

    async def install_version(self, record: VersionRecord, model: Model, source: Source) -> None:
        is_recovering = self.installed is not None and record.version < self.installed.record.version
        anchors = self._select_anchors(record, model)
        if self.installed is not None and is_recovering:
            anchors = self.installed.anchor_versions
        if self.loaded is not None and self.loaded.version in anchors.values():
            await self.wait_until_saved()
        if not is_recovering:
            installed = InstalledVersion(epoch=self._epoch, record=record, anchor_versions=anchors)
            await asyncio.to_thread(self._state.write_file, self._state.installed_version_path, installed)
            self._log_installation(record, model, source)
            self._set_installed(installed)
        self.loaded = LoadedModel(record.version, record.model_hash, model)
        self._is_loaded_installed = not is_recovering
        self._start_saving()
        reach_failpoint(Failpoint.SITE_VERSION_STORED, record.round_number)

    def _start_saving(self) -> None:
        self._is_saved = False
        self._is_save_due.clear()
        if self._save_task is None or self._save_task.done():
            self._save_task = asyncio.create_task(self._save_newest_model())

    async def _save_newest_model(self) -> None:
        """Versions that are superseded meanwhile are skipped. Only an anchor's successor waits for it."""
        while self.loaded is not None and not self._is_saved:
            # Writing a large model at once would take the CPU and the disk from the next round's training.
            if self.loaded.model.encoder.nbytes >= LARGE_MODEL_SIZE:
                delay_seconds = max(self._next_save_time - time.monotonic(), 0) + _SAVE_DELAY_SECONDS
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds):
                        await self._is_save_due.wait()
                self._next_save_time = time.monotonic() + _SAVE_INTERVAL_SECONDS
            self._is_saved = True
            await asyncio.to_thread(self._save_model, self.loaded, self.installed)

    def release_save(self) -> None:
        """Write the installed model now, if a write is due and was postponed for the training."""
        if time.monotonic() >= self._next_save_time:
            self._is_save_due.set()

    async def repair_files(self) -> None:
        """Write the installed version again if a full disk or a deletion has left it only in memory."""
        if self._save_task is not None:
            await asyncio.shield(self._save_task)
        if self.installed is not None and not self.get_model_path(self.installed.record).exists():
            self._start_saving()
            await self.wait_until_saved()

    async def discard_model(self) -> None:
        await self.wait_until_saved()
        if self.loaded is not None:
            self._blobs.delete_blob(create_model_key(self.loaded.version, self.loaded.model_hash))
        self.loaded = None
        self._is_loaded_installed = False

    async def wait_until_saved(self) -> None:
        self._is_save_due.set()
        if self._save_task is not None:
            await asyncio.shield(self._save_task)

    def get_model_path(self, record: VersionRecord) -> Path:
        return self._blobs.get_path(create_model_key(record.version, record.model_hash))

    def iterate_anchors(self) -> Iterator[dict[str, Model]]:
        """Read one version at a time, and yield it for each stale task whose anchor it is. Blocks."""
        versions, loaded = self.installed.anchor_versions if self.installed else {}, self.loaded
        assert loaded is not None

        def load_anchor(version: int) -> dict[str, Model]:
            model = loaded.model if version == loaded.version else self._read_model(version)
            if model is None or model.in_force.specification != loaded.model.in_force.specification:
                return {}
            return {task: model.in_force for task in versions if versions[task] == version}

        return map(load_anchor, sorted(set(versions.values())))

    def _read_model(self, version: int) -> Model | None:
        keys = (key for key in self._blobs.list_keys(BlobKind.SNAPSHOT) if key.round_number == version)
        data = next(filter(None, map(self._blobs.get_blob, keys)), None)
        return None if data is None else parse_model(self.definition.layout, data)

    def _set_installed(self, installed: InstalledVersion | None) -> None:
        self.installed = installed
        self._egress.known_version = installed.known_version if installed else None

    def _select_anchors(self, record: VersionRecord, model: Model) -> dict[str, int]:
        previous = self.installed.anchor_versions if self.installed else {}
        if (
            self.loaded is not None
            and self.loaded.model.in_force.specification != model.in_force.specification
        ):
            # An anchor needs the model's specification, and a migration marks even the fresh heads stale.
            return dict.fromkeys(previous.keys() & record.stale_tasks & model.heads.keys(), record.version)
        has_parent = self.loaded is not None and self.loaded.version == record.version - 1
        return select_anchor_versions(
            previous,
            model=model,
            stale_tasks=record.stale_tasks,
            candidate_version=record.version - has_parent,
        )

    def _log_installation(self, record: VersionRecord, model: Model, source: Source) -> None:
        self._egress.log.append_record(
            InstallRecord,
            epoch=self._epoch,
            version=record.version,
            manifest_hash=record.manifest_hash,
            source=source,
            model_hash=record.model_hash,
            head_hashes={task: hash_head(self.definition.layout, model, task) for task in model.heads},
        )
        _logger.info(
            "installed version %d", record.version, extra={"version": record.version, "source": source}
        )

    def _load_newest_model(self) -> LoadedModel | None:
        for key in reversed(self._blobs.list_keys(BlobKind.SNAPSHOT)):
            if data := self._blobs.get_blob(key):
                return LoadedModel(key.round_number, key.digest, parse_model(self.definition.layout, data))
        return None

    def _save_model(self, loaded: LoadedModel, installed: InstalledVersion | None) -> None:
        """Write or link `loaded`, and only then delete the other models that are not anchors."""
        key = create_model_key(loaded.version, loaded.model_hash)
        anchor_versions = set(installed.anchor_versions.values() if installed else ())
        try:
            for directory in (self._blobs.temporary_directory, self._blobs.get_path(key).parent):
                create_directory(directory)  # The operator may have deleted `models/`.
            has_file = self._blobs.contains_blob(key) or self._blobs.link_blob(key)
            if not (has_file and self._blobs.verify_blob(key)):
                self._blobs.put_blob(key, iterate_snapshot_parts(loaded.model))
            for other in self._blobs.list_keys(BlobKind.SNAPSHOT):
                if other != key and other.round_number not in anchor_versions:
                    self._blobs.delete_blob(other)
        except (StorageError, VerificationError) as error:
            _logger.warning("version %d is held in memory only: %s", loaded.version, error)
