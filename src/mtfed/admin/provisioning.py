"""Creating the directories of a new cluster and of single replicas."""

import secrets
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mtfed.admin.addresses import select_listen_host, validate_addresses
from mtfed.admin.certificates import REPLICA_VALIDITY_DAYS, CertificateAuthority
from mtfed.admin.directory import (
    ADMIN_DIRECTORY_NAME,
    AdminConfiguration,
    AdminDirectory,
    create_token,
)
from mtfed.aggregation.aggregate import create_genesis_manifest
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import MetadataStoreKind, ReplicaAddress, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.task_definitions.federation import read_federation
from mtfed.storage.etcd.disk import mark_for_bootstrap
from mtfed.storage.files import create_directory, lock_directory, replace_durably, write_atomically
from mtfed.storage.seed import write_genesis


def initialize_cluster(
    federation_path: Path, output_directory: Path, *, addresses: Sequence[ReplicaAddress]
) -> AdminConfiguration:
    """Write `output_directory`/admin and one directory per replica, none of which may exist yet."""
    from mtfed.admin.encoder_process import check_encoder_in_new_process
    from mtfed.model.definition import create_definition  # Both import PyTorch.

    metadata_store = select_metadata_store(addresses)
    federation = read_federation(federation_path)
    names = [ADMIN_DIRECTORY_NAME, *(address.name for address in addresses)]
    signing_key = Ed25519PrivateKey.generate()
    with stage_directories(output_directory, names) as staging_directory:
        definition, model = create_definition(
            federation,
            federation_id=secrets.token_hex(16),
            public_key=signing_key.public_key().public_bytes_raw(),
        )
        check_encoder_in_new_process(definition)
        manifest = create_genesis_manifest(definition, settings=federation.get_settings(), model=model)
        configuration = AdminConfiguration(
            federation_id=definition.federation_id,
            definition_hash=manifest.definition_hash,
            metadata_store=metadata_store,
            replicas=tuple(addresses),
        )
        admin = AdminDirectory(staging_directory / ADMIN_DIRECTORY_NAME)
        authority = CertificateAuthority.create_root(definition.federation_id)
        write_atomically(admin.ca_key, authority.serialize_pem())
        write_atomically(admin.ca_certificate, authority.serialize_certificate(), mode=0o644)
        write_atomically(admin.signing_key, signing_key.private_bytes_raw())
        write_atomically(admin.token, create_token())
        admin.write_configuration(configuration)
        admin.write_dashboard_certificate()
        for address in addresses:
            paths = ReplicaPaths(staging_directory / address.name)
            write_replica_directory(paths, admin, configuration, address)
            write_genesis(
                paths, definition=definition, manifest=manifest, initial_model=model, signing_key=signing_key
            )
            mark_for_bootstrap(paths)
    return configuration


def replace_replica(
    admin_directory: Path, output_directory: Path, *, address: ReplicaAddress, epoch: int | None = None
) -> ReplicaAddress:
    """Write an empty directory for the next generation of the replica `address.name`.

    When it starts, it takes the old generation's membership and copies the data from its peers.
    `epoch` is that of the running cluster. It defaults to the highest that was provisioned.
    """
    admin = AdminDirectory(admin_directory)
    with lock_directory(admin_directory):
        configuration = admin.read_configuration()
        if len(configuration.replicas) == 1:
            raise ConfigurationError("a single replica has no peer to copy from; use `coordinator restore`")
        predecessor = configuration.get_replica(address.name)
        successor = msgspec.structs.replace(address, generation=predecessor.generation + 1)
        addresses = tuple(successor if other == predecessor else other for other in configuration.replicas)
        validate_addresses(addresses)
        configuration = msgspec.structs.replace(configuration, replicas=addresses)
        with stage_directories(output_directory, [successor.name]) as staging_directory:
            paths = ReplicaPaths(staging_directory / successor.name)
            running = msgspec.structs.replace(configuration, epoch=epoch or configuration.epoch)
            write_replica_directory(paths, admin, running, successor)
            admin.write_configuration(configuration)
    return successor


def rotate_certificates(
    admin_directory: Path,
    output_directory: Path,
    *,
    replica_names: Sequence[str] = (),
    validity_days: int = REPLICA_VALIDITY_DAYS,
) -> list[Path]:
    """Write a new `output_directory`/NAME/tls/replica.pem for each of `replica_names` (default: all)."""
    admin = AdminDirectory(admin_directory)
    configuration = admin.read_configuration()
    authority = admin.read_authority()
    addresses = [
        configuration.get_replica(name) for name in dict.fromkeys(replica_names)
    ] or configuration.replicas
    targets = {ReplicaPaths(output_directory / address.name): address for address in addresses}
    for paths in targets:
        is_in_use = paths.ca_certificate.exists()
        if is_in_use and paths.ca_certificate.read_bytes() != authority.serialize_certificate():
            raise ConfigurationError(f"{paths.root} is a replica of another federation")
    for paths, address in targets.items():
        write_atomically(paths.certificate, authority.issue_certificate(address, validity_days=validity_days))
    return [paths.certificate for paths in targets]


def select_metadata_store(addresses: Sequence[ReplicaAddress]) -> MetadataStoreKind:
    """Validate the shape of a new cluster, and return its kind of metadata store."""
    validate_addresses(addresses)
    return "sqlite" if len(addresses) == 1 else "etcd"


def write_replica_directory(
    paths: ReplicaPaths, admin: AdminDirectory, configuration: AdminConfiguration, address: ReplicaAddress
) -> None:
    """Write the replica's configuration and credentials, and no data."""
    authority, *pending = admin.list_authorities()
    trust = admin.read_trust_chain().latest
    if pending and trust and trust.ca_certificate.encode() == pending[0].serialize_certificate():
        authority = pending[0]
    replica_configuration = ReplicaConfiguration(
        name=address.name,
        federation_id=configuration.federation_id,
        epoch=configuration.epoch,
        metadata_store=configuration.metadata_store,
        admin_token_hash=hash_bytes(admin.read_token().encode()),
        listen_host=select_listen_host(address.host),
        replicas=configuration.replicas,
    )
    write_atomically(paths.configuration, format_toml(replica_configuration))
    write_atomically(paths.ca_certificate, admin.read_trusted_certificates(), mode=0o644)
    write_atomically(paths.certificate, authority.issue_certificate(address))
    write_atomically(paths.signing_key, admin.signing_key.read_bytes())
    if (pending_key := admin.read_pending_secret(admin.signing_key)) is not None:
        write_atomically(paths.next_signing_key, pending_key)


@contextmanager
def stage_directories(output_directory: Path, names: Sequence[str]) -> Iterator[Path]:
    """Yield a directory with the empty, private subdirectories `names`.

    They move into `output_directory` if the block succeeds, and are deleted otherwise.
    """
    for name in names:
        if (output_directory / name).exists():
            raise ConfigurationError(
                f"{output_directory / name} already exists and is never overwritten; "
                "choose another --output-directory"
            )
    create_directory(output_directory)
    with tempfile.TemporaryDirectory(dir=output_directory, prefix=".staging-") as staging_name:
        staging_directory = Path(staging_name)
        for name in names:
            (staging_directory / name).mkdir(mode=0o700)
        yield staging_directory
        for name in names:
            replace_durably(staging_directory / name, output_directory / name)
