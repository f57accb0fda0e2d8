"""The records through which a federation replaces its authority, signing key and administration token.

The certificate authority (CA) signs each record, because every site pins it and no replica has its key.
"""

import contextlib
from typing import Literal

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from mtfed.protocol.base import Count, Digest, Name, PositiveCount, PublicKey, Struct, encode
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.roles import AdminEndpoint, Role

SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())
ROTATION_HEADER = "Mtfed-Rotation"
ROTATION_VERSION = "2"
"""Of the client's procedure. One without the header may leave a stolen token's invitations valid."""

InstalledFile = Literal["ca_certificate", "certificate", "next_signing_key"]
"""The name of an attribute of `ReplicaPaths`."""


class RetiredKey(Struct, frozen=True, kw_only=True):
    """A former signing key, and the latest version at the time of its replacement."""

    public_key: PublicKey
    last_epoch: PositiveCount
    last_version: Count


class TrustRecord(Struct, frozen=True, kw_only=True):
    """The credentials in force after one rotation. Every field is signed."""

    format_version: Literal[1] = 1
    generation: PositiveCount
    ca_certificate: str
    """PEM."""
    public_key: PublicKey
    """It takes the role of `Definition.public_key`."""
    retired_keys: tuple[RetiredKey, ...] = ()
    """Oldest first."""
    admin_token_hash: Digest | None = None
    """None until the token is first rotated. The hash in replica.toml applies until then."""
    signatures: tuple[bytes, ...] = ()
    """By the previous generation's CA and, if this record introduces one, by the new CA."""

    def create_statement(self) -> bytes:
        return encode(("mtfed trust 1", replace(self, signatures=())))

    def is_signed_by(self, ca_certificate: str) -> bool:
        statement = self.create_statement()
        return any(is_ca_signature(ca_certificate, signature, statement) for signature in self.signatures)


class TrustChain(Struct, frozen=True, kw_only=True):
    """Every rotation of a federation, oldest first."""

    format_version: Literal[1] = 1
    records: tuple[TrustRecord, ...] = ()

    @property
    def generation(self) -> int:
        return len(self.records)

    @property
    def latest(self) -> TrustRecord | None:
        return self.records[-1] if self.records else None


def is_ca_signature(ca_certificate: str, signature: bytes, statement: bytes) -> bool:
    with contextlib.suppress(InvalidSignature, ValueError):
        public_key = x509.load_pem_x509_certificate(ca_certificate.encode()).public_key()
        if isinstance(public_key, ec.EllipticCurvePublicKey):
            public_key.verify(signature, statement, SIGNATURE_ALGORITHM)
            return True
    return False


def follow_chain(
    chain: TrustChain, *, trusted: TrustRecord | None, ca_certificate: str
) -> TrustRecord | None:
    """Return the newest record that descends from `trusted` or, without one, from `ca_certificate`."""
    for record in chain.records:
        is_newer = trusted is None or record.generation > trusted.generation
        if is_newer and record.is_signed_by(trusted.ca_certificate if trusted else ca_certificate):
            trusted = record
    return trusted


class TrustStatus(Struct, frozen=True, kw_only=True):
    """The credentials that one replica uses."""

    chain: TrustChain
    ca_file_hash: Digest
    """The hash of the tls/ca.pem with which its listeners and its etcd member started."""
    has_valid_certificate: bool = True
    """Whether a client that trusts only the CA in force accepts its tls/replica.pem."""


class InstallRequest(Struct, frozen=True, kw_only=True):
    """Replaces one file in a replica's tls directory. It is valid during one `generation` only."""

    replica_name: Name
    generation: Count
    file: InstalledFile
    contents: bytes
    signature: bytes = b""
    """By the CA, so that the administration token alone cannot change a credential."""

    def create_statement(self) -> bytes:
        return encode(("mtfed installation 1", replace(self, signature=b"")))


GET_TRUST = AdminEndpoint("/v1/admin/trust", Empty, TrustStatus, role=Role.VIEWER)
INSTALL_FILE = AdminEndpoint("/v1/admin/trust/install", InstallRequest, Empty, role=Role.ADMINISTRATOR)
PUBLISH_TRUST = AdminEndpoint("/v1/admin/trust/publish", TrustRecord, Empty, role=Role.ADMINISTRATOR)
