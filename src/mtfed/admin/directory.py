"""The administration directory, which holds a federation's addresses and all of its root secrets."""

import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from mtfed.admin.certificates import CertificateAuthority
from mtfed.protocol.base import Digest, PositiveCount, Struct, decode, encode
from mtfed.protocol.cluster import MetadataStoreKind, ReplicaAddress
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.trust import TrustChain
from mtfed.storage.files import write_atomically

ADMIN_DIRECTORY_NAME = "admin"


def create_token() -> bytes:
    """Return the contents of a new token file."""
    return f"{secrets.token_urlsafe(32)}\n".encode()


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


@dataclass(frozen=True)
class AdminDirectory:
    root: Path

    @property
    def configuration(self) -> Path:
        return self.root / "admin.toml"

    @property
    def ca_certificate(self) -> Path:
        return self.root / "ca.pem"

    @property
    def ca_key(self) -> Path:
        """The CA's certificate followed by its private key. No replica has a copy."""
        return self.root / "ca.key"

    @property
    def signing_key(self) -> Path:
        """The raw Ed25519 key that signs versions."""
        return self.root / "signing.key"

    @property
    def token(self) -> Path:
        """The administration token, as one line of text."""
        return self.root / "token"

    @property
    def revocation_directory(self) -> Path:
        return self.root / "revocations"

    @property
    def invitation_directory(self) -> Path:
        return self.root / "invitations"

    @property
    def trust_chain(self) -> Path:
        return self.root / "trust.msgpack"

    @property
    def dashboard_certificate(self) -> Path:
        """The CA, constrained to the replicas' hosts, for browsers."""
        return self.root / "dashboard-ca.pem"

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
        return CertificateAuthority.parse_pem(self.ca_key.read_bytes())

    def read_newest_token(self) -> str:
        """Return the token of an unfinished rotation, or else the current one."""
        try:
            return get_pending_path(self.token).read_text(encoding="ascii").strip()
        except FileNotFoundError:
            return self.read_token()

    def list_authorities(self) -> list[CertificateAuthority]:
        """Return the CA, and its successor during a rotation."""
        pending_path = get_pending_path(self.ca_key)
        pending = [CertificateAuthority.parse_pem(pending_path.read_bytes())] if pending_path.exists() else []
        return [self.read_authority(), *pending]

    def read_trusted_certificates(self) -> bytes:
        """Return the contents of a replica's ca.pem."""
        return b"".join(authority.serialize_certificate() for authority in self.list_authorities())

    def read_trust_chain(self) -> TrustChain:
        return (
            decode(self.trust_chain.read_bytes(), TrustChain) if self.trust_chain.exists() else TrustChain()
        )

    def write_trust_chain(self, chain: TrustChain) -> None:
        write_atomically(self.trust_chain, encode(chain))

    def write_dashboard_certificate(self) -> None:
        hosts = [address.host for address in self.read_configuration().replicas]
        certificate = self.read_authority().create_constrained_certificate(hosts)
        write_atomically(self.dashboard_certificate, certificate, mode=0o644)
