"""Pushing a blob to the peers in pieces, which can begin while the blob is still being uploaded.

Forwarded pieces are only temporary files. A peer stores and acknowledges a blob at the last piece, after
it has verified the hash and flushed the file. journal/replication-traffic.md has the alternatives.
"""

import asyncio
import contextlib
import functools
import math
import time
import uuid
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from mtfed.coordinator.blobs.piece_writer import PieceWrite, PieceWriter
from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.peer_api import (
    Acknowledgement,
    BlobKeys,
    StoreBlobRequest,
    StoreBlobResponse,
    StorePiecesRequest,
)
from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.protocol.base import Buffer
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.errors import UnavailableError
from mtfed.runtime.batching import Batcher
from mtfed.storage.files import discard_temporary_file, read_range

_MAXIMUM_REQUEST_SIZE = 4 * 1024**2
_MINIMUM_COUNTED_SIZE = 64 * 1024
"""A shorter piece counts as this much of a request, which bounds the flushes that one request causes."""
_REQUESTS_IN_FLIGHT = 6
"""For each peer. It bounds memory."""
_REQUEST_TIMEOUT_SECONDS = 4 * TIMEOUT_SECONDS
"""Requests shrink until they take less than this, so it bounds neither a blob's size nor a link's rate."""
PROGRESS_TIMEOUT_SECONDS = _REQUEST_TIMEOUT_SECONDS + 2 * TIMEOUT_SECONDS
"""A transfer that advances reports progress at least this often."""
_SHRINKING_FACTOR = 4
_BACKLOG_SECONDS = 120.0
"""A transfer that nothing awaits ends if a piece has queued this long. Its peer fetches the blob later."""
_IDLE_TRANSFER_SECONDS = 600.0


@dataclass(frozen=True)
class _Piece:
    transfer: "OutgoingTransfer"
    offset: int
    size: int
    created_at: float = field(default_factory=time.monotonic)


class Sender:
    """Sends the pieces of all of one replica's transfers. Concurrent pieces for a peer share a request."""

    def __init__(self, peers: Peers) -> None:
        self.peers = peers
        self.progressed_at = -math.inf
        """When a push of several pieces last advanced, other than that of a site's update."""
        self._batchers = {
            name: Batcher(
                functools.partial(self._send_pieces, name),
                maximum_batch_size=_MAXIMUM_REQUEST_SIZE,
                maximum_batch_count=_REQUESTS_IN_FLIGHT,
            )
            for name in peers.get_names()
        }

    async def send_piece(
        self, name: str, transfer: "OutgoingTransfer", offset: int, *, end_offset: int
    ) -> StoreBlobResponse:
        """Send the bytes from `offset` up to at most `end_offset`, or raise `UnavailableError`."""
        batcher, response = self._batchers[name], None
        while response is None:
            piece = _Piece(transfer, offset, max(0, min(end_offset - offset, batcher.maximum_batch_size)))
            response = await batcher.submit_item(piece, size=max(piece.size, _MINIMUM_COUNTED_SIZE))
            if transfer.key.kind is not BlobKind.UPDATE and (response is None or response.offset > offset):
                self.progressed_at = time.monotonic()
        if response.error is not None:
            raise UnavailableError(f"cannot push blob {transfer.key} to replica {name}: {response.error}")
        return response

    async def _send_pieces(self, name: str, pieces: list[_Piece]) -> Sequence[StoreBlobResponse | None]:
        """Adapt the size of the requests to the link. None asks for the piece again, in a smaller request."""
        batcher, start_time = self._batchers[name], time.monotonic()
        size = sum(max(piece.size, _MINIMUM_COUNTED_SIZE) for piece in pieces)
        try:
            responses = await self._send_request(name, pieces)
        except UnavailableError:
            if time.monotonic() - start_time < _REQUEST_TIMEOUT_SECONDS or size <= _MINIMUM_COUNTED_SIZE:
                raise
            smaller_size = max(size // _SHRINKING_FACTOR, _MINIMUM_COUNTED_SIZE)
            batcher.maximum_batch_size = min(batcher.maximum_batch_size, smaller_size)
            # Only a peer that answers has a slow link.
            await self.peers.call_endpoint(name, peer_api.SELECT_KNOWN_BLOBS, BlobKeys(keys=()))
            return [None] * len(pieces)
        is_fast = time.monotonic() - start_time < _REQUEST_TIMEOUT_SECONDS / _SHRINKING_FACTOR
        if is_fast and batcher.maximum_batch_size < 2 * size:
            batcher.maximum_batch_size = min(2 * size, _MAXIMUM_REQUEST_SIZE)
        return responses

    async def _send_request(self, name: str, pieces: list[_Piece]) -> list[StoreBlobResponse]:
        outcomes: list[StoreBlobRequest | OSError] = []
        for piece in pieces:
            if not piece.transfer.is_awaited and time.monotonic() - piece.created_at > _BACKLOG_SECONDS:
                outcomes.append(TimeoutError(f"a piece has queued for over {_BACKLOG_SECONDS:.0f} s"))
                continue
            try:
                outcomes.append(
                    self._create_request(piece, await piece.transfer.read_bytes(piece.offset, piece.size))
                )
            except OSError as error:  # An upload's file can just be moving, which must fail no other piece.
                outcomes.append(error)
        request = StorePiecesRequest(pieces=tuple(item for item in outcomes if not isinstance(item, OSError)))
        response = await self.peers.call_endpoint(
            name, peer_api.STORE_PIECES, request, timeout_seconds=_REQUEST_TIMEOUT_SECONDS
        )
        results = iter(response.results)
        return [
            StoreBlobResponse(error=str(item)) if isinstance(item, OSError) else next(results)
            for item in outcomes
        ]

    def _create_request(self, piece: _Piece, data: Buffer) -> StoreBlobRequest:
        transfer = piece.transfer
        return StoreBlobRequest(
            key=transfer.key,
            slot=f"{self.peers.name}/{transfer.key.round_number}/{transfer.owner}",
            transfer_id=transfer.transfer_id,
            offset=piece.offset,
            data=memoryview(data),
            is_last=piece.offset + piece.size >= transfer.size,
        )


class OutgoingTransfer:
    """One blob on its way to the peers. In each round, a peer keeps only an `owner`'s newest transfer."""

    def __init__(self, sender: Sender, key: BlobKey, path: Path, *, size: int, owner: str) -> None:
        self.path = path
        """The file that has the bytes. It is read when a piece leaves the queue."""
        self.key = key
        self.size = size
        self.owner = owner
        self.transfer_id = uuid.uuid4().hex
        """A later transfer with the same `owner` and ID continues at the peer's offset."""
        self.is_awaited = True
        self._sender = sender
        self._cache = (0, memoryview(b""))
        self._available_size = 0
        self._offsets = defaultdict[str, int](int)
        self._forwarding: dict[str, asyncio.Task[None]] = {}

    def cache_bytes(self, offset: int, data: Buffer) -> None:
        """Keep the newest part of the blob in memory, from where it is usually sent."""
        self._cache = (offset, memoryview(data))

    async def read_bytes(self, offset: int, size: int) -> Buffer:
        start, data = self._cache
        if start <= offset and offset + size <= start + len(data):
            return data[offset - start :][:size]
        return await asyncio.to_thread(read_range, self.path, offset, size)

    def forward_prefix(self, available_size: int) -> None:
        """Send the first `available_size` bytes of the append-only `path` in the background. Best effort."""
        assert available_size < self.size, "only a validated blob may be completed"
        self._available_size, peers = available_size, self._sender.peers
        for name in peers.get_names()[: peers.majority - 1]:
            if name not in self._forwarding or self._forwarding[name].done():
                self._forwarding[name] = asyncio.create_task(self._forward_pieces(name))

    async def complete_transfer(self, name: str) -> Acknowledgement:
        """Send the rest of the whole blob in `path`, or raise `UnavailableError`."""
        if name in self._forwarding:
            await self._forwarding[name]
        has_restarted = False
        while True:
            offset = self._offsets[name]
            response = await self._sender.send_piece(name, self, offset, end_offset=self.size)
            if response.acknowledgement is not None:
                return response.acknowledgement
            if response.offset <= offset:  # The peer has restarted or dropped the transfer.
                if has_restarted:
                    raise UnavailableError(f"replica {name} dropped the transfer of blob {self.key} twice")
                has_restarted = True
            self._offsets[name] = response.offset

    async def _forward_pieces(self, name: str) -> None:
        with contextlib.suppress(UnavailableError):
            while self._offsets[name] < self._available_size:
                offset = self._offsets[name]
                response = await self._sender.send_piece(name, self, offset, end_offset=self._available_size)
                self._offsets[name] = response.offset
                if response.offset <= offset:
                    return


@dataclass
class _IncomingTransfer:
    key: BlobKey
    transfer_id: str
    path: Path
    offset: int = 0
    written_at: float = field(default_factory=time.monotonic)
    is_writing: bool = False
    """A request that timed out can still be writing. With one writer, a file cannot change after its hash."""


class Receiver:
    """Holds at most one partial blob per slot, so temporary disk use is bounded by the membership."""

    def __init__(self, writer: PieceWriter) -> None:
        self._writer = writer
        self._transfers: dict[str, _IncomingTransfer] = {}

    async def receive_pieces(
        self, pieces: Sequence[StoreBlobRequest], acknowledgement: Acknowledgement
    ) -> list[StoreBlobResponse]:
        """A piece gets `acknowledgement` once its blob is verified and durable."""
        responses, writes = {}, {}
        for index, piece in enumerate(pieces):
            if await self._reuse_blob(piece):
                responses[index] = StoreBlobResponse(acknowledgement=acknowledgement)
        for index, piece in enumerate(pieces):
            if index in responses:
                continue
            transfer = self._get_transfer(piece)
            if transfer.is_writing:
                responses[index] = StoreBlobResponse(error="an earlier piece is still being written")
            elif piece.offset > transfer.offset:
                responses[index] = StoreBlobResponse(offset=transfer.offset)
            else:
                transfer.is_writing, writes[index] = True, (transfer, piece)
                if piece.is_last:
                    del self._transfers[piece.slot]
        # A transfer's bytes never change, so a repeated write is harmless.
        outcomes = await self._writer.write_pieces(
            [
                PieceWrite(transfer.path, piece.offset, piece.data, piece.key if piece.is_last else None)
                for transfer, piece in writes.values()
            ]
        )
        for (index, (transfer, piece)), error in zip(writes.items(), outcomes, strict=True):
            transfer.is_writing, transfer.written_at = False, time.monotonic()
            if error is not None:
                responses[index] = StoreBlobResponse(error=str(error))
            elif piece.is_last:
                responses[index] = StoreBlobResponse(acknowledgement=acknowledgement)
                continue
            else:
                transfer.offset = max(transfer.offset, piece.offset + len(piece.data))
                responses[index] = StoreBlobResponse(offset=transfer.offset)
            if self._transfers.get(piece.slot) is not transfer:  # It has failed, or was discarded meanwhile.
                discard_temporary_file(transfer.path)
        return [responses[index] for index in range(len(pieces))]

    def discard_transfers(self, last_round_number: int) -> None:
        """Delete the partial blobs of the rounds up to `last_round_number`.

        Only an update is useless by then. A step can still be on its way, and a migration has round 0.
        """
        for slot, transfer in list(self._transfers.items()):
            is_idle = time.monotonic() - transfer.written_at > _IDLE_TRANSFER_SECONDS
            is_useless = is_idle or transfer.key.kind is BlobKind.UPDATE
            if transfer.key.round_number <= last_round_number and is_useless:
                discard_temporary_file(self._transfers.pop(slot).path)

    async def _reuse_blob(self, piece: StoreBlobRequest) -> bool:
        """Return whether a first piece of several belongs to a blob whose bytes this replica already has."""
        is_first = piece.offset == 0 and not piece.is_last and piece.key.kind is not BlobKind.UPDATE
        return is_first and await asyncio.to_thread(self._writer.blobs.reuse_blob, piece.key)

    def _get_transfer(self, piece: StoreBlobRequest) -> _IncomingTransfer:
        if (transfer := self._transfers.get(piece.slot)) is not None:
            if transfer.transfer_id == piece.transfer_id:
                return transfer
            discard_temporary_file(transfer.path)
        path = self._writer.blobs.temporary_directory / uuid.uuid4().hex
        transfer = self._transfers[piece.slot] = _IncomingTransfer(piece.key, piece.transfer_id, path)
        return transfer
