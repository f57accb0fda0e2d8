"""The site's only network access: import-linter forbids network libraries elsewhere in this package.

It sends nothing but the closed request types of `SITE_ENDPOINTS`, validated, signed and logged first.
"""

import base64
import contextlib
import http.client
import secrets
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

import aiohttp
from cryptography import x509

from mtfed.protocol import site_api
from mtfed.protocol.base import Digest, decode, encode, hash_file
from mtfed.protocol.client import call_endpoint, download_file
from mtfed.protocol.endpoint import RELEASE_NUMBERS, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import ConfigurationError, RequestError, UnavailableError
from mtfed.protocol.proxy import Proxy, select_proxy
from mtfed.protocol.signing import create_request_statement, create_update_statement
from mtfed.protocol.site_api import Artifact, Caller, DeclineReason, KnownVersion
from mtfed.protocol.trust import TrustRecord
from mtfed.site.configuration import NetworkSettings
from mtfed.site.egress_log import EgressLog, summarize_message
from mtfed.site.records import RequestRecord, ResponseRecord
from mtfed.site.state import Identity

SITE_ENDPOINTS: tuple[Endpoint[Any, Any], ...] = (
    site_api.ENROLL,
    site_api.REINSTATE,
    site_api.GET_FEDERATION,
    site_api.REGISTER_TASKS,
    site_api.CLAIM_SPENDING,
    site_api.POLL,
    site_api.LIST_VERSIONS,
    site_api.UPLOAD,
    site_api.UPLOAD_PREFIX,
    site_api.LIST_ENVELOPES,
    site_api.UPLOAD_ANSWER,
    site_api.DECLINE,
    site_api.HEARTBEAT,
    site_api.GET_OUTCOME,
    site_api.GET_PROOF,
    site_api.GET_TAGS,
    site_api.PROBE,
)
_KEEPALIVE_SECONDS = 20.0
"""Proxies drop idle connections silently, so a connection that was idle for longer is not reused."""
_DIAGNOSIS_TIMEOUT_SECONDS = 10.0


class Egress:
    """One attempt per method call, at one replica. An async context manager."""

    def __init__(self, identity: Identity, network: NetworkSettings, *, log: EgressLog) -> None:
        self.identity = identity
        self.network = network
        self.log = log
        self.credential = identity.credentials[0]
        self.known_version: KnownVersion | None = None
        self.instance_id = 0
        self._start_time = time.monotonic()
        self.response_times: dict[str, float] = {}
        """By URL, the monotonic time of the last successful response."""
        self.failure_reason: DeclineReason | None = None
        self._context = _create_tls_context(identity.ca_certificate, network)
        self.trust: TrustRecord | None = None
        self._sessions: dict[str, aiohttp.ClientSession] = {}
        self._middlewares: list[aiohttp.ClientMiddlewareType] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._close_sessions()

    async def set_trust(self, trust: TrustRecord | None) -> None:
        """Adopt a verified rotation. A connection that a former authority vouched for is closed."""
        ca_certificate = (trust or self.identity).ca_certificate
        has_changed = ca_certificate != (self.trust or self.identity).ca_certificate
        self.trust = trust
        if has_changed:
            self._context = _create_tls_context(ca_certificate, self.network)
            await self._close_sessions()

    async def _close_sessions(self) -> None:
        sessions, self._sessions = self._sessions, {}
        for session in sessions.values():
            await session.close()

    def sign_update(self, round_number: int, digest: Digest) -> bytes:
        return self.credential.sign_statement(
            create_update_statement(
                self.identity.federation_id,
                site_id=self.identity.site_id,
                round_number=round_number,
                digest=digest,
            )
        )

    async def call_endpoint(
        self, url: str, endpoint: Endpoint[RequestT, ResponseT], request: RequestT, *, timeout_seconds: float
    ) -> ResponseT:
        if endpoint not in SITE_ENDPOINTS:
            raise ValueError(f"{endpoint.path} is not an endpoint of the site API")
        body = encode(request)
        decode(body, endpoint.request_type)  # Constructing a struct does not validate its fields.
        with self._log_exchange(url, endpoint.path, summarize_message(request), len(body)) as result:
            response = await call_endpoint(
                self._get_session(url),
                url,
                endpoint,
                request,
                headers=self._create_headers(endpoint.path, body),
                timeout_seconds=timeout_seconds,
            )
            result.update(message=summarize_message(response), body_size=len(encode(response)))
        return response

    async def download_artifact(
        self,
        url: str,
        version: int,
        artifact: Artifact,
        path: Path,
        *,
        maximum_size: int,
        segment_size: int | None,
        timeout_seconds: float,
        on_chunk: Callable[[int], Awaitable[None]],
    ) -> Digest | None:
        """Resume the download into `path`. Return the hash of the whole file, or None if more remains."""
        url_path = site_api.DOWNLOAD_PATH.format(version=version, artifact=artifact)
        with self._log_exchange(url, url_path, None, 0) as result:

            async def count_chunk(size: int) -> None:
                result["body_size"] = result.get("body_size", 0) + size
                await on_chunk(size)

            is_complete = await download_file(
                self._get_session(url),
                url + url_path,
                path,
                maximum_size=maximum_size,
                headers=self._create_headers(url_path, b""),
                timeout_seconds=timeout_seconds,
                segment_size=segment_size,
                on_chunk=count_chunk,
            )
            if not is_complete:
                return None
            with path.open("rb") as file:
                digest = hash_file(file)
            result["message"] = {"digest": digest, "size": path.stat().st_size}
        return digest

    def get_proxy(self, url: str) -> Proxy | None:
        return select_proxy(url, self.network.proxy)

    def resolve_first_hop(self, url: str) -> str:
        """Resolve the host that the site connects to for `url`, or raise `UnavailableError`. Blocks."""
        host = urlsplit(proxy.url if (proxy := self.get_proxy(url)) else url).hostname
        try:
            return f"{host} is {socket.getaddrinfo(host, None)[0][4][0]}"
        except OSError as error:
            raise UnavailableError(f"cannot resolve {host}: {error.strerror}") from error

    def inspect_certificate(self, url: str) -> tuple[x509.Certificate, str | None]:
        """Return the certificate that `url` presents, and why it is untrusted if so. Sends no request."""
        try:
            return self._fetch_certificate(url, self._context), None
        except ssl.SSLCertVerificationError as error:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname = False
            context.verify_mode = ssl.CERT_NONE
            return self._fetch_certificate(url, context), error.verify_message

    def _fetch_certificate(self, url: str, context: ssl.SSLContext) -> x509.Certificate:
        proxy = self.get_proxy(url)
        connection = http.client.HTTPSConnection(
            proxy.address if proxy else urlsplit(url).netloc,
            timeout=_DIAGNOSIS_TIMEOUT_SECONDS,
            context=context,
        )
        with contextlib.closing(connection):
            try:
                if proxy:
                    connection.set_tunnel(urlsplit(url).netloc, headers=proxy.headers)
                connection.connect()
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                raise UnavailableError(f"cannot connect to {url}: {error}") from error
            return x509.load_der_x509_certificate(connection.sock.getpeercert(binary_form=True) or b"")

    def _get_session(self, url: str) -> aiohttp.ClientSession:
        if url not in self._sessions:
            proxy = self.get_proxy(url)
            self._sessions[url] = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._context, keepalive_timeout=_KEEPALIVE_SECONDS),
                proxy=proxy.url if proxy else None,
                middlewares=[*self._middlewares, *([proxy.add_credentials] if proxy else [])],
                headers={"User-Agent": "mtfed"},
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._sessions[url]

    def _create_headers(self, path: str, body: bytes) -> dict[str, str]:
        caller = Caller(
            site_id=self.identity.site_id,
            known_version=self.known_version,
            release=RELEASE_NUMBERS,
            instance_id=self.instance_id,
            failure_reason=self.failure_reason,
            uptime_seconds=int(time.monotonic() - self._start_time),
        )
        caller_header = base64.urlsafe_b64encode(encode(caller)).decode()
        statement = create_request_statement(
            self.identity.federation_id, path=path, caller_header=caller_header, body=body
        )
        return {
            site_api.CALLER_HEADER: caller_header,
            site_api.SIGNATURE_HEADER: base64.urlsafe_b64encode(
                self.credential.sign_statement(statement)
            ).decode(),
        }

    @contextlib.contextmanager
    def _log_exchange(
        self, url: str, path: str, message: dict[str, Any] | None, body_size: int
    ) -> Iterator[dict[str, Any]]:
        """Log the request, yield the fields of its `ResponseRecord` to be filled in, and log that."""
        request_id = secrets.token_hex(8)
        self.log.append_record(
            RequestRecord,
            request_id=request_id,
            url=url,
            path=path,
            known_version=self.known_version,
            message=message,
            body_size=body_size,
        )
        result: dict[str, Any] = {"outcome": "unavailable"}
        try:
            yield result
            result["outcome"] = "ok"
            self.response_times[url] = time.monotonic()
        except RequestError as error:
            result.update(outcome="refused", error_code=error.code, error=str(error))
            raise
        except UnavailableError as error:
            result["error"] = str(error)
            raise
        finally:
            self.log.append_record(ResponseRecord, request_id=request_id, **result)


def _create_tls_context(ca_certificate: str, network: NetworkSettings) -> ssl.SSLContext:
    """Trust the federation's authority and the configured one, but not the system's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # A proxy's authority is often an intermediate.
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(
            f"the invitation's ca_certificate is not a PEM certificate: {error}"
        ) from error
    if network.ca_certificate is not None:
        try:
            context.load_verify_locations(cafile=network.ca_certificate)
        except OSError as error:
            raise ConfigurationError(
                f"ca_certificate {network.ca_certificate} is not a readable PEM file: {error}"
            ) from error
    return context
