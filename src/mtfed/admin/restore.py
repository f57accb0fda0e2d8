"""Starting a new epoch from a backup, or from the disks that survive the loss of a majority."""

import asyncio
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from mtfed.admin.accounts import restore_accounts
from mtfed.admin.backup import OfflineArchive, list_temporary_blobs
from mtfed.admin.directory import ADMIN_DIRECTORY_NAME, AdminConfiguration, AdminDirectory
from mtfed.admin.provisioning import select_metadata_store, stage_directories, write_replica_directory
from mtfed.admin.revocations import OperatorDirectory, reapply_revocations
from mtfed.admin.rotation import finish_published_rotation
from mtfed.protocol.base import encode
from mtfed.protocol.cluster import (
    MetadataDump,
    ReplicaAddress,
    ReplicaPaths,
)
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.signing import sign_version, verify_stored_version, verify_version
from mtfed.protocol.trust import TrustRecord
from mtfed.storage import records, seed
from mtfed.storage.blobs import BlobStore
from mtfed.storage.checksums import write_hashed_file
from mtfed.storage.etcd.disk import mark_for_bootstrap
from mtfed.storage.files import lock_directory

_COPY_BATCH_LENGTH = 256


async def restore_cluster(
    archive: OfflineArchive,
    admin_directory: Path,
    output_directory: Path,
    *,
    addresses: Sequence[ReplicaAddress] = (),
    operators: Sequence[OperatorDirectory] = (),
    minimum_epoch: int = 1,
    is_drill: bool = False,
    reason: str = "",
) -> AdminConfiguration:
    """Write the replica directories of a new epoch, and point admin.toml at them.

    `addresses` defaults to the current ones. The epoch is above every epoch in `archive` and in
    admin.toml, which records it before any directory of that epoch exists. A drill leaves `admin_directory`
    unchanged, and gets its own, without the private keys. The records of `operators` count like its own.
    """
    admin = AdminDirectory(admin_directory)
    admin.read_configuration()  # Fails before `lock_directory` would create a mistyped directory.
    with lock_directory(admin_directory):
        previous = admin.read_configuration()
        if archive.definition_hash != previous.definition_hash:
            raise ConfigurationError(f"the data belongs to another federation than {admin_directory}")
        configuration = replace(
            previous,
            epoch=max(
                minimum_epoch,
                previous.epoch + 1,
                archive.federation.epoch + 1,
                seed.get_round(archive.dump).round_number // seed.ROUNDS_PER_EPOCH + 2,
            ),
            metadata_store=select_metadata_store(addresses) if addresses else previous.metadata_store,
            replicas=tuple(addresses) or previous.replicas,
        )
        trust_chain = admin.merge_trust_chain(seed.get_trust_chain(archive.dump))
        finish_published_rotation(admin, trust_chain, is_drill=is_drill)
        dump = await _renew_signatures(archive, admin, trust_chain.latest)
        # The invitations come first: an account that was revoked later may have had its own used.
        dump = reapply_revocations(admin, dump, operators)
        dump = restore_accounts(
            admin, dump, trust_chain=trust_chain, epoch=configuration.epoch, reason=reason
        )
        restored_dump, new_blobs = seed.create_restored_dump(
            dump, epoch=configuration.epoch, trust_chain=trust_chain
        )
        names = [address.name for address in configuration.replicas]
        if is_drill:
            names.append(ADMIN_DIRECTORY_NAME)
        with stage_directories(output_directory, names) as staging_directory:
            stores = []
            for address in configuration.replicas:
                paths = ReplicaPaths(staging_directory / address.name)
                write_replica_directory(paths, admin, configuration, address)
                write_hashed_file(paths.seed, restored_dump)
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
        raise ConfigurationError(f"{admin.signing_key} is not the signing key in force")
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
