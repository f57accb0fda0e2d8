"""Pushing a blob to the peers in pieces, which can begin while the blob is still being uploaded.

Forwarded pieces are only temporary files. A peer stores and acknowledges a blob at the last piece, after
it has verified the hash and flushed the file. journal/replication-traffic.md has the alternatives.
"""

import asyncio
import contextlib
import functools
import time
import uuid
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.peer_api import (
    Acknowledgement,
    StoreBlobRequest,
    StoreBlobResponse,
    StorePiecesRequest,
)
from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.coordinator.cluster.view import Signal
from mtfed.protocol.base import Digest, hash_bytes, hash_file
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import StorageError, UnavailableError, VerificationError
from mtfed.runtime.batching import Batcher
from mtfed.runtime.concurrency import process_cached_files
from mtfed.storage.blobs import BlobStore, check_digest
from mtfed.storage.files import discard_temporary_file, read_range, translate_write_errors, write_range

_MAXIMUM_REQUEST_SIZE = 4 * 1024**2
_MINIMUM_COUNTED_SIZE = 64 * 1024
"""A shorter piece counts as this much of a request, which bounds the flushes that one request causes."""
_REQUESTS_IN_FLIGHT = 6
"""For each peer. It bounds memory."""
_REQUEST_TIMEOUT_SECONDS = 4 * TIMEOUT_SECONDS
_FORWARDING_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class _Piece:
    transfer: "OutgoingTransfer"
    offset: int
    size: int


class Sender:
    """Sends the pieces of all of one replica's transfers. Concurrent pieces for a peer share a request."""

    def __init__(self, peers: Peers) -> None:
        self.peers = peers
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
        piece = _Piece(transfer, offset, max(0, min(end_offset - offset, _MAXIMUM_REQUEST_SIZE)))
        response = await self._batchers[name].submit_item(piece, size=max(piece.size, _MINIMUM_COUNTED_SIZE))
        if response.error is not None:
            raise UnavailableError(f"cannot push blob {transfer.key} to replica {name}: {response.error}")
        return response

    async def _send_pieces(self, name: str, pieces: list[_Piece]) -> list[StoreBlobResponse]:
        outcomes = await process_cached_files(
            lambda: list(map(self._read_piece, pieces)), [piece.transfer.size for piece in pieces]
        )
        request = StorePiecesRequest(pieces=tuple(item for item in outcomes if not isinstance(item, OSError)))
        response = await self.peers.call_endpoint(
            name, peer_api.STORE_PIECES, request, timeout_seconds=_REQUEST_TIMEOUT_SECONDS
        )
        results = iter(response.results)
        return [
            StoreBlobResponse(error=str(item)) if isinstance(item, OSError) else next(results)
            for item in outcomes
        ]

    def _read_piece(self, piece: _Piece) -> StoreBlobRequest | OSError:
        """An upload's file can just be moving into the blob store, which must fail no other piece."""
        transfer = piece.transfer
        try:
            data = read_range(transfer.path, piece.offset, piece.size)
        except OSError as error:
            return error
        return StoreBlobRequest(
            key=transfer.key,
            slot=f"{self.peers.name}/{transfer.key.round_number}/{transfer.owner}",
            transfer_id=transfer.transfer_id,
            offset=piece.offset,
            data=memoryview(data),
            is_last=piece.offset + piece.size >= transfer.size,
        )


class OutgoingTransfer:
    """One blob on its way to every peer. In each round, a peer keeps only an `owner`'s newest transfer."""

    def __init__(self, sender: Sender, key: BlobKey, path: Path, *, size: int, owner: str) -> None:
        self.path = path
        """The file that has the bytes. It is read when a piece leaves the queue."""
        self.key = key
        self.size = size
        self.owner = owner
        self.transfer_id = uuid.uuid4().hex
        self._sender = sender
        self._available_size = 0
        self._offsets = defaultdict[str, int](int)
        self._forwarding: dict[str, asyncio.Task[None]] = {}

    def forward_prefix(self, available_size: int) -> None:
        """Send the first `available_size` bytes of the append-only `path` in the background. Best effort."""
        assert available_size < self.size, "only a validated blob may be completed"
        self._available_size = available_size
        for name in self._sender.peers.get_names():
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
    is_writing: bool = False
    """A request that timed out can still be writing. With one writer, a file cannot change after its hash."""


class Receiver:
    """Holds at most one partial blob per slot, so temporary disk use is bounded by the membership."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._transfers: dict[str, _IncomingTransfer] = {}
        self._piece_written = Signal()

    async def receive_pieces(
        self, pieces: Sequence[StoreBlobRequest], acknowledgement: Acknowledgement
    ) -> list[StoreBlobResponse]:
        """A piece gets `acknowledgement` once its blob is verified and durable."""
        responses, writes = {}, {}
        for index, piece in enumerate(pieces):
            transfer = self._get_transfer(piece)
            if transfer.is_writing:
                responses[index] = StoreBlobResponse(error="an earlier piece is still being written")
            elif piece.offset > transfer.offset:
                responses[index] = StoreBlobResponse(offset=transfer.offset)
            else:
                transfer.is_writing, writes[index] = True, (transfer, piece)
                if piece.is_last:
                    del self._transfers[piece.slot]
        errors = await asyncio.to_thread(self._write_pieces, writes)
        for index, (transfer, piece) in writes.items():
            transfer.is_writing = False
            if index in errors:
                responses[index] = StoreBlobResponse(error=errors[index])
            elif piece.is_last:
                responses[index] = StoreBlobResponse(acknowledgement=acknowledgement)
                continue
            else:
                transfer.offset = max(transfer.offset, piece.offset + len(piece.data))
                responses[index] = StoreBlobResponse(offset=transfer.offset)
            if self._transfers.get(piece.slot) is not transfer:  # It has failed, or was discarded meanwhile.
                discard_temporary_file(transfer.path)
        self._piece_written.notify_waiters()
        return [responses[index] for index in range(len(pieces))]

    async def read_forwarded_bytes(self, key: BlobKey, *, owner: str, offset: int, end_offset: int) -> bytes:
        """Wait until a peer has forwarded `owner`'s blob up to `end_offset`, and return a part from `offset`.

        The bytes are unverified. They are empty after a timeout or a failed read.
        """
        deadline = time.monotonic() + _FORWARDING_TIMEOUT_SECONDS
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            for slot, transfer in self._transfers.items():
                if transfer.key == key and slot.endswith(f"/{owner}") and transfer.offset >= end_offset:
                    size = min(end_offset - offset, _MAXIMUM_REQUEST_SIZE)
                    with contextlib.suppress(OSError):  # The transfer may just have ended.
                        return await asyncio.to_thread(read_range, transfer.path, offset, size)
                    return b""
            await self._piece_written.wait(remaining_seconds)
        return b""

    def discard_transfers(self, last_round_number: int) -> None:
        """Delete the partial blobs of the rounds up to `last_round_number`."""
        for slot, transfer in list(self._transfers.items()):
            if transfer.key.round_number <= last_round_number:
                discard_temporary_file(self._transfers.pop(slot).path)

    def _get_transfer(self, piece: StoreBlobRequest) -> _IncomingTransfer:
        if (transfer := self._transfers.get(piece.slot)) is not None:
            if transfer.transfer_id == piece.transfer_id:
                return transfer
            discard_temporary_file(transfer.path)
        path = self._blobs.temporary_directory / uuid.uuid4().hex
        transfer = self._transfers[piece.slot] = _IncomingTransfer(piece.key, piece.transfer_id, path)
        return transfer

    def _write_pieces(self, writes: dict[int, tuple[_IncomingTransfer, StoreBlobRequest]]) -> dict[int, str]:
        """Return the errors by index. A transfer's bytes never change, so a repeated write is harmless."""
        errors, completed = {}, {}
        for index, (transfer, piece) in writes.items():
            path = transfer.path
            try:
                write_range(path, piece.offset, piece.data)
                if piece.is_last:
                    check_digest(piece.key, hash_bytes(piece.data) if piece.offset == 0 else _hash_path(path))
                    completed[index] = path, piece.key
            except (StorageError, VerificationError) as error:
                errors[index] = str(error)
        try:
            self._blobs.adopt_files(dict(completed.values()))
        except StorageError as error:
            errors |= dict.fromkeys(completed, str(error))
        return errors


def _hash_path(path: Path) -> Digest:
    with translate_write_errors(path), path.open("rb", buffering=0) as file:
        return hash_file(file)
