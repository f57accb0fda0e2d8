"""Starting a new epoch from a backup, or from the disks that survive the loss of a majority."""

import asyncio
import os
import shutil
from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.admin.backup import OfflineArchive, list_temporary_blobs, open_backup
from mtfed.admin.directory import ADMIN_DIRECTORY_NAME, AdminConfiguration, AdminDirectory, get_pending_path
from mtfed.admin.provisioning import select_metadata_store, stage_directories, write_replica_directory
from mtfed.admin.revocations import reapply_revocations
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import (
    MetadataDump,
    ReplicaAddress,
    ReplicaConfiguration,
    ReplicaPaths,
)
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.manifest import RoundResult, VersionRecord
from mtfed.protocol.signing import sign_version, verify_stored_version, verify_version
from mtfed.protocol.trust import TrustRecord
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.storage import records, seed
from mtfed.storage.blobs import BlobStore
from mtfed.storage.dump import dump_stopped_member
from mtfed.storage.etcd.disk import mark_for_bootstrap
from mtfed.storage.files import lock_directory, write_atomically

_COPY_BATCH_LENGTH = 256


@dataclass(frozen=True)
class Recovery:
    archive: OfflineArchive
    """The longest history whose blobs all survive."""
    recorded_version: int
    """The highest version in the survivors' metadata."""


async def restore_cluster(
    archive: OfflineArchive,
    admin_directory: Path,
    output_directory: Path,
    *,
    addresses: Sequence[ReplicaAddress] = (),
    minimum_epoch: int = 1,
    is_drill: bool = False,
) -> AdminConfiguration:
    """Write the replica directories of a new epoch, and point admin.toml at them.

    `addresses` defaults to the current ones. The epoch is above every epoch in `archive` and in
    admin.toml, which records it before any directory of that epoch exists. A drill leaves `admin_directory`
    unchanged, and gets its own, without the private keys.
    """
    admin = AdminDirectory(admin_directory)
    admin.read_configuration()  # Fails before `lock_directory` would create a mistyped directory.
    with lock_directory(admin_directory):
        previous = admin.read_configuration()
        if archive.definition_hash != previous.definition_hash:
            raise ConfigurationError(f"the data belongs to another federation than {admin_directory}")
        configuration = replace(
            previous,
            epoch=max(minimum_epoch, previous.epoch + 1, archive.federation.epoch + 1),
            metadata_store=select_metadata_store(addresses) if addresses else previous.metadata_store,
            replicas=tuple(addresses) or previous.replicas,
        )
        trust_chain = admin.read_trust_chain()
        saved_chain = seed.get_trust_chain(archive.dump)
        if trust_chain.records[: saved_chain.generation] != saved_chain.records:
            raise ConfigurationError(
                f"{admin_directory} has credentials that were rotated before the data was saved; "
                "use the administration directory that rotated them"
            )
        dump = await _renew_signatures(archive, admin, trust_chain.latest)
        restored_dump, new_blobs = seed.create_restored_dump(
            reapply_revocations(admin, dump), epoch=configuration.epoch, trust_chain=trust_chain
        )
        names = [address.name for address in configuration.replicas]
        if is_drill:
            names.append(ADMIN_DIRECTORY_NAME)
        with stage_directories(output_directory, names) as staging_directory:
            stores = []
            for address in configuration.replicas:
                paths = ReplicaPaths(staging_directory / address.name)
                write_replica_directory(paths, admin, configuration, address)
                write_atomically(paths.seed, encode(restored_dump))
                mark_for_bootstrap(paths)
                stores.append(BlobStore(paths.blob_directory))
                for key, data in new_blobs.items():
                    stores[-1].put_blob(key, data)
            await _copy_history(archive, stores)
            if is_drill:
                drill = AdminDirectory(staging_directory / ADMIN_DIRECTORY_NAME)
                for path in (admin.ca_certificate, admin.token):
                    shutil.copy(path, drill.root)
                drill.write_configuration(configuration)
            else:
                admin.write_configuration(configuration)
    return configuration


async def _renew_signatures(
    archive: OfflineArchive, admin: AdminDirectory, trust: TrustRecord | None
) -> MetadataDump:
    """Verify every version of `archive`, and return its metadata with signatures that `trust` accepts.

    A rotation after the restore of an older backup has retired the key that signed the later versions.
    """
    definition = await archive.get_definition()
    signing_key = Ed25519PrivateKey.from_private_bytes(admin.signing_key.read_bytes())
    if signing_key.public_key().public_bytes_raw() != (trust or definition).public_key:
        raise ConfigurationError(
            f"{admin.signing_key} is not the signing key in force; if a rotation was interrupted, "
            f"replace it with {get_pending_path(admin.signing_key)}"
        )
    entries = dict(archive.dump.entries)
    versions: list[VersionRecord] = []
    for result in archive.results:
        if (record := result.version) is None:
            continue
        try:
            verify_version(definition, record, trust)
        except VerificationError:
            verify_stored_version(definition, record, trust)
            record = sign_version(definition.federation_id, record, signing_key)
            entries |= records.encode_result(replace(result, version=record))
        if record.version != len(versions):
            raise VerificationError(f"version {len(versions)} is not recorded")
        versions.append(record)
    entries[records.ROUND_KEY] = encode(replace(seed.get_round(archive.dump), latest=versions[-1]))
    return MetadataDump(entries=entries)


async def _copy_history(archive: OfflineArchive, stores: Sequence[BlobStore]) -> None:
    """Copy the blobs into the new, staged `stores`. One flush at the end replaces two for each file."""
    required_keys = dict.fromkeys(seed.list_referenced_blobs(archive.dump))
    keys = [*required_keys, *await list_temporary_blobs(archive, archive)]

    def copy_batch(start: int) -> None:
        for key in keys[start : start + _COPY_BATCH_LENGTH]:
            if (data := archive.read_blob(key)) is not None:
                for store in stores:
                    store.get_path(key).write_bytes(data)
            elif key in required_keys:
                raise VerificationError(f"blob {key} is missing or corrupt")

    for start in range(0, len(keys), _COPY_BATCH_LENGTH):
        archive.report_progress("Copying blobs", start, len(keys))
        await asyncio.to_thread(copy_batch, start)
    await asyncio.to_thread(os.sync)


@asynccontextmanager
async def open_survivors(
    directories: Sequence[Path],
    *,
    backup_directory: Path | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> AsyncIterator[Recovery]:
    """Read the newest state from the stopped replicas in `directories`, which stay locked.

    A backup supplies the blobs that the survivors lack, and the metadata if its own is newer.
    """
    archives = [] if backup_directory is None else [open_backup(backup_directory)]
    with ExitStack() as stack:
        for directory in directories:
            paths = ReplicaPaths(directory)
            configuration = read_toml(paths.configuration, ReplicaConfiguration)
            stack.enter_context(lock_directory(directory))
            dump = await dump_stopped_member(paths, configuration)
            if records.ROUND_KEY not in dump.entries:
                raise ConfigurationError(f"{directory} has no metadata; use another survivor or a backup")
            archives.append(OfflineArchive(dump, [paths.blob_directory]))
        if len({archive.definition_hash for archive in archives}) > 1:
            raise ConfigurationError("the directories belong to different federations")
        blob_directories = [directory for archive in archives for directory in archive.blob_directories]
        newest = OfflineArchive(max(reversed(archives), key=_measure_progress).dump, blob_directories)
        newest.report_progress = report_progress
        yield Recovery(await _drop_incomplete_rounds(newest), recorded_version=newest.versions[-1].version)


def _measure_progress(archive: OfflineArchive) -> tuple[int, int, int]:
    current = seed.get_round(archive.dump)
    receipt_count = sum(key.startswith(records.RECEIPT_PREFIX) for key in archive.dump.entries)
    return current.last_finished_round, current.round_number, receipt_count


async def _drop_incomplete_rounds(archive: OfflineArchive) -> OfflineArchive:
    """Truncate the history before the first round that lacks a blob.

    A commit needs its blobs on a majority only, so a survivor may hold the metadata without them.
    """

    async def has_blobs(result: RoundResult) -> bool:
        return all([await archive.find_blob(key) is not None for key in records.list_result_blobs(result)])

    is_complete = await archive.map_items("Verifying blobs", has_blobs, archive.results)
    if all(is_complete):
        return archive
    kept_results = archive.results[: is_complete.index(False)]
    if not kept_results:
        raise VerificationError("the manifest of version 0 is missing or corrupt; add --backup")
    entries = {
        key: value
        for key, value in archive.dump.entries.items()
        if not key.startswith((records.HISTORY_PREFIX, records.RECEIPT_PREFIX))
    }
    for result in kept_results:
        entries |= records.encode_result(result)
    entries[records.ROUND_KEY] = encode(
        replace(
            seed.get_round(archive.dump),
            round_number=kept_results[-1].round_number,
            state=records.RoundState.FINISHED,
            latest=next(result.version for result in reversed(kept_results) if result.version is not None),
        )
    )
    return OfflineArchive(MetadataDump(entries=entries), archive.blob_directories)
