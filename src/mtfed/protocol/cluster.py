"""The addresses, configuration and blob names of the coordinator replicas."""

import enum
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from mtfed.protocol.base import Count, Digest, Name, PositiveCount, Struct

PORT_COUNT = 4
Port = Annotated[int, Meta(ge=1, le=65536 - PORT_COUNT)]
MetadataStoreKind = Literal["etcd", "sqlite"]


def get_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


class Service(enum.IntEnum):
    """The offset of each listener from a replica's first port."""

    API = 0
    PEER = 1
    ETCD_CLIENT = 2
    ETCD_PEER = 3


class ReplicaAddress(Struct, frozen=True, kw_only=True):
    name: Name
    host: str
    port: Port
    generation: PositiveCount = 1
    """Raised when the replica is replaced. A replica of an older generation does not start."""

    def get_url(self, service: Service) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"https://{host}:{self.port + service}"


class ReplicaConfiguration(Struct, frozen=True, kw_only=True):
    """The contents of replica.toml."""

    format_version: Literal[1] = 1
    name: Name
    federation_id: str
    epoch: PositiveCount = 1
    metadata_store: MetadataStoreKind
    admin_token_hash: Digest
    listen_host: str = "0.0.0.0"
    listen_port: Port | None = None
    """The first local port, if it differs from the advertised one."""
    thread_count: PositiveCount | None = None
    """Threads for validation and aggregation. The default is the number of usable CPUs."""
    leader_timeout_seconds: Annotated[float, Meta(ge=0.5, le=60)] = 3.0
    replicas: tuple[ReplicaAddress, ...]

    @property
    def minimum_extension_seconds(self) -> float:
        """A round without its quorum stays open at least this long after its deadline."""
        return 10 * self.leader_timeout_seconds

    @property
    def cluster_name(self) -> str:
        return f"{self.federation_id}/{self.epoch}"

    def get_own_address(self) -> ReplicaAddress:
        return {address.name: address for address in self.replicas}[self.name]

    def get_listen_address(self) -> ReplicaAddress:
        address = self.get_own_address()
        return replace(address, host=self.listen_host, port=self.listen_port or address.port)


class AddressBook:
    """The address of each replica, by name.

    replica.toml can name a replacement that never starts. So a generation is confirmed only by a process of
    that generation, directly or through a peer or the metadata, and then overrides the configured one.
    """

    def __init__(self, configuration: ReplicaConfiguration) -> None:
        self.addresses = {address.name: address for address in configuration.replicas}
        self.confirmed = {configuration.name: configuration.get_own_address()}

    def confirm_addresses(self, addresses: Iterable[ReplicaAddress]) -> bool:
        """Return whether any of `addresses` is a newer generation than the confirmed one."""
        has_changed = False
        for address in addresses:
            current, confirmed = self.addresses.get(address.name), self.confirmed.get(address.name)
            if current is not None and (confirmed is None or address.generation > confirmed.generation):
                self.confirmed[address.name] = address
                if address.generation != current.generation:
                    self.addresses[address.name] = address
                has_changed = True
        return has_changed


class ReplicaPaths:
    """The files in a replica's directory. Everything outside `data_directory` is configuration."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.configuration = root / "replica.toml"
        self.ca_certificate = root / "tls" / "ca.pem"
        self.certificate = root / "tls" / "replica.pem"
        """The replica's certificate followed by its private key, so that one rename rotates both."""
        self.signing_key = root / "tls" / "signing.key"
        """The federation's raw Ed25519 private key."""
        self.next_signing_key = root / "tls" / "signing.key.new"
        """The key that replaces `signing_key` once its rotation is published."""
        self.data_directory = root / "data"
        self.blob_directory = self.data_directory / "blobs"
        self.seed = self.data_directory / "seed.msgpack"
        """The `MetadataDump` that a new cluster starts from."""
        self.metadata_directory = self.data_directory / "metadata"


class BlobKind(enum.StrEnum):
    DEFINITION = "definition"
    MANIFEST = "manifest"
    REFUSAL = "refusal"
    STEP = "step"
    SNAPSHOT = "snapshot"
    PLAN = "plan"
    UPDATE = "update"
    OPTIMIZER = "optimizer"
    MIGRATION = "migration"


class BlobKey(Struct, frozen=True, kw_only=True):
    """Names a blob by its hash and by the round that produced it, which decides its retention."""

    kind: BlobKind
    round_number: Count
    digest: Digest

    def __str__(self) -> str:
        return f"{self.kind}/{self.round_number}/{self.digest}"


class MetadataPosition(Struct, frozen=True, kw_only=True, order=True):
    """It orders the states of one epoch. A later Raft term discards the uncommitted writes of an earlier."""

    term: Count
    revision: Count


class MetadataDump(Struct, frozen=True, kw_only=True):
    """The keys and values of the metadata store at one revision."""

    format_version: Literal[1, 2] = 2
    entries: dict[str, bytes]
    position: MetadataPosition | None = None
    """None in a seed, and in a backup of format version 1."""
