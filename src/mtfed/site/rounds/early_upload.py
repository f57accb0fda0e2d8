"""Sending the first bytes of a masked update while the site still computes the later ones.

The linear paths' sums leave during the local steps, and the encoder's segment during the tasks' other terms.
A prefix is random without the masks' seeds, which leave only with the rest. So one that is lost or unused
costs only time. See journal/fast-round.md and journal/slow-link-critical-path.md.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import Future

from mtfed.masking.envelopes import create_seeds
from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.protocol.errors import MtfedError
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Assignment, Update
from mtfed.site.client import SiteClient, is_timeout
from mtfed.site.rounds.training import SiteTrainer
from mtfed.updates.encoding import TrainingResult

_MINIMUM_UPLOAD_SECONDS = 0.25
"""A shorter upload gains less than a further request costs."""
_MINIMUM_PATH_SECONDS = 0.1
"""Computing and encoding the paths' sums first delays the local steps by about half of this."""
_MAXIMUM_PIECE_SECONDS = 4.0
_SMALLEST_SIZE_LIMIT = 500_000
"""That time at 1 Mbps. A busy replica lowers the link's estimate, which must not shorten the prefix."""


class EarlyUpload:
    """One round's prefix. Construct it on the event loop, and call its other plain methods while training."""

    def __init__(
        self,
        client: SiteClient,
        trainer: SiteTrainer,
        assignment: Assignment,
        *,
        upload_seconds: float,
        path_seconds: float = 0.0,
        check_permission: Callable[[], None],
    ) -> None:
        self._client, self._trainer, self._assignment = client, trainer, assignment
        self._check_permission = check_permission
        self._loop = asyncio.get_running_loop()
        self._seeds = create_seeds()
        self._prefix = b""
        self._request: Future[str | None] | None = None
        self.is_enabled = is_prefix_useful(client, assignment, upload_seconds=upload_seconds)
        self.starts_with_paths = self.is_enabled and path_seconds >= _MINIMUM_PATH_SECONDS

    def send_paths(self, result: TrainingResult) -> None:
        """Start to send what precedes the encoder's segment. The rest of `result` is a placeholder."""
        self._extend_prefix(result, includes_encoder=False)

    def send_delta(self, result: TrainingResult) -> None:
        """Start to send the encoder segment of `result`, whose tasks' later terms are placeholders."""
        self._extend_prefix(result, includes_encoder=True)

    def encode_result(self, result: TrainingResult) -> bytes:
        payload = self._encode_result(result)
        if payload.startswith(self._prefix):
            return payload
        # The same masks on other values would reveal their difference.
        self._seeds, self._prefix = create_seeds(), b""
        return self._encode_result(result)

    def _extend_prefix(self, result: TrainingResult, *, includes_encoder: bool) -> None:
        payload = self.encode_result(result)
        offset = len(self._prefix)
        self._prefix = select_prefix(self._client, payload, offset=offset, includes_encoder=includes_encoder)
        request = self._send_after(self._request, self._prefix, offset)
        self._request = asyncio.run_coroutine_threadsafe(request, self._loop)

    async def _send_after(
        self, previous: Future[str | None] | None, prefix: bytes, offset: int
    ) -> str | None:
        """Send `prefix` from `offset` once the `previous` request has stored the bytes before that."""
        if previous is not None and await asyncio.wrap_future(previous) != self._client.url:
            return None  # The update's resumable upload sends all bytes.
        round_number = self._assignment.round_number
        return await send_prefix(
            self._client, round_number, prefix[offset:], self._check_permission, offset=offset
        )

    async def wait_for_offset(self) -> int | None:
        """Return how many bytes of the encoded result the client's current replica has.

        After a failure it is None, so that the upload first asks: the round may have closed.
        """
        if self._request is None:
            return 0
        url = await asyncio.wrap_future(self._request)
        return len(self._prefix) if url == self._client.url else None

    def _encode_result(self, result: TrainingResult) -> bytes:
        site_id = self._client.egress.identity.site_id
        return self._trainer.encode_result(
            self._assignment,
            result,
            site_id=site_id,
            mask_seeds=self._seeds,
            starts_with_paths=self.starts_with_paths,
        )


def is_prefix_useful(client: SiteClient, assignment: Assignment, *, upload_seconds: float) -> bool:
    return (
        assignment.masking is not None
        and assignment.target_seconds is not None
        and upload_seconds >= _MINIMUM_UPLOAD_SECONDS
        and not client.egress.network.urls  # A gateway may send the rest to another replica.
    )


def select_prefix(
    client: SiteClient, payload: bytes, *, offset: int = 0, includes_encoder: bool = True
) -> bytes:
    """Return `payload` up to the start or the end of its encoder segment, or one request beyond `offset`."""
    segment, link = decode(payload, Update).segments[ENCODER_SEGMENT], client.link
    size_limit = max(int(_MAXIMUM_PIECE_SECONDS * link.bytes_per_second), _SMALLEST_SIZE_LIMIT)
    size_limit = min(size_limit, link.maximum_burst_size, site_api.MAXIMUM_PIECE_SIZE)
    return payload[: min(payload.index(segment) + includes_encoder * len(segment), offset + size_limit)]


async def send_prefix(
    client: SiteClient,
    round_number: int,
    prefix: bytes,
    check_permission: Callable[[], None] = lambda: None,
    *,
    offset: int = 0,
) -> str | None:
    """Try once, and return the URL of the replica that has stored `prefix` at `offset`."""
    url, start_time = client.url, time.monotonic()
    request = site_api.PrefixRequest(round_number=round_number, offset=offset, data=prefix)
    timeout_seconds = client.timeout_seconds + 2 * client.link.get_transfer_seconds(len(prefix))
    try:
        check_permission()
        await client.egress.call_endpoint(
            url, site_api.UPLOAD_PREFIX, request, timeout_seconds=timeout_seconds
        )
    except MtfedError as error:
        if is_timeout(error):  # Otherwise the update would wait for the same silent replica.
            await client.leave_replica(url, error)
        return None
    seconds = time.monotonic() - start_time
    client.link.add_sample(len(prefix), seconds)
    await asyncio.sleep(client.link.get_minimum_seconds(len(prefix)) - seconds)
    return url
