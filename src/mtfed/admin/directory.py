"""The administration directory, which holds a federation's addresses and all of its root secrets."""

import secrets
from pathlib import Path
from typing import Literal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.base import Digest, PositiveCount, Struct, decode, encode, hash_bytes
from mtfed.protocol.cluster import MetadataStoreKind, ReplicaAddress
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.protocol.trust import TrustChain, TrustRecord, follow_chain
from mtfed.storage.files import write_atomically

ADMIN_DIRECTORY_NAME = "admin"


def create_token() -> bytes:
    """Return the contents of a new token file."""
    return f"{secrets.token_urlsafe(32)}\n".encode()


def hash_token(contents: bytes) -> Digest:
    return hash_bytes(contents.decode("utf-8-sig").strip().encode())


def derive_public_key(private_key: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()


def get_pending_path(path: Path) -> Path:
    """Return the file that holds the successor of the secret in `path` while its rotation is unfinished."""
    return path.with_name(f"{path.name}.new")


class AdminConfiguration(Struct, frozen=True, kw_only=True):
    """The contents of admin.toml."""

    format_version: Literal[1] = 1
    federation_id: str
    definition_hash: Digest
    epoch: PositiveCount = 1
    """The highest epoch that was ever provisioned."""
    metadata_store: MetadataStoreKind
    replicas: tuple[ReplicaAddress, ...]

    def get_replica(self, name: str) -> ReplicaAddress:
        for address in self.replicas:
            if address.name == name:
                return address
        known_names = ", ".join(address.name for address in self.replicas)
        raise ConfigurationError(f"there is no replica {name!r}; the replicas are {known_names}")


class AdminDirectory:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.configuration = root / "admin.toml"
        self.ca_certificate = root / "ca.pem"
        self.ca_key = root / "ca.key"
        """The CA's certificate followed by its private key. No replica has a copy."""
        self.signing_key = root / "signing.key"
        """The raw Ed25519 key that signs versions."""
        self.token = root / "token"
        """The administration token, as one line of text."""
        self.revocation_directory = root / "revocations"
        self.invitation_directory = root / "invitations"
        self.user_directory = root / "users"
        self.trust_chain = root / "trust.msgpack"
        self.dashboard_certificate = root / "dashboard-ca.pem"
        """The CA, constrained to the replicas' hosts, for browsers."""

    def read_configuration(self) -> AdminConfiguration:
        if not self.configuration.is_file():
            raise ConfigurationError(
                f"{self.root} has no admin.toml; set --admin-directory or MTFED_ADMIN_DIRECTORY "
                f"to the `{ADMIN_DIRECTORY_NAME}` directory that `mtfed init` wrote"
            )
        return read_toml(self.configuration, AdminConfiguration)

    def write_configuration(self, configuration: AdminConfiguration) -> None:
        write_atomically(self.configuration, format_toml(configuration))

    def read_token(self) -> str:
        return self.token.read_text(encoding="utf-8-sig").strip()

    def read_authority(self) -> CertificateAuthority:
        if not self.ca_key.exists():
            raise ConfigurationError(
                f"{self.root} has no ca.key; this needs the directory that `mtfed init` wrote, not a user's"
            )
        return CertificateAuthority.parse_pem(self.ca_key.read_bytes())

    def read_newest_token(self) -> str:
        """Return the token of an unfinished rotation, or else the current one."""
        token = self.read_pending_secret(self.token)
        return self.read_token() if token is None else token.decode("ascii").strip()

    def read_pending_secret(self, path: Path) -> bytes | None:
        """Return the successor of the secret in `path`, if its rotation is unfinished.

        A copy of the directory can keep the pending file of a finished rotation.
        """
        try:
            secret = get_pending_path(path).read_bytes()
        except FileNotFoundError:
            return None
        uses = [self.is_secret_in_force(path, secret, record) for record in self.read_trust_chain().records]
        return None if secret == path.read_bytes() or (any(uses) and not uses[-1]) else secret

    def is_secret_in_force(self, path: Path, secret: bytes, record: TrustRecord) -> bool:
        """Return whether `record` names `secret`, which is a possible content of the file at `path`."""
        if path == self.token:
            return record.admin_token_hash == hash_token(secret)
        if path == self.signing_key:
            return record.public_key == derive_public_key(secret)
        return (
            record.ca_certificate.encode() == CertificateAuthority.parse_pem(secret).serialize_certificate()
        )

    def list_authorities(self) -> list[CertificateAuthority]:
        """Return the CA, and its successor during a rotation."""
        pem = self.read_pending_secret(self.ca_key)
        return [self.read_authority(), *([] if pem is None else [CertificateAuthority.parse_pem(pem)])]

    def read_trusted_certificates(self) -> bytes:
        """Return the contents of a replica's ca.pem."""
        return b"".join(authority.serialize_certificate() for authority in self.list_authorities())

    def read_trust_chain(self) -> TrustChain:
        return (
            decode(self.trust_chain.read_bytes(), TrustChain) if self.trust_chain.exists() else TrustChain()
        )

    def merge_trust_chain(self, saved_chain: TrustChain) -> TrustChain:
        """Return the longer of this directory's chain and a backup's, or raise `VerificationError`.

        The backup's is longer after an interrupted rotation, whose record this directory's CA has signed.
        """
        chain = self.read_trust_chain()
        shorter, longer = sorted((chain, saved_chain), key=lambda item: item.generation)
        ca_certificate = self.ca_certificate.read_text(encoding="ascii")
        is_signed = follow_chain(longer, trusted=chain.latest, ca_certificate=ca_certificate) == longer.latest
        if longer.records[: shorter.generation] != shorter.records or not is_signed:
            raise VerificationError(
                f"the saved rotations of the credentials are not those of {self.root}, "
                "and its certificate authority has not signed them"
            )
        return longer

    def write_trust_chain(self, chain: TrustChain) -> None:
        write_atomically(self.trust_chain, encode(chain))

    def write_dashboard_certificate(self) -> None:
        hosts = [address.host for address in self.read_configuration().replicas]
        certificate = self.read_authority().create_constrained_certificate(hosts)
        write_atomically(self.dashboard_certificate, certificate, mode=0o644)
