"""Filling `retained/` in the background of a running site. Only an evaluation waits for anything here."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from typing import get_args

from mtfed.codec import hash_model, iterate_snapshot_parts
from mtfed.protocol.errors import MtfedError, StorageError, VerificationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.runtime.concurrency import cancel_tasks, create_background_task
from mtfed.site.client import SiteClient
from mtfed.site.state import SiteState
from mtfed.site.versions.catch_up import CatchUp
from mtfed.site.versions.retained import AnnouncedTags, Kind, RetainedVersion, list_retained_versions
from mtfed.site.versions.store import InstalledVersion, LoadedModel, ModelStore, VersionStore
from mtfed.storage.files import create_directory, remove_path, write_atomically

_MAXIMUM_BACKOFF_SECONDS = 60
_CATCH_UP_POLL_SECONDS = 0.1
_logger = logging.getLogger(__name__)


class VersionRetainer:
    """Retains the installed version and the tagged ones, each with its manifest and signed record."""

    def __init__(self, state: SiteState, client: SiteClient, store: VersionStore) -> None:
        self._state = state
        self._store = store
        self._is_idle = asyncio.Event()
        self._client = client.create_background_client()
        self._idle_client = client.create_background_client(self._is_idle)
        self._installed: InstalledVersion | None = None
        self._tags: AnnouncedTags | None = None
        self._tasks: dict[str, asyncio.Task[None]] = {}

    @contextlib.contextmanager
    def permit_downloads(self) -> Iterator[None]:
        """Let tagged versions use the link during the block, in which the site only waits."""
        self._is_idle.set()
        try:
            yield
        finally:
            self._is_idle.clear()

    def retain_installed_version(self) -> None:
        """Start to retain the installed version, unless its files are in place."""
        if (retained := self._installed) is not None:
            target = RetainedVersion(self._state, "installed", retained.epoch, retained.record.version)
            if not (target.has_files() and self._store.get_model_path(retained.record).exists()):
                self._installed = None
        if "installed" not in self._tasks or self._tasks["installed"].done():
            self._tasks["installed"] = create_background_task(
                _retry_operation(self._follow_installed_version)
            )

    async def set_tags(self, epoch: int, versions: Mapping[str, int]) -> None:
        """Record the tags at once, so that a tag that has moved never exports its former version."""
        tags = AnnouncedTags(epoch=epoch, versions=dict(versions))
        if tags != self._tags or self._has_lost_tags(tags):
            if "tagged" in self._tasks:
                await cancel_tasks([self._tasks["tagged"]])
            self._tags = None
            try:
                self._state.write_file(self._state.tags_path, tags)
            except StorageError as error:
                self._state.tags_path.unlink(missing_ok=True)
                _logger.warning("cannot record the tags until a later poll: %s", error)
                return
            self._tags = tags
            self._tasks["tagged"] = create_background_task(
                _retry_operation(lambda: self._fetch_tagged_versions(tags))
            )
        else:
            with contextlib.suppress(OSError):
                os.utime(self._state.tags_path)  # `mtfed serve` warns when the tags are unconfirmed for long.

    async def wait_for_tagged_versions(self, timeout_seconds: float) -> None:
        """Give the link to their download, for at most `timeout_seconds`."""
        if "tagged" in self._tasks:
            with self.permit_downloads():
                await asyncio.wait([self._tasks["tagged"]], timeout=timeout_seconds)

    def _has_lost_tags(self, tags: AnnouncedTags) -> bool:
        is_complete = all(target.has_files() for target in self._list_tagged_versions(tags))
        return not self._state.tags_path.exists() or (self._tasks["tagged"].done() and not is_complete)

    def _list_tagged_versions(self, tags: AnnouncedTags) -> list[RetainedVersion]:
        versions = sorted(set(tags.versions.values()))
        return [RetainedVersion(self._state, "tagged", tags.epoch, version) for version in versions]

    async def stop_downloads(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def _follow_installed_version(self) -> None:
        while self._installed != self._store.installed:
            installed = self._store.installed
            if installed is None or not self._store.has_version(installed.record):
                return
            await self._store.repair_files()
            if installed != self._store.installed:
                continue
            record = installed.record
            target = RetainedVersion(self._state, "installed", installed.epoch, record.version)
            if not await asyncio.to_thread(target.matches_record, record):
                remove_path(target.directory)
                await asyncio.to_thread(create_directory, target.directory)
                try:
                    # A hard link costs no space until the store deletes its own name for the file.
                    target.snapshot_path.hardlink_to(self._store.get_model_path(record))
                    await self._complete_version(target, record)
                except (MtfedError, OSError):
                    remove_path(target.directory)
                    raise
            await asyncio.to_thread(self._remove_other_versions, "installed", [target])
            self._installed = installed

    async def _fetch_tagged_versions(self, tags: AnnouncedTags) -> None:
        targets = self._list_tagged_versions(tags)
        for target in targets:
            (record,) = await self._client.list_versions(self._store.definition, target.version, 1)
            if not await asyncio.to_thread(target.matches_record, record):
                await asyncio.to_thread(create_directory, target.directory)  # It may hold partial downloads.
                for path in (target.record_path, target.manifest_path):
                    path.unlink(missing_ok=True)
                base = await self._select_base(tags.epoch, record)
                store = ModelStore(self._state, self._store.definition, base)
                catch_up = CatchUp(self._idle_client, store, target.directory / "downloads", thread_count=1)
                while store.loaded is None or not store.has_version(record):
                    await catch_up.advance_version(record)
                parts = iterate_snapshot_parts(store.loaded.model)
                await asyncio.to_thread(write_atomically, target.snapshot_path, parts)
                await self._complete_version(target, record)
                _logger.info("retained the tagged version %d", target.version)
        self._remove_other_versions("tagged", targets)

    async def _select_base(self, epoch: int, record: VersionRecord) -> LoadedModel | None:
        """Return a local model that has the hash of `record`, or else the newest one before it.

        It lets the site's own catch-up pass the version first, which would download the same weights.
        """
        predecessor = None
        while (loaded := self._store.loaded) is None or loaded.version < record.version:
            if loaded is not None and loaded.model_hash == record.model_hash:
                break
            predecessor = loaded or predecessor
            await asyncio.sleep(_CATCH_UP_POLL_SECONDS)
        return await asyncio.to_thread(self._find_base, epoch, record, loaded, predecessor)

    def _find_base(
        self, epoch: int, record: VersionRecord, loaded: LoadedModel, predecessor: LoadedModel | None
    ) -> LoadedModel | None:
        if loaded.model_hash == record.model_hash:
            return loaded
        incumbent = dataclasses.replace(loaded.model, challenger=None)
        if loaded.model.challenger is not None and hash_model(incumbent) == record.model_hash:
            return LoadedModel(record.version, record.model_hash, incumbent)
        retained = [
            item for kind in get_args(Kind) for item in list_retained_versions(self._state, kind, epoch)
        ]

        def has_model(item: RetainedVersion) -> bool:
            return (stored := item.read_record()) is not None and stored.model_hash == record.model_hash

        versions = range(predecessor.version + 1 if predecessor else 0, record.version)
        older = sorted(
            (item for item in retained if item.version in versions), key=lambda item: -item.version
        )
        for base in (*filter(has_model, retained), *older):
            with contextlib.suppress(FileNotFoundError, VerificationError):
                stored, _, model = base.read_contents()
                return LoadedModel(base.version, stored.model_hash, model)
        return predecessor

    async def _complete_version(self, target: RetainedVersion, record: VersionRecord) -> None:
        await self._client.download_manifest(record, target.manifest_path)
        await asyncio.to_thread(target.write_record, record)

    def _remove_other_versions(self, kind: Kind, retained: Iterable[RetainedVersion]) -> None:
        directory = self._state.retained_directory / kind
        for path in set(directory.glob("*")) - {version.directory for version in retained}:
            remove_path(path)


async def _retry_operation(operation: Callable[[], Awaitable[None]]) -> None:
    for attempt_number in itertools.count(1):
        try:
            await operation()
            return
        except (MtfedError, OSError) as error:
            if attempt_number > 1 and attempt_number.bit_count() == 1:
                _logger.warning("cannot retain a version for `mtfed site export`: %s", error)
        await asyncio.sleep(min(_MAXIMUM_BACKOFF_SECONDS, attempt_number**2 / 4))
