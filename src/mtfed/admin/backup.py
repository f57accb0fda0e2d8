"""Writing and reading backups.

A backup directory has metadata.msgpack, which is the metadata store at one revision, and blobs/.
The metadata is replaced only after every blob that it needs is durable, so an interrupted run leaves
the previous backup valid.
"""

import asyncio
import bisect
import contextlib
from collections.abc import Container, Iterator, Sequence
from pathlib import Path

from mtfed.admin.archive import Archive
from mtfed.admin.client import AdminClient
from mtfed.admin.invariants import check_round_sequence
from mtfed.protocol.base import Struct, decode, hash_bytes
from mtfed.protocol.cluster import BlobKey, BlobKind, MetadataDump
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.listings import (
    SiteContribution,
    extract_contribution,
    extract_validation,
)
from mtfed.protocol.manifest import CHECKPOINT_INTERVAL, SNAPSHOT_INTERVAL, RoundResult, VersionRecord
from mtfed.protocol.trust import TrustRecord
from mtfed.protocol.validation import VersionValidation
from mtfed.storage import records, seed
from mtfed.storage.blobs import BlobStore, get_blob_path, list_blob_keys
from mtfed.storage.checksums import read_hashed_file, write_hashed_file
from mtfed.storage.files import is_corruption_error, lock_directory

METADATA_FILE_NAME = "metadata.msgpack"
BLOB_DIRECTORY_NAME = "blobs"
_TEMPORARY_KINDS = (BlobKind.SNAPSHOT, BlobKind.OPTIMIZER, BlobKind.PLAN, BlobKind.UPDATE, BlobKind.MIGRATION)


class BackupSummary(Struct, frozen=True, kw_only=True):
    epoch: int
    version: int
    copied_blob_count: int
    copied_bytes: int
    verified_blob_count: int
    """Blobs that the backup already had."""


class OfflineArchive(Archive):
    """A metadata dump whose blobs are in any of `blob_directories`, which are never written."""

    def __init__(self, dump: MetadataDump, blob_directories: Sequence[Path]) -> None:
        self.dump = dump
        self.federation = seed.get_federation(dump)
        super().__init__(self.federation.definition_hash)
        self.blob_directories = blob_directories
        self.new_blobs: dict[BlobKey, bytes] = {}
        """The blobs that a recovery has created, which are in no directory."""
        self.results = seed.list_results(dump)
        self.versions = [result.version for result in self.results if result.version is not None]

    async def get_latest(self) -> VersionRecord:
        return self.versions[-1]

    async def list_site_ids(self) -> list[str]:
        return list(seed.get_sites(self.dump))

    async def fetch_trust(self) -> TrustRecord | None:
        return seed.get_trust_chain(self.dump).latest

    async def list_versions(self, first_version: int, version_count: int) -> Sequence[VersionRecord]:
        return self.versions[first_version : first_version + version_count]

    async def list_rounds(self, first_round: int, round_count: int) -> Sequence[RoundResult]:
        start = bisect.bisect_left(self.results, first_round, key=lambda result: result.round_number)
        return self.results[start : start + round_count]

    async def list_validation(self, first_version: int, version_count: int) -> Sequence[VersionValidation]:
        return list(map(extract_validation, self._iterate_manifests(first_version + 1, version_count)))

    async def list_contributions(
        self, site_id: str, first_version: int, version_count: int
    ) -> Sequence[SiteContribution]:
        manifests = self._iterate_manifests(first_version, version_count)
        return [item for data in manifests if (item := extract_contribution(data, site_id))]

    async def get_tags(self) -> dict[str, int]:
        return seed.get_tags(self.dump).versions

    async def find_blob(self, key: BlobKey) -> bytes | None:
        return await asyncio.to_thread(self.read_blob, key)

    async def list_damaged_blobs(self, verified_keys: Container[BlobKey]) -> list[BlobKey]:
        """A backup may lack a temporary blob, but one that it has must be intact."""
        return [
            key
            for directory in self.blob_directories
            for kind in _TEMPORARY_KINDS
            for key in list_blob_keys(directory, kind)
            if key not in verified_keys and await self.find_blob(key) is None
        ]

    def _iterate_manifests(self, first_version: int, version_count: int) -> Iterator[bytes]:
        for key in map(
            records.get_manifest_key, self.versions[first_version : first_version + version_count]
        ):
            if (data := self.read_blob(key)) is None:
                raise VerificationError(f"blob {key} is missing or corrupt")
            yield data

    def read_blob(self, key: BlobKey) -> bytes | None:
        for directory in self.blob_directories:
            try:
                if hash_bytes(data := get_blob_path(directory, key).read_bytes()) == key.digest:
                    return data
            except OSError as error:
                if not (isinstance(error, FileNotFoundError) or is_corruption_error(error)):
                    raise
        return self.new_blobs.get(key)


def open_backup(directory: Path) -> OfflineArchive:
    path = directory / METADATA_FILE_NAME
    if not path.is_file():
        raise ConfigurationError(f"{directory} is not a complete backup: it has no {METADATA_FILE_NAME}")
    return OfflineArchive(read_hashed_file(path, MetadataDump), [directory / BLOB_DIRECTORY_NAME])


def write_backup_metadata(directory: Path, dump: MetadataDump) -> None:
    write_hashed_file(directory / METADATA_FILE_NAME, dump)


async def create_backup(client: AdminClient, directory: Path) -> BackupSummary:
    """Back up a running cluster into a new `directory`, or update an earlier backup there."""
    with lock_directory(directory):
        dump = await client.dump_metadata()
        history = OfflineArchive(dump, [])
        await _verify_history(client, history)
        previous = _open_destination(directory, history)
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        permanent_keys = seed.list_referenced_blobs(dump)
        # Retention may delete the temporary blobs at any time, so they are copied first.
        temporary_keys = await list_temporary_blobs(client, history, includes_audit_inputs=True)
        kept_keys = {*permanent_keys, *temporary_keys}
        with contextlib.suppress(VerificationError):  # This run repairs a damaged manifest of `previous`.
            previous_keys = (
                await list_temporary_blobs(previous, previous, includes_audit_inputs=True) if previous else []
            )
            _delete_temporary_blobs(blobs, kept_keys=kept_keys.union(previous_keys))  # Those of failed runs.
        sizes = await copy_blobs(client, blobs, required=permanent_keys, optional=temporary_keys)
        write_backup_metadata(directory, dump)
        _delete_temporary_blobs(blobs, kept_keys=kept_keys)
    return BackupSummary(
        epoch=history.federation.epoch,
        version=history.versions[-1].version,
        copied_blob_count=sum(size > 0 for size in sizes.values()),
        copied_bytes=sum(sizes.values()),
        verified_blob_count=sum(size == 0 for size in sizes.values()),
    )


def _delete_temporary_blobs(blobs: BlobStore, *, kept_keys: set[BlobKey]) -> None:
    for kind in _TEMPORARY_KINDS:
        for key in set(blobs.list_keys(kind)) - kept_keys:
            blobs.delete_blob(key)


async def _verify_history(client: AdminClient, history: OfflineArchive) -> None:
    """Raise `VerificationError` for metadata that could not be restored, before it replaces any that can."""
    await client.verify_versions(history.versions)
    violations = list(check_round_sequence(history.results))
    if [record.version for record in history.versions] != list(range(len(history.versions))):
        violations.append("the versions are not consecutive")
    if seed.get_round(history.dump).latest != history.versions[-1]:
        violations.append("the latest version is not the last recorded one")
    for record in history.versions:
        stored = history.dump.entries.get(records.format_history_key(records.VERSION_PREFIX, record.version))
        if stored is None or decode(stored, VersionRecord) != record:
            violations.append(f"the two records of version {record.version} differ")
    if violations:
        raise VerificationError(
            f"the cluster's history is corrupt, so nothing was backed up: {violations[0]}"
        )


def _open_destination(directory: Path, history: OfflineArchive) -> OfflineArchive | None:
    """Return the backup that `history` updates, or None if `directory` has none."""
    if not (directory / METADATA_FILE_NAME).exists():
        names = [path.name for path in directory.iterdir() if not path.name.startswith(".")]
        if set(names) - {BLOB_DIRECTORY_NAME, "lost+found"}:
            raise ConfigurationError(f"{directory} is neither empty nor a backup")
        return None
    previous = open_backup(directory)
    if previous.definition_hash != history.definition_hash:
        raise ConfigurationError(f"{directory} is a backup of another federation")
    manifest_hashes = {record.manifest_hash for record in history.versions}
    for record in previous.versions:
        if record.manifest_hash not in manifest_hashes:
            raise ConfigurationError(
                f"{directory} has version {record.version}, which is not in the "
                "cluster's history since a restore; back up into a new directory"
            )
    return previous


async def list_temporary_blobs(
    archive: Archive, history: OfflineArchive, *, includes_audit_inputs: bool = False
) -> list[BlobKey]:
    """Return the optimizer state, a pending migration, the two newest snapshots and the checkpoints.

    They are those of `history`, whose manifests `archive` has. `includes_audit_inputs` adds what is
    needed to recompute the latest version.
    """
    versions = history.versions
    settings = decode(history.dump.entries[records.SETTINGS_KEY], records.SettingsRecord)
    manifest = await archive.read_manifest(versions[-1])
    keys = [records.get_optimizer_key(manifest), *records.list_settings_blobs(settings)]
    if includes_audit_inputs and manifest.updates:
        keys.append(records.get_optimizer_key(await archive.read_manifest(versions[-2])))
        keys += map(records.get_plan_key, await history.list_rounds(manifest.round_number, 1))
        keys += map(records.get_update_key, manifest.input_receipts)
    keys += map(records.get_snapshot_key, versions[SNAPSHOT_INTERVAL::SNAPSHOT_INTERVAL][-2:])
    keys += map(records.get_snapshot_key, versions[CHECKPOINT_INTERVAL::CHECKPOINT_INTERVAL])
    return [key for key in dict.fromkeys(keys) if key is not None]


async def copy_blobs(
    archive: Archive, store: BlobStore, *, required: Sequence[BlobKey] = (), optional: Sequence[BlobKey]
) -> dict[BlobKey, int]:
    """Copy `optional`, then `required`, into `store`, unless it has an intact copy.

    Return the bytes read for each blob that `store` now has. A missing `required` blob raises
    `VerificationError`.
    """
    required_keys = set(required)
    sizes = {}

    async def copy_blob(key: BlobKey) -> None:
        read_blob = archive.get_blob if key in required_keys else archive.find_blob
        if await asyncio.to_thread(store.verify_blob, key):
            sizes[key] = 0
        elif (data := await read_blob(key)) is not None:
            await asyncio.to_thread(store.put_blob, key, data)
            sizes[key] = len(data)

    await archive.map_items("Copying blobs", copy_blob, [*optional, *required])
    return sizes
