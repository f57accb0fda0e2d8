"""Failover between replicas. It needs no trainer and no model, so a load generator can use it too.

async with connect_site(state) as client:
    response = await client.poll_coordinator(handled_round=0)
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import NoReturn

from mtfed.protocol import site_api
from mtfed.protocol.base import Digest, T, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.endpoint import Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import (
    ConfigurationError,
    ErrorCode,
    RequestError,
    StorageError,
    UnavailableError,
    VerificationError,
)
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import Artifact, PollRequest, PollResponse, VersionsRequest
from mtfed.protocol.trust import follow_chain
from mtfed.site.egress import Egress
from mtfed.site.egress_log import EgressLog
from mtfed.site.link import LinkEstimator
from mtfed.site.state import AnnouncedUrls, Identity, SiteState, SiteTrust, read_recomputable_file

_BASE_TIMEOUT_SECONDS = 4.0
_MAXIMUM_TIMEOUT_SECONDS = 30.0
_MAXIMUM_BACKOFF_SECONDS = 5.0
_FAILBACK_SECONDS = 15.0
_MINIMUM_SEGMENT_SIZE = 64 * 1024
_MAXIMUM_MANIFEST_SIZE = 64 * 1024**2
_RETRIED_CODES = (ErrorCode.UNAUTHORIZED, ErrorCode.UNKNOWN_VERSION)
"""Another of the site's keys, or another replica, may accept the request."""
_logger = logging.getLogger(__name__)


class SiteClient:
    """Retries each operation over the replicas until it succeeds or is refused permanently."""

    maximum_segment_size = 2**62

    def __init__(
        self,
        egress: Egress,
        *,
        read_identity: Callable[[], Identity] | None = None,
        retries_forever: bool = True,
    ) -> None:
        """`read_identity` reloads the keys after a refusal. A command passes `retries_forever=False`."""
        self.egress = egress
        self.link = LinkEstimator(maximum_kilobits_per_second=egress.network.maximum_kilobits_per_second)
        self.timeout_seconds = _BASE_TIMEOUT_SECONDS
        """Grows while requests time out, so that an overloaded cluster is not flooded with retries."""
        self._segment_size = self.maximum_segment_size
        """Bounds each download request once a response was slow to begin: some proxies buffer it whole."""
        self.on_transfer_progress: Callable[[], None] = lambda: None
        self.on_trust_verified: Callable[[SiteTrust], None] = lambda _: None
        self._read_identity = read_identity
        self._retries_forever = retries_forever
        self._expected_round_time = self._start_time = time.monotonic()
        self.url = ""
        self.urls: list[str] = []
        """In this site's order of preference."""
        self.set_urls(egress.identity.urls)
        if not self.urls:
            raise ConfigurationError(f"the invitation has no https URL: {list(egress.identity.urls)}")

    def set_urls(self, urls: Sequence[str]) -> None:
        """Rank the replicas by rendezvous hashing, which also spreads the sites of a dead one evenly."""
        usable = {url.rstrip("/") for url in self.egress.network.urls or urls if url.startswith("https://")}
        if usable and usable != set(self.urls):
            self.urls = sorted(
                usable, key=lambda url: hash_bytes(encode((self.egress.identity.site_id, url)))
            )
            if self.url not in usable:
                self.url = self.urls[0]

    async def call_endpoint(
        self, endpoint: Endpoint[RequestT, ResponseT], request: RequestT, *, wait_seconds: float = 0.0
    ) -> ResponseT:
        """Send `request`, and follow any rotation of the credentials that the response announces."""
        response = await self.retry_operation(
            lambda url: self.egress.call_endpoint(
                url, endpoint, request, timeout_seconds=self.timeout_seconds + wait_seconds
            )
        )
        egress = self.egress
        if isinstance(response, site_api.FederationResponse):
            await egress.set_trust(
                follow_chain(
                    response.trust_chain, trusted=egress.trust, ca_certificate=egress.identity.ca_certificate
                )
            )
            self.on_trust_verified(SiteTrust(record=egress.trust, enrollment_proof=response.enrollment_proof))
        generation = egress.trust.generation if egress.trust else 0
        if isinstance(response, PollResponse) and response.trust_generation > generation:
            await self.call_endpoint(site_api.GET_FEDERATION, Empty())
        return response

    async def poll_coordinator(self, *, handled_round: int) -> PollResponse:
        """Wait for a version or an assignment.

        A silent replica is noticed only after the wait, which is therefore short during a round and ends
        when the next one is due. It grows while no round comes, which bounds the load of idle sites.
        """
        seconds_to_round = self._expected_round_time - time.monotonic()
        wait_seconds = min(
            self.timeout_seconds / 2 + max(seconds_to_round, -seconds_to_round / 4),
            # A new process polls often at first, so that even a short-lived copy of a site is noticed.
            (self.timeout_seconds + time.monotonic() - self._start_time) / 2,
            site_api.MAXIMUM_WAIT_SECONDS,
        )
        request = PollRequest(handled_round=handled_round, wait_seconds=wait_seconds)
        response = await self.call_endpoint(site_api.POLL, request, wait_seconds=wait_seconds)
        if response.expected_idle_seconds is not None:
            self._expected_round_time = time.monotonic() + response.expected_idle_seconds
        return response

    async def get_latest(self, definition: Definition) -> VersionRecord:
        """Return the verified record of the latest version, without asking for an assignment."""
        latest = (await self.call_endpoint(site_api.POLL, site_api.PASSIVE_POLL)).latest
        verify_version(definition, latest, self.egress.trust)
        return latest

    async def list_versions(
        self, definition: Definition, first_version: int, count: int
    ) -> list[VersionRecord]:
        """Return the verified records of `count` committed versions."""
        request = VersionsRequest(first_version=first_version, version_count=count)
        records = list((await self.call_endpoint(site_api.LIST_VERSIONS, request)).versions)
        if [record.version for record in records] != list(range(first_version, first_version + count)):
            raise VerificationError(f"a replica did not list the {count} versions from {first_version}")
        for record in records:
            verify_version(definition, record, self.egress.trust)
        return records

    async def download_artifact(
        self, version: int, artifact: Artifact, path: Path, *, digest: Digest, size: int
    ) -> None:
        """Resume the download into `path` and verify it. Corrupt bytes are fetched from another replica."""
        release_time = time.monotonic()
        first_byte_time = math.inf

        async def limit_bandwidth(chunk_size: int) -> None:
            nonlocal release_time, first_byte_time
            self.on_transfer_progress()
            now = time.monotonic()
            first_byte_time = min(first_byte_time, now)
            release_time = max(release_time, now - 0.1) + self.link.get_minimum_seconds(chunk_size)
            await asyncio.sleep(release_time - now)

        async def download_segment(url: str) -> bool:
            nonlocal first_byte_time
            start_time, first_byte_time = time.monotonic(), math.inf
            segment_size = min(self._segment_size, self.link.maximum_burst_size)
            try:
                actual_digest = await self.egress.download_artifact(
                    url,
                    version,
                    artifact,
                    path,
                    maximum_size=size,
                    segment_size=segment_size if segment_size < size else None,
                    timeout_seconds=self.timeout_seconds,
                    on_chunk=limit_bandwidth,
                )
            except UnavailableError as error:
                if is_timeout(error) and first_byte_time == math.inf:
                    self._segment_size = _MINIMUM_SEGMENT_SIZE
                raise
            if first_byte_time - start_time < _BASE_TIMEOUT_SECONDS / 4 and self._segment_size < size:
                self._segment_size = min(2 * self._segment_size, self.maximum_segment_size)
            if actual_digest not in (None, digest):
                path.unlink()
                raise VerificationError(
                    f"the {artifact} of version {version} from {url} has hash {actual_digest}, not {digest}"
                )
            return actual_digest is not None

        while not await self.retry_operation(download_segment):
            pass

    async def download_manifest(self, record: VersionRecord, path: Path) -> None:
        await self.download_artifact(
            record.version, "manifest", path, digest=record.manifest_hash, size=_MAXIMUM_MANIFEST_SIZE
        )

    async def fail_back_periodically(self) -> NoReturn:
        """Return to the preferred replica once it serves again, without delaying any other request."""
        while True:
            await asyncio.sleep(random.uniform(0.5, 1.5) * _FAILBACK_SECONDS)
            preferred_url = self.urls[0]
            if self.url != preferred_url:
                with contextlib.suppress(UnavailableError, RequestError):
                    await self.egress.call_endpoint(
                        preferred_url,
                        site_api.POLL,
                        site_api.PASSIVE_POLL,
                        timeout_seconds=_BASE_TIMEOUT_SECONDS,
                    )
                    self.url = preferred_url

    async def retry_operation(self, operation: Callable[[str], Awaitable[T]]) -> T:
        """Await `operation(url)` until a replica answers. A `VerificationError` counts as no answer."""
        for failure_count in itertools.count(1):
            url = self.url
            try:
                result = await operation(url)
                break
            except (UnavailableError, RequestError, VerificationError) as error:
                await self.handle_failure(url, error, failure_count)
        self.timeout_seconds = max(_BASE_TIMEOUT_SECONDS, 0.8 * self.timeout_seconds)
        return result

    async def handle_failure(self, url: str, error: Exception, failure_count: int) -> None:
        """Raise `error` if it is permanent. Otherwise, select the next replica or key and back off."""
        code = error.code if isinstance(error, RequestError) else None
        if isinstance(error, StorageError) or code not in (None, *_RETRIED_CODES):
            raise error
        is_limited = not self._retries_forever or code is ErrorCode.UNKNOWN_VERSION
        if is_limited and failure_count > len(self.urls):
            raise error
        if self._retries_forever and failure_count.bit_count() == 1:
            _logger.warning("request failed (attempt %d): %s", failure_count, error)
        if is_timeout(error):
            self.timeout_seconds = min(_MAXIMUM_TIMEOUT_SECONDS, 2 * self.timeout_seconds)
        if code == ErrorCode.UNAUTHORIZED:
            self._select_next_credential()
        self.select_replica_after(url)
        exponent = min(10.0, failure_count / len(self.urls))
        await asyncio.sleep(random.uniform(0.2, 1) * min(_MAXIMUM_BACKOFF_SECONDS, 0.15 * 2**exponent))

    def select_replica_after(self, url: str) -> None:
        if url in self.urls:
            self.url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]

    def _select_next_credential(self) -> None:
        if self._read_identity is not None:
            credentials = self._read_identity().credentials
            current = self.egress.credential
            index = credentials.index(current) + 1 if current in credentials else 0
            self.egress.credential = credentials[index % len(credentials)]


def is_timeout(error: BaseException) -> bool:
    return isinstance(error.__cause__, TimeoutError)


@contextlib.asynccontextmanager
async def connect_site(
    state: SiteState, *, retries_forever: bool = False, identity: Identity | None = None
) -> AsyncIterator[SiteClient]:
    """Yield a client with the settings, the egress log and, by default, the identity of a state directory."""
    read_identity = state.read_identity if identity is None else None
    identity = identity or state.read_identity()
    network = state.read_configuration().network
    log_size = network.egress_log_megabytes * 1024**2
    log = EgressLog(state.directory, site_id=identity.site_id, maximum_size=log_size)
    async with Egress(identity, network, log=log) as egress:
        if read_identity:
            await egress.set_trust(state.read_trust().record)
        client = SiteClient(egress, read_identity=read_identity, retries_forever=retries_forever)
        if read_identity and (announced := read_recomputable_file(state.urls_path, AnnouncedUrls)):
            client.set_urls((*announced.urls, *identity.urls))
        yield client
