"""The resumable upload of one encoded update, or of a key holder's answer."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Callable

from mtfed.protocol import site_api
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.endpoint import Endpoint
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError, VerificationError
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.site_api import SLOWEST_BYTES_PER_SECOND, BudgetSpending, UploadRequest, UploadResponse
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.client import SiteClient, is_timeout

_INGEST_TIMEOUT_SECONDS = 60.0
_MAXIMUM_ATTEMPT_COUNT = 5
"""Bounds the returns to a replica without progress there, the probes of each, and the digest mismatches."""
_RETURN_TIMEOUT_SECONDS = 2.5
_RESENT_SIZE = 300_000
"""At 1 Mbps, sending this again takes less time than the probe of a silent replica."""


async def upload_update(
    client: SiteClient,
    *,
    round_number: int,
    payload: bytes,
    is_resumed: bool = True,
    prefix_size: int = 0,
    endpoint: Endpoint[UploadRequest, UploadResponse] = site_api.UPLOAD,
    budget_spending: BudgetSpending | None = None,
    release_cost: float = 0.0,
    check_permission: Callable[[], None] = lambda: None,
) -> Receipt:
    """Send `payload` until it has a receipt, or raise the replica's `RequestError`, such as `LATE`.

    Without `is_resumed`, the client's replica has only the first `prefix_size` bytes. `check_permission` is
    called before each piece with data, and ends the upload by raising. If `budget_spending` has a claim, no
    data is sent before the coordinator has granted it the last `release_cost` of the total.
    """
    upload = _Upload(
        client,
        endpoint,
        round_number,
        payload,
        offset=None if is_resumed else prefix_size,
        budget_spending=budget_spending,
        release_cost=release_cost,
        check_permission=check_permission,
    )
    if budget_spending is not None and budget_spending.ledger_hash is not None:
        await upload.claim_spending(budget_spending)
    while upload.receipt is None:
        await client.retry_operation(upload.send_next_piece)
    return upload.receipt


class _Upload:
    def __init__(
        self,
        client: SiteClient,
        endpoint: Endpoint[UploadRequest, UploadResponse],
        round_number: int,
        payload: bytes,
        *,
        offset: int | None,
        budget_spending: BudgetSpending | None,
        release_cost: float,
        check_permission: Callable[[], None],
    ) -> None:
        self._budget_spending = budget_spending
        self._release_cost = release_cost
        self._check_permission = check_permission
        self._endpoint = endpoint
        self._client = client
        self._round_number = round_number
        self._payload = payload
        self._digest = hash_bytes(payload)
        self.receipt: Receipt | None = None
        self.offset = offset
        """The offset that the receiver expects. After a failure it is unknown."""
        self._has_failed = self._has_sent_last_piece = False
        self._receiver_url: str | None = None
        """The replica that has the pieces sent so far."""
        self._acknowledged_size = 0
        """The bytes since the last failure."""
        self._highest_offsets = Counter[str]()
        self._return_counts = Counter[str]()
        """By replica, since its highest offset last rose. One with a full disk answers but stores nothing."""
        self._mismatch_count = 0

    async def claim_spending(self, claim: BudgetSpending) -> None:
        """Raise `CONFLICT` if a running copy of the site has charged its own release to the same total."""
        # Every request for a piece stores the claim, unless the coordinator has an earlier one.
        response = await self._client.retry_operation(lambda url: self._send_piece(url, 0, b""))
        if response.receipt is None:
            granted = claim.merge_copy((await self._client.get_federation()).budget_spending)
            if granted.ledger_hash != claim.ledger_hash:
                message = "another process of this site has spent this round's part of the privacy budget"
                raise RequestError(ErrorCode.CONFLICT, message)

    async def send_next_piece(self, url: str) -> None:
        """Send one piece to `url` or, after a failure, to the replica that has the earlier pieces."""
        offset, self.offset = self.offset, None
        try:
            if offset is None:
                self._acknowledged_size, self._has_failed = 0, True
                url, response = await self._find_receiver(url)
            else:
                response = UploadResponse(offset=offset)
            if response.receipt is None:
                self._receiver_url = url
                response = await self._advance_upload(url, response.offset)
        except RequestError as error:
            self._mismatch_count += error.code == ErrorCode.DIGEST_MISMATCH
            if error.code != ErrorCode.DIGEST_MISMATCH or self._mismatch_count == _MAXIMUM_ATTEMPT_COUNT:
                raise
            self._receiver_url = None
            raise VerificationError(str(error)) from error
        receipt = response.receipt
        if receipt and (receipt.digest, receipt.round_number) != (self._digest, self._round_number):
            raise VerificationError(f"{url} returned the receipt of another update")
        self.offset, self.receipt = response.offset, receipt
        self._client.url = url

    async def _find_receiver(self, url: str) -> tuple[str, UploadResponse]:
        """Return the replica to continue at, and its status, so that nothing that arrived is sent again."""
        start_time, receiver_url = time.monotonic(), self._receiver_url or url
        response = await self._send_piece(url, 0, b"")
        if response.receipt or receiver_url == url or not await self._can_return_to(receiver_url, start_time):
            return url, response
        return receiver_url, await self._send_piece(receiver_url, 0, b"")

    async def _can_return_to(self, url: str, start_time: float) -> bool:
        """Whether `url` answers, not much slower than the replica that was asked at `start_time`."""
        is_resent = len(self._payload) <= _RESENT_SIZE and not self._highest_offsets[url]
        if is_resent or self._return_counts[url] >= _MAXIMUM_ATTEMPT_COUNT:
            return False
        self._return_counts[url] += 1
        timeout_seconds = _RETURN_TIMEOUT_SECONDS + 2 * (time.monotonic() - start_time)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                for _ in range(_MAXIMUM_ATTEMPT_COUNT):
                    with contextlib.suppress(UnavailableError):
                        await self._client.probe_replica(url, timeout_seconds)
                        return True
        return False

    async def _advance_upload(self, url: str, offset: int) -> UploadResponse:
        unsent_size = len(self._payload) - offset
        if unsent_size <= 0:
            return await self._wait_for_receipt(url)
        self._check_permission()
        size = self._client.link.get_piece_size(
            acknowledged_size=self._acknowledged_size, unsent_size=unsent_size, has_failed=self._has_failed
        )
        self._has_sent_last_piece |= size >= unsent_size
        response = await self._send_piece(url, offset, self._payload[offset : offset + size])
        is_update = self._endpoint is site_api.UPLOAD
        reach_failpoint(
            Failpoint.SITE_PIECE_SENT if is_update else Failpoint.HOLDER_PIECE_SENT, self._round_number
        )
        if response.receipt is None and response.offset <= offset:
            raise UnavailableError(f"{url} did not advance the upload beyond offset {offset}")
        if response.offset > self._highest_offsets[url]:
            self._highest_offsets[url], self._return_counts[url] = response.offset, 0
        self._client.on_transfer_progress()
        self._acknowledged_size += size
        return response

    async def _wait_for_receipt(self, url: str) -> UploadResponse:
        """Keep asking a replica that has every byte and is still validating or replicating them."""
        self._has_sent_last_piece = True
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
            budget_spending=self._budget_spending,
            release_cost=self._release_cost or None,
        )
        if not piece:
            # A replica that has the whole update holds the request for a moment, to answer with the receipt.
            timeout_seconds = client.timeout_seconds * (2 if self._has_sent_last_piece else 1)
            return await client.call_url(
                url, self._endpoint, request, expected_seconds=0.0, timeout_seconds=timeout_seconds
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
        expected_seconds = 2 * self._client.link.get_transfer_seconds(len(request.data))
        timeout_seconds = 2 * self._client.timeout_seconds + max(
            len(request.data) / SLOWEST_BYTES_PER_SECOND, expected_seconds
        )
        call = asyncio.create_task(
            self._client.call_url(
                url,
                self._endpoint,
                request,
                expected_seconds=expected_seconds,
                timeout_seconds=timeout_seconds,
                check_permission=self._check_permission,
            )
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
            await self._client.probe_replica(url, self._client.timeout_seconds)
