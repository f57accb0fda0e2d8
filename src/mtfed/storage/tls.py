"""TLS contexts from a replica's certificate and the federation's certificate authority."""

import contextlib
import ssl

from mtfed.protocol.cluster import ReplicaPaths
from mtfed.protocol.errors import ConfigurationError


def create_server_context(paths: ReplicaPaths, *, requires_client_certificate: bool) -> ssl.SSLContext:
    context = _create_context(paths, ssl.PROTOCOL_TLS_SERVER)
    if requires_client_certificate:
        context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_client_context(paths: ReplicaPaths) -> ssl.SSLContext:
    """Create a context that trusts only the federation's authority and presents this replica."""
    return _create_context(paths, ssl.PROTOCOL_TLS_CLIENT)


def load_certificates(context: ssl.SSLContext, paths: ReplicaPaths) -> None:
    """Load the files into `context`. Call it again after a rotation; new connections then use them."""
    try:
        context.load_verify_locations(paths.ca_certificate)
        context.load_cert_chain(paths.certificate)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load {paths.ca_certificate} and {paths.certificate}: {error}"
        ) from error


def find_certificate_error(paths: ReplicaPaths, *, ca_certificates: str, host: str) -> str | None:
    """Return why a client that trusts `ca_certificates` refuses the replica at `host`, if it does."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        server_context = create_server_context(paths, requires_client_certificate=False)
        server = server_context.wrap_bio(to_server, to_client, server_side=True)
        client_context = ssl.create_default_context(cadata=ca_certificates)
        client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
        for endpoint in (client, server) * 3:
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except (ConfigurationError, ssl.SSLError) as error:
        return str(error)
    return None


def _create_context(paths: ReplicaPaths, protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    load_certificates(context, paths)
    return context
