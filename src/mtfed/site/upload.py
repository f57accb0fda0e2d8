"""The resumable upload of one encoded update."""

import asyncio
import time
from collections import Counter

from mtfed.protocol import site_api
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError, VerificationError
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.site_api import ProbeRequest, UploadRequest, UploadResponse
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.client import SiteClient, is_timeout

_SLOWEST_BYTES_PER_SECOND = 12_500
"""A piece times out below this rate even if its replica answers, because its connection is dead."""
_EMPTY_PROBE = ProbeRequest(padding=b"", response_size=0)
_INGEST_TIMEOUT_SECONDS = 60.0
_MAXIMUM_MISMATCH_COUNT = 5
_MAXIMUM_RETURN_COUNT = 2
"""Returns to a replica without progress there. One with a full disk answers, but stores nothing."""


async def upload_update(
    client: SiteClient, *, round_number: int, payload: bytes, is_resumed: bool = True
) -> Receipt:
    """Send `payload` until it has a receipt, or raise the replica's `RequestError`, such as `LATE`.

    Without `is_resumed`, no replica has a part of the update yet.
    """
    return await _Upload(client, round_number, payload).send_payload(is_resumed=is_resumed)


class _Upload:
    def __init__(self, client: SiteClient, round_number: int, payload: bytes) -> None:
        self._client = client
        self._round_number = round_number
        self._payload = payload
        self._digest = hash_bytes(payload)
        self._receiver_url: str | None = None
        """The replica that has the pieces sent so far."""
        self._highest_offsets = Counter[str]()
        self._return_counts = Counter[str]()
        """By replica, since its highest offset last rose."""
        self._has_sent_last_piece = False
        self._failure_count = 0

    async def send_payload(self, *, is_resumed: bool) -> Receipt:
        mismatch_count = 0
        should_return_to_receiver = False
        while True:
            url, start_time = self._client.url, time.monotonic()
            try:
                # Each further attempt first asks for the status, so nothing that arrived is sent again.
                response = await self._send_piece(url, 0, b"") if is_resumed else UploadResponse(offset=0)
                is_resumed = True
                if (
                    response.receipt is None
                    and self._receiver_url is not None
                    and self._receiver_url != url
                    and self._return_counts[self._receiver_url] < _MAXIMUM_RETURN_COUNT
                    and (
                        should_return_to_receiver
                        or await self._answers_promptly(self._receiver_url, start_time)
                    )
                ):
                    self._return_counts[self._receiver_url] += 1
                    self._client.url, self._receiver_url = self._receiver_url, None
                    continue
                return await self._send_remainder(url, response)
            except (UnavailableError, RequestError, VerificationError) as error:
                if isinstance(error, RequestError) and error.code == ErrorCode.DIGEST_MISMATCH:
                    mismatch_count += 1
                    if mismatch_count == _MAXIMUM_MISMATCH_COUNT:
                        raise
                    self._receiver_url = None
                    error = VerificationError(str(error))
                # Unless the receiver alone is silent, the fault may be in the site's own link or proxy.
                should_return_to_receiver = not (url == self._receiver_url and is_timeout(error))
                self._failure_count += 1
                await self._client.handle_failure(url, error, self._failure_count)

    async def _answers_promptly(self, url: str, start_time: float) -> bool:
        """Whether `url` answers about as quickly as the replica that was asked at `start_time`."""
        timeout_seconds = 0.5 + 2 * (time.monotonic() - start_time)
        try:
            await self._client.egress.call_endpoint(
                url, site_api.PROBE, _EMPTY_PROBE, timeout_seconds=timeout_seconds
            )
        except UnavailableError:
            return False
        return True

    async def _send_remainder(self, url: str, response: UploadResponse) -> Receipt:
        acknowledged_size = 0
        while response.receipt is None:
            offset = response.offset
            if offset >= len(self._payload):
                response = await self._wait_for_receipt(url)
                continue
            unsent_size = len(self._payload) - offset
            size = self._client.link.get_piece_size(
                acknowledged_size=acknowledged_size, unsent_size=unsent_size
            )
            piece = self._payload[offset : offset + size]
            self._receiver_url = url
            self._has_sent_last_piece |= len(piece) >= unsent_size
            response = await self._send_piece(url, offset, piece)
            reach_failpoint(Failpoint.SITE_PIECE_SENT, self._round_number)
            if response.receipt is None and response.offset <= offset:
                raise UnavailableError(f"{url} did not advance the upload beyond offset {offset}")
            if response.offset > self._highest_offsets[url]:
                self._highest_offsets[url], self._return_counts[url] = response.offset, 0
            self._failure_count = 0
            self._client.on_transfer_progress()
            acknowledged_size += len(piece)
        if response.receipt.digest != self._digest or response.receipt.round_number != self._round_number:
            raise VerificationError(f"{url} returned the receipt of another update")
        return response.receipt

    async def _wait_for_receipt(self, url: str) -> UploadResponse:
        """Keep asking a replica that has every byte and is still validating or replicating them."""
        self._receiver_url, self._has_sent_last_piece = url, True
        deadline = time.monotonic() + _INGEST_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            response = await self._send_piece(url, 0, b"")
            if response.receipt is not None or response.offset < len(self._payload):
                return response
            self._client.on_transfer_progress()
            await asyncio.sleep(0.05)
        self._receiver_url = None
        raise UnavailableError(f"{url} issued no receipt within {_INGEST_TIMEOUT_SECONDS:.0f} s")

    async def _send_piece(self, url: str, offset: int, piece: bytes) -> UploadResponse:
        client = self._client
        request = UploadRequest(
            round_number=self._round_number,
            digest=self._digest,
            size=len(self._payload),
            # Signed for each piece, because the key can be rotated during the upload.
            signature=client.egress.sign_update(self._round_number, self._digest),
            uplink_kilobits_per_second=client.link.kilobits_per_second,
            offset=offset,
            data=piece,
        )
        if not piece:
            # A replica that has the whole update holds the request for a moment, to answer with the receipt.
            timeout_seconds = client.timeout_seconds * (2 if self._has_sent_last_piece else 1)
            return await client.egress.call_endpoint(
                url, site_api.UPLOAD, request, timeout_seconds=timeout_seconds
            )
        start_time = time.monotonic()
        response = await self._call_while_alive(url, request)
        seconds = time.monotonic() - start_time
        client.link.add_sample(len(piece), seconds - response.processing_seconds)
        await asyncio.sleep(client.link.get_minimum_seconds(len(piece)) - seconds)
        return response

    async def _call_while_alive(self, url: str, request: UploadRequest) -> UploadResponse:
        """Wait for a slow piece for as long as the replica answers on a second connection.

        Socket buffers and proxies hide a request's progress, so silence alone does not distinguish a
        degraded link from a dead replica.
        """
        timeout_seconds = 2 * self._client.timeout_seconds + len(request.data) / _SLOWEST_BYTES_PER_SECOND
        call = asyncio.create_task(
            self._client.egress.call_endpoint(url, site_api.UPLOAD, request, timeout_seconds=timeout_seconds)
        )
        interval_seconds = 2 + max(
            self._client.link.get_transfer_seconds(len(request.data)), self._client.timeout_seconds / 2
        )
        watchdog = asyncio.create_task(self._fail_when_silent(url, interval_seconds))
        try:
            await asyncio.wait([call, watchdog], return_when=asyncio.FIRST_COMPLETED)
            if not call.done():
                watchdog.result()
            if (error := call.exception()) and is_timeout(error):
                self._client.link.add_sample(len(request.data), timeout_seconds)  # Shrinks the next piece.
            return call.result()
        finally:
            await cancel_tasks([call, watchdog])

    async def _fail_when_silent(self, url: str, interval_seconds: float) -> None:
        response_time = time.monotonic()
        while True:
            await asyncio.sleep(response_time + interval_seconds - time.monotonic())
            # A heartbeat's response makes a probe, and the TLS handshake of a third connection, needless.
            if (latest_time := self._client.egress.response_times.get(url, 0.0)) > response_time:
                response_time = latest_time
                continue
            response_time = time.monotonic()
            try:
                await self._client.egress.call_endpoint(
                    url, site_api.PROBE, _EMPTY_PROBE, timeout_seconds=self._client.timeout_seconds
                )
            except RequestError:
                continue  # A refusal also shows that the replica is alive.
