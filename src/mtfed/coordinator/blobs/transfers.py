"""Pushing a blob to the peers in pieces, which can begin while the blob is still being uploaded.

Forwarded pieces are only temporary files. A peer stores and acknowledges a blob at the last piece, after
it has verified the hash and flushed the file. journal/replication-traffic.md has the alternatives.
"""

import asyncio
import contextlib
import os
import uuid
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from mtfed.coordinator.cluster import peer_api
from mtfed.coordinator.cluster.peer_api import Acknowledgement, StoreBlobRequest, StoreBlobResponse
from mtfed.coordinator.cluster.peers import TIMEOUT_SECONDS, Peers
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.blobs import BlobStore
from mtfed.storage.files import translate_write_errors, write_with_writeback

MINIMUM_FORWARDED_SIZE = 128 * 1024
_MAXIMUM_FORWARDED_SIZE = 1536 * 1024
_PIECES_IN_FLIGHT = 24
"""For each peer. It bounds memory."""
_PIECE_TIMEOUT_SECONDS = 4 * TIMEOUT_SECONDS


class Sender:
    """Sends the pieces of all of one replica's transfers."""

    def __init__(self, peers: Peers) -> None:
        self.peers = peers
        self._limits = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_PIECES_IN_FLIGHT))

    async def send_piece(
        self, name: str, transfer: "OutgoingTransfer", path: Path, offset: int, *, may_complete: bool
    ) -> StoreBlobResponse:
        async with self._limits[name]:
            data, file_size = await asyncio.to_thread(_read_piece, path, offset)
            request = StoreBlobRequest(
                key=transfer.key,
                slot=f"{self.peers.name}/{transfer.key.round_number}/{transfer.owner}",
                transfer_id=transfer.transfer_id,
                offset=offset,
                data=memoryview(data),
                is_last=may_complete and offset + len(data) >= file_size,
            )
            return await self.peers.call_endpoint(
                name, peer_api.STORE_BLOB, request, timeout_seconds=_PIECE_TIMEOUT_SECONDS
            )


class OutgoingTransfer:
    """One blob on its way to every peer. In each round, a peer keeps only an `owner`'s newest transfer."""

    def __init__(self, sender: Sender, key: BlobKey, *, owner: str) -> None:
        self.key = key
        self.owner = owner
        self.transfer_id = uuid.uuid4().hex
        self._sender = sender
        self._available_size = 0
        self._due_size = 0
        self._offsets = defaultdict[str, int](int)
        self._forwarding: dict[str, asyncio.Task[None]] = {}

    def forward_prefix(self, path: Path, available_size: int, *, total_size: int) -> None:
        """Send the first `available_size` bytes of the append-only `path` in the background. Best effort.

        Large pieces cost less CPU. They shrink toward the end, to leave little for `complete_transfer`.
        """
        self._available_size = available_size
        missing_size = total_size - available_size
        self._due_size = min(max(missing_size, MINIMUM_FORWARDED_SIZE), _MAXIMUM_FORWARDED_SIZE)
        for name in self._sender.peers.get_names():
            if self._is_piece_due(name) and (name not in self._forwarding or self._forwarding[name].done()):
                self._forwarding[name] = asyncio.create_task(self._forward_pieces(name, path))

    async def complete_transfer(self, name: str, path: Path) -> Acknowledgement:
        """Send the rest of the whole blob in `path`, or raise `UnavailableError`."""
        if name in self._forwarding:
            await self._forwarding[name]
        has_restarted = False
        while True:
            offset = self._offsets[name]
            response = await self._sender.send_piece(name, self, path, offset, may_complete=True)
            if response.acknowledgement is not None:
                return response.acknowledgement
            if response.offset <= offset:  # The peer has restarted or dropped the transfer.
                if has_restarted:
                    raise UnavailableError(f"replica {name} dropped the transfer of blob {self.key} twice")
                has_restarted = True
            self._offsets[name] = response.offset

    def _is_piece_due(self, name: str) -> bool:
        return self._available_size - self._offsets[name] >= self._due_size

    async def _forward_pieces(self, name: str, path: Path) -> None:
        with contextlib.suppress(UnavailableError):
            while self._is_piece_due(name):
                offset = self._offsets[name]
                response = await self._sender.send_piece(name, self, path, offset, may_complete=False)
                self._offsets[name] = response.offset
                if response.offset <= offset:
                    return


@dataclass
class _IncomingTransfer:
    key: BlobKey
    transfer_id: str
    path: Path
    offset: int = 0


class Receiver:
    """Holds at most one partial blob per slot, so temporary disk use is bounded by the membership."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._transfers: dict[str, _IncomingTransfer] = {}

    async def receive_piece(self, request: StoreBlobRequest) -> int | None:
        """Return the offset of the next piece, or None once the blob is verified and durable."""
        if request.offset == 0 and request.is_last:
            await asyncio.to_thread(self._blobs.put_blob, request.key, request.data)
            return None
        transfer = self._get_transfer(request)
        if request.offset > transfer.offset:
            return transfer.offset
        if not request.is_last:
            await asyncio.to_thread(_write_piece, transfer.path, request)
            transfer.offset = max(transfer.offset, request.offset + len(request.data))
            return transfer.offset
        del self._transfers[request.slot]
        await asyncio.to_thread(self._store_blob, transfer.path, request)
        return None

    def discard_transfers(self, last_round_number: int) -> None:
        """Delete the partial blobs of the rounds up to `last_round_number`."""
        for slot, transfer in list(self._transfers.items()):
            if transfer.key.round_number <= last_round_number:
                self._transfers.pop(slot).path.unlink(missing_ok=True)

    def _get_transfer(self, request: StoreBlobRequest) -> _IncomingTransfer:
        if (transfer := self._transfers.get(request.slot)) is not None:
            if transfer.transfer_id == request.transfer_id:
                return transfer
            self._transfers.pop(request.slot).path.unlink(missing_ok=True)
        path = self._blobs.temporary_directory / uuid.uuid4().hex
        with translate_write_errors(path):
            path.touch(mode=0o600)
        transfer = self._transfers[request.slot] = _IncomingTransfer(request.key, request.transfer_id, path)
        return transfer

    def _store_blob(self, path: Path, last_piece: StoreBlobRequest) -> None:
        try:
            _write_piece(path, last_piece)
            self._blobs.adopt_file(last_piece.key, path)
        finally:
            path.unlink(missing_ok=True)


def _read_piece(path: Path, offset: int) -> tuple[bytes, int]:
    """Return the piece at `offset`, and the size of the file."""
    try:
        with path.open("rb", buffering=0) as file:
            file_size = os.fstat(file.fileno()).st_size
            size = max(0, min(_MAXIMUM_FORWARDED_SIZE, file_size - offset))
            return os.pread(file.fileno(), size, offset), file_size
    except OSError as error:
        raise UnavailableError(f"cannot read {path}: {error.strerror}") from error


def _write_piece(path: Path, piece: StoreBlobRequest) -> None:
    """A transfer's bytes never change, so a repeated or delayed write is harmless. It creates no file."""
    with translate_write_errors(path), path.open("r+b") as file:
        file.seek(piece.offset)
        write_with_writeback(file, piece.data)
