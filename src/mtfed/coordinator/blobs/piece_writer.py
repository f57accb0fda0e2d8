"""Writing the pieces of uploads and transfers in batches. A batch is one job, with one directory flush."""

import itertools
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from mtfed.coordinator.processes.jobs import COMPUTE_LOCK, JobLostError, JobPool
from mtfed.protocol.base import Buffer, hash_bytes, hash_file
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError, StorageError
from mtfed.protocol.rounds import RoundPlan, UpdateSummary
from mtfed.runtime.batching import Batcher
from mtfed.storage.blobs import BlobStore, adopt_files
from mtfed.storage.files import translate_write_errors, write_range

Validator = Callable[[RoundPlan, Buffer], UpdateSummary]
"""A job process calls it with the whole blob. It must be picklable."""

_MAXIMUM_BATCH_SIZE = 4 * 1024**2
_MINIMUM_COUNTED_SIZE = 64 * 1024
"""A shorter piece counts as this much of a batch, which bounds the flushes of one job."""
_MAXIMUM_BATCH_COUNT = 8
"""It bounds the whole updates in memory."""


@dataclass(frozen=True)
class PieceWrite:
    path: Path
    offset: int
    data: Buffer
    key: BlobKey | None = None
    """Only the last piece has it. The file is then verified, and moved into the blob store."""
    validator: Validator | None = None

    def __reduce__(self) -> tuple[object, ...]:
        return PieceWrite, (self.path, self.offset, pickle.PickleBuffer(self.data), self.key, self.validator)


_Outcome = UpdateSummary | MtfedError | None


class PieceWriter:
    def __init__(self, blobs: BlobStore, jobs: JobPool) -> None:
        self.blobs = blobs
        self._jobs = jobs
        self._batcher = Batcher(
            self._write_batch,
            maximum_batch_size=_MAXIMUM_BATCH_SIZE,
            maximum_batch_count=_MAXIMUM_BATCH_COUNT,
        )

    async def write_piece(self, write: PieceWrite, plan: RoundPlan) -> UpdateSummary | None:
        """Return the validator's result once the blob is durable. Concurrent calls share a batch."""
        size = max(len(write.data) + (write.offset if write.key else 0), _MINIMUM_COUNTED_SIZE)
        if isinstance(outcome := await self._batcher.submit_item((write, plan), size=size), MtfedError):
            raise outcome
        return outcome

    async def write_pieces(
        self, writes: Sequence[PieceWrite], plan: RoundPlan | None = None
    ) -> list[_Outcome]:
        """Write one batch. `plan` is for the validators."""
        with self.blobs.track_adoption([write.key for write in writes if write.key]) as adopted_keys:
            try:
                outcomes = await self._jobs.run_job(_write_pieces, self.blobs.directory, writes, context=plan)
            except JobLostError as error:
                outcomes = [StorageError(str(error))] * len(writes)
            adopted_keys += (
                write.key
                for write, outcome in zip(writes, outcomes, strict=True)
                if write.key and not isinstance(outcome, MtfedError)
            )
        for write, outcome in zip(writes, outcomes, strict=True):
            if isinstance(outcome, StorageError):
                self.blobs.record_failed_write(write.offset + len(write.data))
        return outcomes

    async def _write_batch(self, items: list[tuple[PieceWrite, RoundPlan]]) -> list[_Outcome]:
        outcomes = []
        for plan, group in itertools.groupby(items, key=lambda item: item[1]):
            outcomes += await self.write_pieces([write for write, _ in group], plan)
        return outcomes


def _write_pieces(directory: Path, writes: Sequence[PieceWrite], context: RoundPlan | None) -> list[_Outcome]:
    outcomes: list[_Outcome] = [None] * len(writes)
    payloads: dict[int, Buffer] = {}
    for index, write in enumerate(writes):
        try:
            write_range(write.path, write.offset, write.data)
            if write.key:
                payloads[index] = _verify_file(write, write.key)
        except MtfedError as error:
            outcomes[index] = error
    if context is not None:
        with COMPUTE_LOCK:
            for index, payload in payloads.items():
                if validator := writes[index].validator:
                    try:
                        outcomes[index] = validator(context, payload)
                    except MtfedError as error:
                        outcomes[index] = error
    completed = {
        index: (write.path, write.key)
        for index, write in enumerate(writes)
        if write.key and not isinstance(outcomes[index], MtfedError)
    }
    try:
        adopt_files(directory, dict(completed.values()))
    except StorageError as error:
        for index in completed:
            outcomes[index] = error
    return outcomes


def _verify_file(write: PieceWrite, key: BlobKey) -> Buffer:
    """Return the whole file if it has a validator. Any other can be larger than the memory."""
    payload = write.data
    if write.offset:
        with translate_write_errors(write.path), write.path.open("rb", buffering=0) as file:
            digest = hash_bytes(payload := file.read()) if write.validator else hash_file(file)
    else:
        digest = hash_bytes(payload)
    if digest != key.digest:
        raise RequestError(ErrorCode.DIGEST_MISMATCH, f"the data for blob {key} has hash {digest}")
    return payload
