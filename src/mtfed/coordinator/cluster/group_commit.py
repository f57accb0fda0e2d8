"""Committing concurrent, independent transactions as one, which costs one Raft entry and one flush."""

import asyncio
from dataclasses import dataclass

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.runtime.batching import Batcher
from mtfed.storage.metadata import BATCH_OPERATION_COUNT

_MAXIMUM_GROUP_COUNT = 64
"""It is high because the transactions that an etcd election loses stay in flight for seconds."""


@dataclass(frozen=True)
class _Write:
    key: str
    value: bytes
    conditions: dict[str, int]


class GroupCommitter:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._batcher = Batcher(
            self._commit_writes,
            maximum_batch_size=BATCH_OPERATION_COUNT,
            maximum_batch_count=_MAXIMUM_GROUP_COUNT,
        )

    async def commit_write(self, key: str, value: bytes, conditions: dict[str, int]) -> bool:
        """Like `ClusterView.swap_records` for one `key`. No write of another key may depend on it."""
        return await self._batcher.submit_item(_Write(key, value, conditions), size=len(conditions))

    async def _commit_writes(self, writes: list[_Write]) -> list[bool]:
        """If the group fails, each write is tried alone, so that only its own conditions decide."""
        conditions = {key: revision for write in writes for key, revision in write.conditions.items()}
        puts = {write.key: write.value for write in writes}
        are_compatible = len(puts) == len(writes) and all(
            write.conditions.items() <= conditions.items() for write in writes
        )
        if are_compatible and await self._view.swap_records(conditions=conditions, puts=puts):
            return [True] * len(writes)
        if len(writes) == 1:
            return [False]
        outcomes = await asyncio.gather(*(self._commit_writes([write]) for write in writes))
        return [is_committed for (is_committed,) in outcomes]
