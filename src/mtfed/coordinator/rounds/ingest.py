"""Receiving updates and key holders' answers: pieces, validation, replication and the receipt.

The order is fixed. An update is validated whole, then made durable on a majority, and only then does
the receipt transaction make it part of the round.
"""

import asyncio
import contextlib
import functools
import uuid
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

from mtfed.aggregation.answers import get_answer_size, get_held_terms, summarize_answer
from mtfed.coordinator.blobs.history import History
from mtfed.coordinator.blobs.piece_writer import PieceWrite, Validator
from mtfed.coordinator.blobs.replication import Replicator
from mtfed.coordinator.blobs.transfers import OutgoingTransfer
from mtfed.coordinator.cluster.peer_api import READ_UPLOAD, UploadRangeRequest
from mtfed.coordinator.cluster.peers import Peers
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.coordinator.metrics import Metrics
from mtfed.coordinator.rounds.prefixes import PrefixStore
from mtfed.coordinator.rounds.receipts import ReceiptWriter
from mtfed.protocol.base import Buffer, decode, encode
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.definition import Definition, Layout
from mtfed.protocol.errors import ErrorCode, RequestError, UnavailableError
from mtfed.protocol.rounds import Receipt, RoundPlan, UpdateSummary
from mtfed.protocol.signing import create_update_statement, verify_signature
from mtfed.protocol.site_api import PrefixRequest, UploadRequest, UploadResponse
from mtfed.runtime.concurrency import create_shared_task
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.storage import records
from mtfed.storage.files import discard_temporary_file
from mtfed.storage.records import ROUND_KEY, RoundState
from mtfed.updates.assignments import get_member
from mtfed.updates.encoding import get_update_size, validate_update
from mtfed.updates.segments import UpdateCodec

_RECEIPT_WAIT_SECONDS = 6.0
"""After this long the response reports a complete upload without a receipt, and the site asks again."""
_STATUS_WAIT_SECONDS = 2.0
"""The same for a request without data, which has a shorter timeout."""
_MAXIMUM_RANGE_SIZE = 4 * 1024**2


@dataclass
class _Upload:
    transfer: OutgoingTransfer
    """Its file holds the first `offset` bytes, until the update moves into the blob store."""
    offset: int = 0
    completion: asyncio.Task[Receipt] | None = None


class Ingest:
    """Holds at most one upload per site, so temporary disk use is bounded by the membership."""

    _ACCEPTING_STATE = RoundState.OPEN
    _RECEIPT_PREFIX = records.RECEIPT_PREFIX
    _IS_FOR_ALL_REPLICAS = False

    def __init__(
        self,
        view: ClusterView,
        history: History,
        replicator: Replicator,
        peers: Peers,
        metrics: Metrics,
    ) -> None:
        self._view = view
        self._history = history
        self._replicator = replicator
        self._blobs = replicator.blobs
        self._peers = peers
        self._metrics = metrics
        self._receipt_writer = ReceiptWriter(view, self._RECEIPT_PREFIX)
        self._uploads: dict[str, _Upload] = {}
        self._locks: dict[str, asyncio.Lock] = {}
        self._prefixes = PrefixStore()

    async def receive_piece(self, site_id: str, public_key: bytes, request: UploadRequest) -> UploadResponse:
        offset, receipt = await self._advance_upload(site_id, public_key, request)
        return UploadResponse(offset=offset, receipt=receipt)

    async def read_upload(self, request: UploadRangeRequest) -> bytes:
        """Answer `READ_UPLOAD`."""
        upload = self._uploads.get(request.site_id)
        if upload is not None and upload.transfer.key == request.key and upload.offset >= request.end_offset:
            size = min(request.end_offset - request.offset, _MAXIMUM_RANGE_SIZE)
            with contextlib.suppress(OSError):  # The upload may just have ended.
                return bytes(await upload.transfer.read_bytes(request.offset, size))
        return b""

    async def receive_prefix(self, site_id: str, request: PrefixRequest) -> None:
        if not self.accepts_update(site_id, request.round_number):
            raise RequestError(ErrorCode.LATE, f"round {request.round_number} accepts no update of this site")
        plan = await self._history.get_plan(self._view.round)
        definition = await self._history.get_definition(plan.base_version)
        maximum_size = self._get_maximum_size(definition, plan, site_id)
        if request.offset + len(request.data) >= maximum_size:
            raise RequestError(
                ErrorCode.TOO_LARGE, f"the prefix is not below the limit of {maximum_size} bytes"
            )
        self._prefixes.store_prefix(site_id, request.round_number, request.data, offset=request.offset)
        self._metrics.uploaded_bytes.inc(len(request.data))

    def discard_closed_uploads(self) -> None:
        """Delete the partial uploads of rounds that are no longer open."""
        for site_id, upload in list(self._uploads.items()):
            if not self._is_open(upload.transfer.key.round_number) and not self._locks[site_id].locked():
                self._discard_upload(site_id, upload)

    async def find_receipt(self, site_id: str, round_number: int) -> Receipt | None:
        """Return the site's receipt for any round, as of the view's revision."""
        if round_number > self._view.round.last_finished_round:
            receipt = self._get_receipts().get(site_id)
            return receipt if receipt is not None and receipt.round_number == round_number else None
        result = await self._history.find_result(round_number)
        receipts = () if result is None else await self._history.get_receipts(result)
        return next((receipt for receipt in receipts if receipt.site_id == site_id), None)

    async def _advance_upload(
        self, site_id: str, public_key: bytes, request: UploadRequest
    ) -> tuple[int, Receipt | None]:
        # A piece for the open round needs no linearizable read, because the receipt transaction checks
        # the round. Status requests and refusals do.
        if not request.data or not self._is_open(request.round_number):
            await self._view.synchronize_revision()
        if not self.accepts_update(site_id, request.round_number):
            return request.size, await self._resolve_closed_upload(site_id, request)
        plan = await self._history.get_plan(self._view.round)
        await self._check_size(site_id, plan, request)
        if not request.data:
            self._create_signature_check(site_id, public_key, request)()
        async with self._locks.setdefault(site_id, asyncio.Lock()):
            upload = self._get_upload(site_id, request)
            if upload.completion is None:
                if (last_piece := await self._take_piece(site_id, plan, upload, request)) is None:
                    return upload.offset, None
                upload.completion = create_shared_task(
                    self._complete_upload(site_id, public_key, request, plan, upload.transfer, last_piece)
                )
        await asyncio.wait(
            [upload.completion], timeout=_RECEIPT_WAIT_SECONDS if request.data else _STATUS_WAIT_SECONDS
        )
        if not upload.completion.done():
            return request.size, None
        self._discard_upload(site_id, upload)
        return request.size, upload.completion.result()

    def _get_receipts(self) -> Mapping[str, Receipt]:
        return self._view.receipts

    def _get_maximum_size(self, definition: Definition, plan: RoundPlan, site_id: str) -> int:
        return get_update_size(
            UpdateCodec.from_plan(definition.layout, plan), get_member(plan, site_id).label_counts
        )

    def _create_validator(self, definition: Definition, plan: RoundPlan, site_id: str) -> Validator:
        return functools.partial(_validate_update, definition.layout, site_id)

    def _is_open(self, round_number: int) -> bool:
        return (
            self._view.round.round_number == round_number and self._view.round.state is self._ACCEPTING_STATE
        )

    def accepts_update(self, site_id: str, round_number: int) -> bool:
        return self._is_open(round_number) and site_id not in self._get_receipts()

    async def _resolve_closed_upload(self, site_id: str, request: UploadRequest) -> Receipt:
        """Answer an upload whose outcome is final: the round is not open, or the site has a receipt."""
        receipt = await self.find_receipt(site_id, request.round_number)
        if receipt is None:
            raise RequestError(ErrorCode.LATE, f"round {request.round_number} is not {self._ACCEPTING_STATE}")
        if receipt.digest != request.digest:
            raise RequestError(
                ErrorCode.CONFLICT,
                f"round {request.round_number} has update {receipt.digest}, not {request.digest}",
            )
        return receipt

    async def _check_size(self, site_id: str, plan: RoundPlan, request: UploadRequest) -> None:
        definition = await self._history.get_definition(plan.base_version)
        if request.size > (maximum_size := self._get_maximum_size(definition, plan, site_id)):
            raise RequestError(
                ErrorCode.TOO_LARGE, f"size {request.size} exceeds the limit of {maximum_size}"
            )
        if request.offset + len(request.data) > request.size:
            raise RequestError(ErrorCode.BAD_REQUEST, f"the piece ends after size {request.size}")

    def _create_signature_check(
        self, site_id: str, public_key: bytes, request: UploadRequest
    ) -> Callable[[], None]:
        """It checks the signature that goes into the receipt. Each piece is authenticated as a request."""
        statement = create_update_statement(
            self._history.definition.federation_id,
            site_id=site_id,
            round_number=request.round_number,
            digest=request.digest,
        )
        return functools.partial(
            verify_signature,
            public_key,
            signature=request.signature,
            statement=statement,
            subject="the update",
        )

    def _get_upload(self, site_id: str, request: UploadRequest) -> _Upload:
        key = BlobKey(kind=BlobKind.UPDATE, round_number=request.round_number, digest=request.digest)
        if (upload := self._uploads.get(site_id)) is not None:
            if (upload.transfer.key, upload.transfer.size) == (key, request.size):
                return upload
            if upload.completion is not None and not upload.completion.done():
                raise UnavailableError("another update from this site is being processed")
            self._discard_upload(site_id, upload)
        path = self._blobs.temporary_directory / uuid.uuid4().hex
        transfer = self._replicator.create_transfer(
            key, path, size=request.size, owner=self._RECEIPT_PREFIX + site_id
        )
        upload = self._uploads[site_id] = _Upload(transfer)
        return upload

    def _discard_upload(self, site_id: str, upload: _Upload) -> None:
        if self._uploads.get(site_id) is upload and (upload.completion is None or upload.completion.done()):
            del self._uploads[site_id]
            if upload.transfer.path.parent == self._blobs.temporary_directory:
                discard_temporary_file(upload.transfer.path)

    async def _take_piece(
        self, site_id: str, plan: RoundPlan, upload: _Upload, request: UploadRequest
    ) -> PieceWrite | None:
        """Append the request's data, or return it unwritten if it completes the update."""
        path, key = upload.transfer.path, upload.transfer.key
        # An earlier attempt, here or on a peer, may have stored the update without writing the receipt.
        if self._blobs.is_known(key) and (payload := await asyncio.to_thread(self._blobs.get_blob, key)):
            if len(payload) != request.size:
                raise RequestError(
                    ErrorCode.DIGEST_MISMATCH, f"blob {key} does not have {request.size} bytes"
                )
            return PieceWrite(path, 0, payload, key)
        offset, piece = request.offset, request.data
        if not upload.offset and (data := self._prefixes.take_prefix(site_id, key.round_number, offset)):
            offset, piece = 0, data + piece  # One write and one push cost less than two.
        while piece and upload.offset < offset and (data := await self._fetch_range(site_id, upload, offset)):
            await self._append_piece(site_id, plan, upload, data)
        if not piece or offset != upload.offset:
            return None
        is_last = offset + len(piece) == request.size
        if not is_last:
            await self._append_piece(site_id, plan, upload, piece)
        self._metrics.uploaded_bytes.inc(len(request.data))
        reach_failpoint(Failpoint.INGEST_PIECE_RECEIVED, request.round_number)
        return PieceWrite(path, offset, piece, key) if is_last else None

    async def _fetch_range(self, site_id: str, upload: _Upload, end_offset: int) -> bytes:
        """Return the upload's next bytes, if a gateway has sent them to another replica."""
        request = UploadRangeRequest(
            key=upload.transfer.key, site_id=site_id, offset=upload.offset, end_offset=end_offset
        )

        async def read_upload(name: str) -> bytes:
            if not (data := (await self._peers.call_endpoint(name, READ_UPLOAD, request)).data):
                raise UnavailableError(f"replica {name} lacks the upload of site {site_id}")
            return data

        with contextlib.suppress(UnavailableError):
            return (await self._peers.call_hedged(read_upload, required_count=1, size=None))[0]
        return b""

    async def _append_piece(self, site_id: str, plan: RoundPlan, upload: _Upload, data: bytes) -> None:
        try:
            await self._replicator.writer.write_piece(
                PieceWrite(upload.transfer.path, upload.offset, data), plan
            )
        except UnavailableError:
            self._discard_upload(site_id, upload)
            raise
        upload.transfer.cache_bytes(upload.offset, data)
        upload.offset += len(data)
        upload.transfer.forward_prefix(upload.offset)

    async def _complete_upload(
        self,
        site_id: str,
        public_key: bytes,
        request: UploadRequest,
        plan: RoundPlan,
        transfer: OutgoingTransfer,
        last_piece: PieceWrite,
    ) -> Receipt:
        definition = await self._history.get_definition(plan.base_version)
        validator = functools.partial(
            _validate_signed_payload,
            self._create_signature_check(site_id, public_key, request),
            self._create_validator(definition, plan, site_id),
        )
        summary = await self._replicator.writer.write_piece(replace(last_piece, validator=validator), plan)
        assert summary is not None
        reach_failpoint(Failpoint.INGEST_VALIDATED, plan.round_number)
        transfer.cache_bytes(last_piece.offset, last_piece.data)
        durability_conditions = await self._replicator.replicate_blob(
            transfer, is_for_all=self._IS_FOR_ALL_REPLICAS
        )
        reach_failpoint(Failpoint.INGEST_DURABLE, plan.round_number)
        receipt = Receipt(
            site_id=site_id,
            round_number=plan.round_number,
            digest=request.digest,
            size=request.size,
            public_key=public_key,
            signature=request.signature,
            summary=summary,
            uplink_kilobits_per_second=request.uplink_kilobits_per_second,
        )
        if self.accepts_update(site_id, plan.round_number):
            conditions = self._view.get_conditions(ROUND_KEY) | durability_conditions
            await self._receipt_writer.write_receipt(receipt, conditions)
            if self.accepts_update(site_id, plan.round_number):
                raise UnavailableError("a replica rejoined or the site's record changed during the upload")
        receipt = await self._resolve_closed_upload(site_id, request)
        reach_failpoint(Failpoint.INGEST_RECEIPT_WRITTEN, plan.round_number)
        return receipt


class AnswerIngest(Ingest):
    """Receives the key holders' answers for the sealed round. They are stored and retained like updates."""

    _ACCEPTING_STATE = RoundState.SEALED
    _RECEIPT_PREFIX = records.ANSWER_PREFIX
    _IS_FOR_ALL_REPLICAS = True

    async def find_receipt(self, site_id: str, round_number: int) -> Receipt | None:
        return self._view.answers.get(site_id) if self._is_open(round_number) else None

    def _get_receipts(self) -> Mapping[str, Receipt]:
        return self._view.answers

    def _get_maximum_size(self, definition: Definition, plan: RoundPlan, site_id: str) -> int:
        return get_answer_size(get_held_terms(plan, site_id))

    def _create_validator(self, definition: Definition, plan: RoundPlan, site_id: str) -> Validator:
        if not self._is_open(plan.round_number):
            raise RequestError(ErrorCode.LATE, f"round {plan.round_number} has finished")
        return functools.partial(_summarize_answer, encode(list(self._view.receipts.values())), site_id)


def _validate_signed_payload(
    check_signature: Callable[[], None], validator: Validator, plan: RoundPlan, payload: Buffer
) -> UpdateSummary:
    check_signature()
    return validator(plan, payload)


def _validate_update(layout: Layout, site_id: str, plan: RoundPlan, payload: Buffer) -> UpdateSummary:
    return validate_update(layout, plan, site_id=site_id, payload=payload)


def _summarize_answer(receipts: bytes, site_id: str, plan: RoundPlan, payload: Buffer) -> UpdateSummary:
    """`receipts` are encoded, because pickling thousands would block the event loop."""
    terms = get_held_terms(plan, site_id)
    return summarize_answer(terms, decode(receipts, list[Receipt]), site_id=site_id, payload=payload)
