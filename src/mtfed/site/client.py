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
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.base import Digest, T, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.endpoint import Empty, Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import (
    ConfigurationError,
    ErrorCode,
    MtfedError,
    RequestError,
    StorageError,
    UnavailableError,
    VerificationError,
)
from mtfed.protocol.failover import Failover
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.masking import KeyOffer, MaskingTerms
from mtfed.protocol.signing import verify_version
from mtfed.protocol.site_api import (
    SLOWEST_BYTES_PER_SECOND,
    Artifact,
    PollRequest,
    PollResponse,
    ProbeRequest,
    VersionsRequest,
)
from mtfed.protocol.trust import follow_chain
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.site.egress import Egress
from mtfed.site.egress_log import EgressLog
from mtfed.site.hedging import RequestHedger
from mtfed.site.link import LinkEstimator
from mtfed.site.state import AnnouncedUrls, Identity, SiteState, SiteTrust, read_recomputable_file
from mtfed.storage.files import translate_write_errors

_BASE_TIMEOUT_SECONDS = 4.0
_MAXIMUM_TIMEOUT_SECONDS = 30.0
_PROBE_STAGGER_FRACTION = 1 / 16
_FAILBACK_SECONDS = 15.0
_MINIMUM_SEGMENT_SIZE = 64 * 1024
_IDLE_SEGMENT_SIZE = 128 * 1024
"""At most this many bytes of a background download are in flight when a round starts."""
_SNAPSHOT_SEGMENT_SIZE = 4 * 1024**2
"""Each request for a later segment keeps the replica from deleting the snapshot."""
_MAXIMUM_MANIFEST_SIZE = 64 * 1024**2
_LINK_PROBE_SIZE = 64 * 1024
_EMPTY_PROBE = ProbeRequest(padding=b"", response_size=0)
_logger = logging.getLogger(__name__)


class SiteClient(Failover):
    """Retries each operation over the replicas until it succeeds or is refused permanently."""

    def __init__(
        self,
        egress: Egress,
        *,
        read_identity: Callable[[], Identity] | None = None,
        retries_forever: bool = True,
    ) -> None:
        """`read_identity` reloads the keys after a refusal. A command passes `retries_forever=False`."""
        self.egress = egress
        if not (urls := self._rank_urls(egress.identity.urls)):
            raise ConfigurationError(f"the invitation has no https URL: {list(egress.identity.urls)}")
        super().__init__(urls, retry_seconds=math.inf if retries_forever else 0)
        # A command tries each of its keys, and a key that was just added, even with only one replica.
        self.minimum_retry_count = len(egress.identity.credentials)
        self.connection_error: MtfedError | None = None
        """The last error of an operation that has failed twice at every replica, until one succeeds."""
        self.link = LinkEstimator(maximum_kilobits_per_second=egress.network.maximum_kilobits_per_second)
        self.timeout_seconds = _BASE_TIMEOUT_SECONDS
        """Grows while requests time out, so that an overloaded cluster is not flooded with retries."""
        self.minimum_timeout_seconds = _BASE_TIMEOUT_SECONDS
        self._segment_size = self._maximum_segment_size = 2**62
        """Bounds each download request once a response was slow to begin: some proxies buffer it whole."""
        self.on_transfer_progress: Callable[[], None] = lambda: None
        self.on_trust_verified: Callable[[SiteTrust], None] = lambda _: None
        self.create_key_offer: Callable[[], KeyOffer | None] = lambda: None
        self.on_masking_terms: Callable[[MaskingTerms], None] = lambda _: None
        self._read_identity = read_identity
        self._parent = self
        self._hedger = RequestHedger()
        self._is_idle: asyncio.Event | None = None
        self._expected_round_time = self._start_time = self._release_time = time.monotonic()
        self._recovered_url: str | None = None
        self._assignment_times = deque[float](maxlen=3)
        self.attached_artifacts: dict[Digest, bytes] = {}
        """Those of the last poll that had any, by their actual hash."""

    def create_background_client(self, is_idle: asyncio.Event | None = None) -> "SiteClient":
        """Return a client that starts at this one's replica, and whose failures do not move this one.

        With `is_idle`, it downloads in segments, and starts a request only while that event is set.
        """
        client = SiteClient(self.egress, retries_forever=False)
        client._parent, client._is_idle = self, is_idle
        if is_idle is not None:
            client._segment_size = client._maximum_segment_size = _IDLE_SEGMENT_SIZE
        return client

    def set_urls(self, urls: Sequence[str]) -> None:
        self.urls = self._rank_urls(urls) or self.urls
        if self.url not in self.urls:
            self.url = self.urls[0]

    def _rank_urls(self, urls: Sequence[str]) -> list[str]:
        """Rank the replicas by rendezvous hashing, which also spreads the sites of a dead one evenly."""
        usable = {url.rstrip("/") for url in self.egress.network.urls or urls if url.startswith("https://")}
        return sorted(usable, key=lambda url: hash_bytes(encode((self.egress.identity.site_id, url))))

    async def call_url(
        self,
        url: str,
        endpoint: Endpoint[RequestT, ResponseT],
        request: RequestT,
        *,
        expected_seconds: float,
        timeout_seconds: float,
        check_permission: Callable[[], None] = lambda: None,
    ) -> ResponseT:
        """Call only `url`. At a gateway that loses requests, repeat one that exceeds `expected_seconds`."""

        async def send_copy() -> ResponseT:
            check_permission()
            return await self.egress.call_endpoint(url, endpoint, request, timeout_seconds=timeout_seconds)

        return await self._hedger.send_request(send_copy, expected_seconds=expected_seconds)

    async def call_endpoint(
        self,
        endpoint: Endpoint[RequestT, ResponseT],
        request: RequestT,
        *,
        wait_seconds: float = 0.0,
        retried_request: RequestT | None = None,
        check_permission: Callable[[], None] = lambda: None,
    ) -> ResponseT:
        """Send `request`, and follow any rotation of the credentials that the response announces.

        `check_permission` is called before each attempt, and ends the call by raising. `retried_request`
        replaces `request` after two attempts, of which the first may only have met a replica's exit.
        """
        first_requests = iter([request, request])

        async def send_request(url: str) -> ResponseT:
            return await self.call_url(
                url,
                endpoint,
                next(first_requests, retried_request or request),
                expected_seconds=wait_seconds,
                timeout_seconds=self.timeout_seconds + wait_seconds,
                check_permission=check_permission,
            )

        response = await self.retry_operation(send_request)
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
            await self.get_federation()
        return response

    async def get_federation(self) -> site_api.FederationResponse:
        return await self.call_endpoint(site_api.GET_FEDERATION, Empty())

    async def poll_coordinator(self, *, handled_round: int, requested_round: int = 0) -> PollResponse:
        """Wait for a version or an assignment.

        A silent replica is noticed only after the wait, which therefore ends soon after the next round is
        due. It grows while no round comes, which bounds the load of idle sites.
        """
        if self._recovered_url == self.urls[0]:
            self.url = self.urls[0]
        self._recovered_url = None
        if (key_offer := self.create_key_offer()) and self.link.kilobits_per_second is None:
            await self._measure_uplink()
        seconds_to_round = self._expected_round_time - time.monotonic()
        wait_seconds = min(
            self.timeout_seconds / 2 + max(seconds_to_round, -seconds_to_round / 4),
            # A new process polls often at first, so that even a short-lived copy of a site is noticed.
            (self.timeout_seconds + time.monotonic() - self._start_time) / 2,
            site_api.MAXIMUM_WAIT_SECONDS,
        )
        request = PollRequest(
            handled_round=handled_round,
            requested_round=requested_round,
            wait_seconds=wait_seconds,
            key_offer=key_offer,
            uplink_kilobits_per_second=self.link.kilobits_per_second,
        )
        # Unlike a download, a response with artifacts is neither resumed nor paced.
        accepts_artifacts = not (self._hedger.is_active or self.egress.network.maximum_kilobits_per_second)
        response = await self.call_endpoint(
            site_api.POLL,
            replace(request, accepts_artifacts=accepts_artifacts),
            wait_seconds=wait_seconds,
            retried_request=request,
        )
        if artifacts := response.artifacts:
            parts = (artifacts.step, artifacts.header)
            self.attached_artifacts = {hash_bytes(data): data for data in parts if data}
        requested_seconds = min(response.minimum_timeout_seconds, _MAXIMUM_TIMEOUT_SECONDS)
        self.minimum_timeout_seconds = max(requested_seconds, _BASE_TIMEOUT_SECONDS)
        self.timeout_seconds = max(self.timeout_seconds, self.minimum_timeout_seconds)
        if terms := response.assignment.masking if response.assignment else response.masking:
            self.on_masking_terms(terms)
        self._predict_next_round(response)
        return response

    def _predict_next_round(self, response: PollResponse) -> None:
        """At continuous pace, a round is expected to last as long as the shorter of the last two."""
        now = time.monotonic()
        if response.assignment and response.assignment.target_seconds:
            self._assignment_times.append(now)
            periods = (end - start for start, end in itertools.pairwise(self._assignment_times))
            self._expected_round_time = now + min(periods, default=0.0)
        elif response.expected_idle_seconds is not None:
            self._expected_round_time = now + response.expected_idle_seconds

    async def _measure_uplink(self) -> None:
        """Key holders are chosen by their links, also for the first round."""
        request = ProbeRequest(
            padding=bytes(min(_LINK_PROBE_SIZE, self.link.maximum_burst_size)), response_size=0
        )

        async def send_probe(url: str) -> None:
            start_time = time.monotonic()
            timeout_seconds = self.timeout_seconds + len(request.padding) / SLOWEST_BYTES_PER_SECOND
            await self.egress.call_endpoint(url, site_api.PROBE, request, timeout_seconds=timeout_seconds)
            self.link.add_sample(len(request.padding), time.monotonic() - start_time)

        await self.retry_operation(send_probe)

    async def get_latest(self, definition: Definition) -> VersionRecord:
        """Return the verified record of the latest version, without asking for an assignment."""
        latest = (await self.call_endpoint(site_api.POLL, site_api.PASSIVE_POLL)).latest
        verify_version(definition, latest, self.egress.trust)
        return latest

    async def list_versions(
        self, definition: Definition, first_version: int, count: int
    ) -> list[VersionRecord]:
        """Return the verified records of `count` committed versions."""
        versions, records = range(first_version, first_version + count), list[VersionRecord]()
        for start in versions[:: site_api.MAXIMUM_VERSION_COUNT]:
            page_size = min(versions.stop - start, site_api.MAXIMUM_VERSION_COUNT)
            request = VersionsRequest(first_version=start, version_count=page_size)
            records += (await self.call_endpoint(site_api.LIST_VERSIONS, request)).versions
        if [record.version for record in records] != list(versions):
            raise VerificationError(f"a replica did not list the {count} versions from {first_version}")
        for record in records:
            verify_version(definition, record, self.egress.trust)
        return records

    async def download_artifact(
        self, version: int, artifact: Artifact, path: Path, *, digest: Digest, size: int
    ) -> None:
        """Resume the download into `path` and verify it. Corrupt bytes are fetched from another replica."""
        if (data := self._parent.attached_artifacts.get(digest)) is not None:
            with translate_write_errors(path):
                path.write_bytes(data)
            return
        first_byte_time = math.inf

        async def limit_bandwidth(chunk_size: int) -> None:
            nonlocal first_byte_time
            self.on_transfer_progress()
            now = time.monotonic()
            first_byte_time = min(first_byte_time, now)
            self._release_time = max(self._release_time, now - 0.1) + self.link.get_minimum_seconds(
                chunk_size
            )
            await asyncio.sleep(self._release_time - now)

        async def download_segment(url: str) -> bool:
            start_time = time.monotonic()
            segment_size = min(self._segment_size, self.link.maximum_burst_size)
            if artifact == "snapshot":
                segment_size = min(segment_size, _SNAPSHOT_SEGMENT_SIZE)

            async def send_request(timeout_seconds: float) -> Digest | None:
                nonlocal start_time, first_byte_time
                start_time, first_byte_time = time.monotonic(), math.inf
                result = await self.egress.download_artifact(
                    url,
                    version,
                    artifact,
                    path,
                    maximum_size=size,
                    segment_size=segment_size if segment_size < size else None,
                    timeout_seconds=timeout_seconds,
                    on_chunk=limit_bandwidth,
                )
                self._hedger.record_download_latency(min(first_byte_time, time.monotonic()) - start_time)
                return result

            try:
                actual_digest = await self._hedger.resume_download(send_request, self.timeout_seconds)
            except UnavailableError as error:
                if is_timeout(error) and first_byte_time == math.inf:
                    self._segment_size = _MINIMUM_SEGMENT_SIZE
                raise
            if first_byte_time - start_time < _BASE_TIMEOUT_SECONDS / 4 and self._segment_size < size:
                self._segment_size = min(2 * self._segment_size, self._maximum_segment_size)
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
            record.version, "manifest", path, digest=record.site_manifest_hash, size=_MAXIMUM_MANIFEST_SIZE
        )

    async def fail_back_periodically(self) -> NoReturn:
        """Return to the preferred replica at the next poll after it serves again. An upload would restart."""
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
                    self._recovered_url = preferred_url

    async def probe_replica(self, url: str, timeout_seconds: float) -> None:
        """Raise `UnavailableError` unless the replica at `url` answers. A refusal is an answer too."""
        with contextlib.suppress(RequestError):
            await self.egress.call_endpoint(
                url, site_api.PROBE, _EMPTY_PROBE, timeout_seconds=timeout_seconds
            )

    async def retry_operation(self, operation: Callable[[str], Awaitable[T]]) -> T:
        if self._is_idle is not None:
            await self._is_idle.wait()
        self.urls, self.url = self._parent.urls, self._parent.url
        self.timeout_seconds = max(self.timeout_seconds, self._parent.minimum_timeout_seconds)
        result = await super().retry_operation(operation)
        self.connection_error = None
        self.timeout_seconds = max(self.minimum_timeout_seconds, 0.8 * self.timeout_seconds)
        return result

    async def leave_replica(self, url: str, error: Exception) -> None:
        """After a timeout, select the first replica to answer, so that more silent ones cost no more time."""
        if is_timeout(error) and len(self.egress.network.urls) == 1:  # The site cannot leave its gateway.
            self._hedger.record_loss()
        if self.url == url and len(self.urls) > 2 and is_timeout(error):
            answering_url = await self._find_answering_replica(self._list_urls_after(url)[:-1])
            if answering_url in self.urls:
                self.url = answering_url
        await super().leave_replica(url, error)

    async def _find_answering_replica(self, urls: Sequence[str]) -> str | None:
        # One timeout has doubled it. Any more are a sign of overload, which each further probe would add to.
        timeout_seconds = max(self.timeout_seconds / 2, _BASE_TIMEOUT_SECONDS)

        async def probe_after_delay(index: int, url: str) -> str:
            await asyncio.sleep(index * _PROBE_STAGGER_FRACTION * timeout_seconds)
            await self.probe_replica(url, timeout_seconds)
            return url

        probes = [asyncio.create_task(probe_after_delay(index, url)) for index, url in enumerate(urls)]
        try:
            for probe in asyncio.as_completed(probes):
                with contextlib.suppress(UnavailableError):
                    return await probe
            return None
        finally:
            await cancel_tasks(probes)

    def _handle_failure(self, error: MtfedError, failure_count: int) -> bool:
        """Another replica may have the version or intact bytes, and another key may be accepted."""
        match error:
            case RequestError(code=ErrorCode.UNAUTHORIZED):
                self._select_next_credential()
                # Only this replica may answer, so each further key needs a cycle through all.
                cycle_count = len(self.egress.identity.credentials) - 1
                self.minimum_retry_count = 1 + cycle_count * len(self.urls)
            case RequestError(code=ErrorCode.UNKNOWN_VERSION) if failure_count <= len(self.urls):
                pass
            case UnavailableError() | VerificationError() if not isinstance(error, StorageError):
                if is_timeout(error):
                    self.timeout_seconds = min(_MAXIMUM_TIMEOUT_SECONDS, 2 * self.timeout_seconds)
            case _:
                return False
        if failure_count >= 2 * len(self.urls):
            self.connection_error = error
        if self._retry_seconds and failure_count.bit_count() == 1:
            _logger.warning("request failed (attempt %d): %s", failure_count, error)
        return True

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
