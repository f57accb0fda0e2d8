"""Forwarding each update's envelope to the round's key holders, while the updates arrive."""

import itertools
import time
from dataclasses import dataclass

from mtfed.aggregation.answers import get_held_terms
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.rounds.collection import UpdateCollector
from mtfed.masking.holder import hash_sealed_set
from mtfed.protocol.base import encode
from mtfed.protocol.client import MAXIMUM_RESPONSE_SIZE
from mtfed.protocol.errors import ErrorCode, RequestError, RoundRefusedError, UnavailableError
from mtfed.protocol.masking import Envelope
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.site_api import ENVELOPE_WAIT_SECONDS, EnvelopesRequest, EnvelopesResponse
from mtfed.storage.records import RoundRecord, RoundState

_MINIMUM_BATCH_LENGTH = 16
"""A request waits for this many envelopes while the round is open."""
_BATCH_LENGTH_LIMITS = (128, 1024)
_BATCHES_PER_ROUND = 4
"""A key holder has one request in flight. So few, large batches let it keep up with a busy replica."""
_MAXIMUM_BATCH_SIZE = MAXIMUM_RESPONSE_SIZE // 2
"""In bytes. An envelope grows with its site's tasks, so the batch length does not bound the response."""


@dataclass
class EnvelopeRelay:
    _view: ClusterView
    _history: History
    _collector: UpdateCollector

    async def list_envelopes(self, site_id: str, request: EnvelopesRequest) -> EnvelopesResponse:
        """Wait for a batch of envelopes that the key holder lacks, or for the seal."""
        view, start_time = self._view, time.monotonic()
        if view.round.round_number < request.round_number:
            await view.synchronize_revision()
        self._require_unfinished(request.round_number)
        record = view.round
        terms = get_held_terms(await self._history.get_plan(record), site_id)
        while (
            view.round.state is RoundState.OPEN
            and len(view.receipts) < request.known_count + _MINIMUM_BATCH_LENGTH
            and (remaining_seconds := start_time + ENVELOPE_WAIT_SECONDS - time.monotonic()) > 0
        ):
            await view.wait_for_change(view.revision, remaining_seconds)
        self._require_unfinished(request.round_number)
        receipts, end = list(view.receipts.values()), request.known_count + self._get_batch_length()
        is_sealed, index = view.round.state is RoundState.SEALED, terms.holder_ids.index(site_id)
        envelopes = await self._read_envelopes(record, receipts[request.known_count : end], index)
        envelopes = _limit_batch_size(envelopes)
        is_complete = is_sealed and request.known_count + len(envelopes) >= len(receipts)
        return EnvelopesResponse(
            envelopes=tuple(envelopes),
            sealed_set_hash=hash_sealed_set(item.digest for item in receipts) if is_complete else None,
        )

    def count_received_batches(self, request: EnvelopesRequest) -> int:
        """The round's receipts bound it, so no key holder can extend the wait for its answer without end."""
        return min(request.known_count, len(self._view.receipts)) // self._get_batch_length()

    def _get_batch_length(self) -> int:
        shortest, longest = _BATCH_LENGTH_LIMITS
        return min(max(len(self._view.sites) // _BATCHES_PER_ROUND, shortest), longest)

    def _require_unfinished(self, round_number: int) -> None:
        record = self._view.round
        if record.round_number != round_number or record.state is RoundState.FINISHED:
            raise RequestError(ErrorCode.LATE, f"round {round_number} is neither open nor sealed")

    async def _read_envelopes(
        self, record: RoundRecord, receipts: list[Receipt], index: int
    ) -> list[Envelope]:
        """Return those of the first `receipts` that are collected, so that the key holder never idles."""
        try:
            collection = await self._collector.collect_updates(record, receipts[: _BATCH_LENGTH_LIMITS[0]])
        except RoundRefusedError as error:  # The leader finds that too, once the round is sealed.
            raise UnavailableError(str(error)) from error
        collected = itertools.takewhile(lambda receipt: receipt.site_id in collection.envelopes, receipts)
        return [
            collection.envelopes[item.site_id].select_envelope(collection.plan, item, index)
            for item in collected
        ]


def _limit_batch_size(envelopes: list[Envelope]) -> list[Envelope]:
    """Return the first of `envelopes`, up to the one that reaches `_MAXIMUM_BATCH_SIZE`."""
    size = 0
    for count, envelope in enumerate(envelopes, start=1):
        size += len(encode(envelope))
        if size >= _MAXIMUM_BATCH_SIZE:
            return envelopes[:count]
    return envelopes
