"""The federation's certificate authority (CA), which issues the replicas' TLS certificates."""

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.trust import SIGNATURE_ALGORITHM

BACKDATE_DAYS = 90
"""A peer whose clock is up to this far behind accepts a new certificate."""
REPLICA_VALIDITY_DAYS = 730
CA_VALIDITY_DAYS = 20 * 365
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey
    link_certificates: tuple[x509.Certificate, ...] = ()
    """Each rotated key, certified by its predecessor, newest first: for sites that pin a former CA."""

    @classmethod
    def create_root(cls, federation_id: str) -> Self:
        private_key = ec.generate_private_key(ec.SECP256R1())
        subject = _create_subject(f"mtfed CA {federation_id}")
        return cls(_create_ca_builder(subject, private_key).sign(private_key, hashes.SHA256()), private_key)

    def create_successor(self) -> Self:
        """Create a CA with the same name: a self-issued link is exempt from the path length (RFC 5280)."""
        private_key = ec.generate_private_key(ec.SECP256R1())
        builder = _create_ca_builder(self.certificate.subject, private_key)
        links = (self._sign_certificate(builder), *self.link_certificates)
        return type(self)(builder.sign(private_key, hashes.SHA256()), private_key, links)

    @classmethod
    def parse_pem(cls, pem: bytes) -> Self:
        """Parse the output of `serialize_pem`."""
        try:
            certificate, *link_certificates = x509.load_pem_x509_certificates(pem)
            private_key = serialization.load_pem_private_key(pem, password=None)
        except (ValueError, TypeError) as error:
            raise ConfigurationError(f"the CA's certificate or private key is invalid: {error}") from error
        if not isinstance(private_key, ec.EllipticCurvePrivateKey):
            raise ConfigurationError("the CA's private key is not an elliptic-curve key")
        return cls(certificate, private_key, tuple(link_certificates))

    def serialize_pem(self) -> bytes:
        """Return the certificate, the links and the private key, as PEM."""
        return self._serialize_chain(self.certificate, self.private_key)

    def serialize_certificate(self) -> bytes:
        """Return the contents of ca.pem."""
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def create_constrained_certificate(self, hosts: Iterable[str]) -> bytes:
        """Return a certificate of this CA that vouches only for TLS servers on `hosts` and on loopback."""
        names = [
            x509.IPAddress(ipaddress.ip_network(name.value)) if isinstance(name, x509.IPAddress) else name
            for name in _create_general_names(hosts)
        ]
        return (
            _create_ca_builder(self.certificate.subject, self.private_key)
            .add_extension(
                x509.NameConstraints(permitted_subtrees=names, excluded_subtrees=None), critical=True
            )
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
            .sign(self.private_key, hashes.SHA256())
            .public_bytes(serialization.Encoding.PEM)
        )

    def sign_statement(self, statement: bytes) -> bytes:
        return self.private_key.sign(statement, SIGNATURE_ALGORITHM)

    def issue_certificate(
        self, address: ReplicaAddress, *, validity_days: int = REPLICA_VALIDITY_DAYS
    ) -> bytes:
        """Return the contents of replica.pem: a server and client certificate, the links and its new key."""
        private_key = ec.generate_private_key(ec.SECP256R1())
        subject = _create_subject(f"mtfed replica {address.name}")
        names = _create_general_names([address.host])
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = self._sign_certificate(
            _create_builder(subject, private_key, validity_days=validity_days, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        )
        return self._serialize_chain(certificate, private_key)

    def _sign_certificate(self, builder: x509.CertificateBuilder) -> x509.Certificate:
        identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.private_key.public_key())
        return builder.add_extension(identifier, critical=False).sign(self.private_key, hashes.SHA256())

    def _serialize_chain(
        self, certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey
    ) -> bytes:
        encoding = serialization.Encoding.PEM
        chain = b"".join(item.public_bytes(encoding) for item in (certificate, *self.link_certificates))
        return chain + private_key.private_bytes(
            encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )


def _create_subject(common_name: str) -> x509.Name:
    # RFC 5280 limits a common name to 64 characters, and `cryptography` counts them in bytes.
    truncated_name = common_name.encode()[:64].decode(errors="ignore")
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, truncated_name)])


def _create_general_names(hosts: Iterable[str]) -> list[x509.GeneralName]:
    return [_create_general_name(host) for host in dict.fromkeys((*hosts, *LOOPBACK_HOSTS))]


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name, private_key: ec.EllipticCurvePrivateKey, *, validity_days: int, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(private_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - timedelta(days=BACKDATE_DAYS))
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(private_key.public_key()), critical=False)
    )


def _create_ca_builder(
    subject: x509.Name, private_key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    builder = _create_builder(subject, private_key, validity_days=CA_VALIDITY_DAYS, is_authority=True)
    return builder.issuer_name(subject)
