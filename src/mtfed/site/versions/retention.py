"""Filling `retained/` in the background of a running site. No round waits for anything here."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping

from mtfed.codec import Model, iterate_snapshot_parts
from mtfed.protocol.base import T, encode
from mtfed.protocol.errors import MtfedError, StorageError
from mtfed.protocol.manifest import VersionRecord
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.site.client import SiteClient
from mtfed.site.state import SiteState
from mtfed.site.versions.catch_up import CatchUp
from mtfed.site.versions.retained import AnnouncedTags, RetainedFiles, RetainedVersion, RetainedVersions
from mtfed.site.versions.store import (
    InstalledVersion,
    LoadedModel,
    ModelStore,
    VersionStore,
    create_model_key,
)
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.files import remove_path, write_atomically

_MANIFEST_BYTES_PER_SECOND = 1000
_MANIFEST_BURST_SECONDS = 150.0
"""Fast rounds of many sites skip the manifests that would exceed this average rate and burst."""
_SEGMENT_SIZE = 128 * 1024
"""At most this many bytes of a tagged version are in flight when a round starts."""
_MAXIMUM_BACKOFF_SECONDS = 60
_logger = logging.getLogger(__name__)


class VersionRetainer:
    """Retains the installed version and the tagged ones, each with its manifest and signed record."""

    def __init__(self, state: SiteState, client: SiteClient, store: VersionStore) -> None:
        self._state = state
        self._store = store
        self._files = RetainedFiles(state)
        self._is_idle = asyncio.Event()
        self._client = _BackgroundClient(client)
        self._idle_client = _BackgroundClient(client, is_idle=self._is_idle)
        self._installed: InstalledVersion | None = None
        self._tags: AnnouncedTags | None = None
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._next_manifest_time = time.monotonic() - _MANIFEST_BURST_SECONDS

    @contextlib.contextmanager
    def permit_downloads(self) -> Iterator[None]:
        """Let tagged versions use the link during the block, in which the site only waits."""
        self._is_idle.set()
        try:
            yield
        finally:
            self._is_idle.clear()

    def retain_installed_version(self) -> None:
        if "installed" not in self._tasks or self._tasks["installed"].done():
            self._tasks["installed"] = asyncio.create_task(_retry_operation(self._follow_installed_version))

    async def set_tags(self, epoch: int, versions: Mapping[str, int]) -> None:
        """Record the tags at once, so that a tag that has moved never exports its former version."""
        tags = AnnouncedTags(epoch=epoch, versions=dict(versions))
        if tags != self._tags:
            if "tagged" in self._tasks:
                await cancel_tasks([self._tasks["tagged"]])
            self._tags = None
            self._files.tags_path.unlink(missing_ok=True)
            try:
                self._state.write_file(self._files.tags_path, tags)
            except StorageError as error:
                _logger.warning("cannot record the tags until a later poll: %s", error)
                return
            self._tags = tags
            self._tasks["tagged"] = asyncio.create_task(
                _retry_operation(lambda: self._fetch_tagged_versions(tags))
            )

    async def stop_downloads(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def _follow_installed_version(self) -> None:
        while self._installed != self._store.installed:
            await asyncio.sleep(self._next_manifest_time - time.monotonic())
            installed = self._store.installed
            if installed is None or not self._store.has_version(installed.record):
                return
            await self._store.wait_until_saved()
            record = installed.record
            target = self._files.installed.get_version(installed.epoch, record.version)
            if not await asyncio.to_thread(target.matches_record, record):
                _reset_directory(target)
                key = create_model_key(record.version, record.model_hash)
                # A hard link costs no space until the store deletes its own name for the file.
                target.snapshot_path.hardlink_to(get_blob_path(self._state.model_directory, key))
                try:
                    await self._complete_version(target, record)
                except (MtfedError, OSError):
                    remove_path(target.directory)
                    raise
                start_time = max(self._next_manifest_time, time.monotonic() - _MANIFEST_BURST_SECONDS)
                self._next_manifest_time = (
                    start_time + target.manifest_path.stat().st_size / _MANIFEST_BYTES_PER_SECOND
                )
            await asyncio.to_thread(_remove_other_versions, self._files.installed, [target])
            self._installed = installed

    async def _fetch_tagged_versions(self, tags: AnnouncedTags) -> None:
        targets = {
            version: self._files.tagged.get_version(tags.epoch, version) for version in tags.versions.values()
        }
        for version, target in sorted(targets.items()):
            (record,) = await self._client.list_versions(self._store.definition, version, 1)
            if not await asyncio.to_thread(target.matches_record, record):
                _reset_directory(target)
                model = await self._rebuild_model(tags.epoch, record, target)
                await asyncio.to_thread(write_atomically, target.snapshot_path, iterate_snapshot_parts(model))
                await self._complete_version(target, record)
                _logger.info("retained the tagged version %d", version)
        _remove_other_versions(self._files.tagged, targets.values())

    async def _rebuild_model(self, epoch: int, record: VersionRecord, target: RetainedVersion) -> Model:
        store = ModelStore(self._store.definition, await asyncio.to_thread(self._find_base, epoch, record))
        catch_up = CatchUp(self._idle_client, store, target.directory / "downloads", thread_count=1)
        while store.loaded is None or not store.has_version(record):
            await catch_up.advance_version(record)
        return store.loaded.model

    def _find_base(self, epoch: int, record: VersionRecord) -> LoadedModel | None:
        """Return the newest local model that is not newer than `record`."""
        loaded = self._store.loaded
        if loaded is not None and loaded.version <= record.version:
            return loaded
        for base in self._files.tagged.list_records(epoch):
            retained = self._files.tagged.get_version(epoch, base.version)
            if base.version < record.version and retained.matches_record(base):
                return LoadedModel(
                    base.version,
                    base.model_hash,
                    retained.read_contents(self._store.definition, self._client.egress.trust)[1],
                )
        return None

    async def _complete_version(self, target: RetainedVersion, record: VersionRecord) -> None:
        await self._client.download_manifest(record, target.manifest_path)
        target.record_path.write_bytes(encode(record))  # No flush: it is verified, and can be fetched again.


class _BackgroundClient(SiteClient):
    """Has its own failover state, so that its failures do not move the rounds to another replica.

    With `is_idle`, it downloads in segments, and starts a request only while that event is set.
    """

    def __init__(self, parent: SiteClient, *, is_idle: asyncio.Event | None = None) -> None:
        if is_idle is not None:
            self.maximum_segment_size = _SEGMENT_SIZE
        super().__init__(parent.egress, retries_forever=False)
        self._parent = parent
        self._is_idle = is_idle

    async def retry_operation(self, operation: Callable[[str], Awaitable[T]]) -> T:
        if self._is_idle is not None:
            await self._is_idle.wait()
        self.urls, self.url = self._parent.urls, self._parent.url
        return await super().retry_operation(operation)


async def _retry_operation(operation: Callable[[], Awaitable[None]]) -> None:
    for attempt_number in itertools.count(1):
        try:
            await operation()
            return
        except (MtfedError, OSError) as error:
            if attempt_number > 1 and attempt_number.bit_count() == 1:
                _logger.warning("cannot retain a version for `mtfed site export`: %s", error)
        await asyncio.sleep(min(_MAXIMUM_BACKOFF_SECONDS, attempt_number**2 / 4))


def _reset_directory(target: RetainedVersion) -> None:
    """Remove the files of `target`, except for the partial downloads of a catch-up."""
    target.directory.mkdir(parents=True, exist_ok=True)
    for path in (target.record_path, target.manifest_path, target.snapshot_path):
        path.unlink(missing_ok=True)


def _remove_other_versions(versions: RetainedVersions, retained: Collection[RetainedVersion]) -> None:
    for path in versions.directory.glob("*"):
        if RetainedVersion(path) not in retained:
            remove_path(path)
