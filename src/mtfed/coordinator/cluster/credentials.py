"""One replica's certificates, signing key and administration token, which can change while it runs."""

import logging
import ssl
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mtfed.coordinator.alerts import AlertKind, Alerts
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.trust import InstalledFile
from mtfed.storage import tls
from mtfed.storage.files import discard_temporary_file, replace_durably, write_atomically

CERTIFICATE_WARNING_PERIOD = timedelta(days=30)
AUTHORITY_WARNING_PERIOD = timedelta(days=365)
"""A site that is offline during a rotation can follow it only while the former CA is valid."""

_logger = logging.getLogger(__name__)


def get_remaining_validity(certificate: x509.Certificate) -> timedelta:
    return certificate.not_valid_after_utc - datetime.now(UTC)


class Credentials:
    def __init__(self, paths: ReplicaPaths, configuration: ReplicaConfiguration, view: ClusterView) -> None:
        self._paths = paths
        self._view = view
        self.federation_id = configuration.federation_id
        self._initial_token_hash = configuration.admin_token_hash
        self.ca_file = paths.ca_certificate.read_bytes()
        """Neither a TLS context nor etcd can drop a CA, so the replica restarts when this file changes."""
        self.on_certificate_loaded: Callable[[], None] = lambda: None
        self.peer_context = tls.create_server_context(paths, requires_client_certificate=True)
        self.ca_certificate = x509.load_pem_x509_certificate(self.ca_file)
        self.certificate = x509.load_pem_x509_certificate(paths.certificate.read_bytes())
        self._signing_key = _read_signing_key(paths.signing_key)
        self._configuration = configuration
        self._is_certificate_verified = False

    def get_admin_token_hash(self) -> str:
        trust = self._view.trust.latest
        return (trust.admin_token_hash if trust else None) or self._initial_token_hash

    def get_ca_certificate(self) -> str:
        """Return the CA that may authorize the next rotation."""
        trust = self._view.trust.latest
        return trust.ca_certificate if trust else self.ca_file.decode()

    def get_signing_key(self, definition: Definition) -> Ed25519PrivateKey:
        """Return the key that is in force in the view. A key that a rotation has published is installed."""
        public_key = (self._view.trust.latest or definition).public_key
        if self._signing_key.public_key().public_bytes_raw() != public_key:
            paths = list(self._paths.signing_key.parent.glob(f"{self._paths.next_signing_key.name}*"))
            for path in paths:
                if (key := _read_signing_key(path)).public_key().public_bytes_raw() == public_key:
                    break
            else:
                raise ConfigurationError(
                    f"{self._paths.signing_key} is not this federation's signing key; "
                    "copy signing.key from the administration directory"
                )
            replace_durably(path, self._paths.signing_key)
            self._signing_key = key
            for path in paths:
                discard_temporary_file(path)
        return self._signing_key

    def install_file(self, file: InstalledFile, contents: bytes) -> None:
        path: Path = getattr(self._paths, file)
        if file == "next_signing_key":  # Any of several concurrent rotations may publish its key.
            path = path.with_name(f"{path.name}-{hash_bytes(contents)[:16]}")
        write_atomically(path, contents, mode=0o644 if file == "ca_certificate" else 0o600)

    def find_certificate_error(self, ca_certificates: str) -> str | None:
        host = self._configuration.get_own_address().host
        return tls.find_certificate_error(self._paths, ca_certificates=ca_certificates, host=host)

    def reload_certificate(self, client_context: ssl.SSLContext, alerts: Alerts) -> bool:
        """Load a new replica.pem, update the expiry alerts, and return whether ca.pem has changed."""
        try:
            ca_file = self._paths.ca_certificate.read_bytes()
            certificate = x509.load_pem_x509_certificate(self._paths.certificate.read_bytes())
            if (ca_file, certificate) != (
                self.ca_file,
                self.certificate,
            ) or not self._is_certificate_verified:
                if cause := self.find_certificate_error(ca_file.decode("ascii", errors="ignore")):
                    raise ConfigurationError(f"clients would refuse it: {cause}")
                self._is_certificate_verified = True
            if (ca_file, certificate) != (self.ca_file, self.certificate):
                # A failed load can leave a context without a key, so a scratch context goes first.
                scratch_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                for context in (scratch_context, self.peer_context, client_context):
                    tls.load_certificates(context, self._paths)
                self.certificate = certificate
                self.on_certificate_loaded()
                _logger.info("loaded new certificates", extra={"expires_at": certificate.not_valid_after_utc})
        except (OSError, ValueError, ConfigurationError) as error:
            alerts.update_alert(AlertKind.CERTIFICATE, f"cannot load {self._paths.certificate}: {error}")
            return False
        for kind, subject, checked, warning_period in (
            (AlertKind.CERTIFICATE, "certificate", certificate, CERTIFICATE_WARNING_PERIOD),
            (AlertKind.AUTHORITY, "certificate authority", self.ca_certificate, AUTHORITY_WARNING_PERIOD),
        ):
            message = f"the {subject} expires on {checked.not_valid_after_utc:%Y-%m-%d}"
            alerts.update_alert(kind, message if get_remaining_validity(checked) < warning_period else None)
        return ca_file != self.ca_file


def _read_signing_key(path: Path) -> Ed25519PrivateKey:
    try:
        return Ed25519PrivateKey.from_private_bytes(path.read_bytes())
    except ValueError as error:
        raise ConfigurationError(f"{path} is corrupt: {error}") from error
