"""A site's part as a key holder. It runs beside the main loop, so that training does not delay it."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from typing import NoReturn

from mtfed.masking.holder import HeldRound, KeyRing
from mtfed.protocol import site_api
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError, StorageError
from mtfed.protocol.masking import Envelope, KeyOffer, MaskingTerms
from mtfed.runtime.concurrency import cancel_tasks, create_background_task
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.client import SiteClient
from mtfed.site.records import AnswerRecord
from mtfed.site.rounds.upload import upload_update

_RETRY_SECONDS = 0.25
_logger = logging.getLogger(__name__)


class KeyHolding:
    def __init__(self, client: SiteClient) -> None:
        identity = client.egress.identity
        self._client = client
        self._key_ring = KeyRing(identity.federation_id, identity.site_id)
        self._rounds = asyncio.Queue[HeldRound]()

    def create_offer(self) -> KeyOffer:
        return self._key_ring.create_offer(self._client.egress.credential.sign_statement)

    def accept_terms(self, terms: MaskingTerms) -> None:
        if (held_round := self._key_ring.accept_terms(terms)) is not None:
            self._rounds.put_nowait(held_round)

    async def serve_rounds(self) -> NoReturn:
        """Serve the newest round that names this process. An earlier one has finished by then."""
        held_round = await self._rounds.get()
        while True:
            task = create_background_task(self._serve_round(held_round))
            try:
                held_round = await self._rounds.get()
            finally:
                await cancel_tasks([task])

    async def _serve_round(self, held_round: HeldRound) -> None:
        reach_failpoint(Failpoint.HOLDER_NAMED, held_round.terms.round_number)
        try:
            while True:
                # The egress log may become writable again, and `held_round` gives only one answer.
                with contextlib.suppress(StorageError):
                    return await self._answer_round(held_round)
                await asyncio.sleep(_RETRY_SECONDS)
        except MtfedError as error:
            if not (isinstance(error, RequestError) and error.code is ErrorCode.LATE):
                _logger.warning(
                    "no answer as key holder of round %d: %s", held_round.terms.round_number, error
                )

    async def _answer_round(self, held_round: HeldRound) -> None:
        client, round_number = self._client, held_round.terms.round_number
        response = await self._list_envelopes(round_number, held_round.envelope_count)
        while (sealed_set_hash := response.sealed_set_hash) is None:
            # The next batch is on its way while this one is added.
            known_count = held_round.envelope_count + len(response.envelopes)
            request = asyncio.create_task(self._list_envelopes(round_number, known_count))
            try:
                await _add_envelopes(held_round, response.envelopes)
                response = await request
            finally:
                await cancel_tasks([request])
        await _add_envelopes(held_round, response.envelopes)
        answer = held_round.answer_round(sealed_set_hash)
        payload = encode(answer)
        client.egress.log.append_record(
            AnswerRecord,
            round_number=round_number,
            digest=hash_bytes(payload),
            size=len(payload),
            sealed_set_hash=sealed_set_hash,
            site_count=held_round.envelope_count,
            segments=tuple(sorted(answer.shares)),
            tasks_below_minimum=answer.tasks_below_minimum,
        )
        reach_failpoint(Failpoint.HOLDER_ANSWER_CREATED, round_number)
        await upload_update(
            client,
            round_number=round_number,
            payload=payload,
            is_resumed=False,
            endpoint=site_api.UPLOAD_ANSWER,
        )

    async def _list_envelopes(self, round_number: int, known_count: int) -> site_api.EnvelopesResponse:
        return await self._client.call_endpoint(
            site_api.LIST_ENVELOPES,
            site_api.EnvelopesRequest(round_number=round_number, known_count=known_count),
            wait_seconds=site_api.ENVELOPE_WAIT_SECONDS,
        )


async def _add_envelopes(held_round: HeldRound, envelopes: Sequence[Envelope]) -> None:
    if envelopes:
        await asyncio.to_thread(held_round.add_envelopes, envelopes)
        reach_failpoint(Failpoint.HOLDER_ENVELOPES_ADDED, held_round.terms.round_number)
