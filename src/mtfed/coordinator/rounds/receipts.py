"""Writing receipts in batches. A batch is one key of the metadata store, one Raft entry and one flush.

Two replicas can each write a receipt of one site. Every reader takes the earlier one, so at most one update
of a site is in a round. See `records.add_receipts`.
"""

import uuid
from collections.abc import Mapping
from typing import NamedTuple

from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.base import encode
from mtfed.protocol.rounds import Receipt
from mtfed.runtime.batching import Batcher
from mtfed.storage.metadata import ABSENT
from mtfed.storage.records import SITE_PREFIX

_MAXIMUM_BATCH_LENGTH = 256
_MAXIMUM_BATCH_COUNT = 64
"""It is high because the transactions that an etcd election loses stay in flight for seconds."""


class _Write(NamedTuple):
    receipt: Receipt
    conditions: Mapping[str, int]


class ReceiptWriter:
    def __init__(self, view: ClusterView, prefix: str) -> None:
        self._view = view
        self._prefix = prefix
        self._batcher = Batcher(
            self._commit_batch,
            maximum_batch_size=_MAXIMUM_BATCH_LENGTH,
            maximum_batch_count=_MAXIMUM_BATCH_COUNT,
        )

    async def write_receipt(self, receipt: Receipt, conditions: Mapping[str, int]) -> None:
        """Write `receipt` if `conditions` hold and its key is still that of an enrolled site.

        The view then has the receipt, an earlier one of the site, or the change that prevented the write.
        """
        await self._batcher.submit_item(_Write(receipt, conditions))

    async def _commit_batch(self, batch: list[_Write]) -> list[None]:
        """If a condition fails, the writes that do not depend on it are committed without the others."""
        view, key = self._view, self._prefix + uuid.uuid4().hex
        if not all(map(self._is_permitted, batch)):  # The view may lack a replica's newest incarnation.
            await view.synchronize_revision()
        while writes := list(filter(self._is_permitted, batch)):
            conditions = view.get_conditions(*(SITE_PREFIX + write.receipt.site_id for write in writes))
            for write in writes:
                conditions |= write.conditions
            value = encode([write.receipt for write in writes])
            is_committed = await view.swap_records(conditions=conditions | {key: ABSENT}, puts={key: value})
            if is_committed or view.get_conditions(key)[key] != ABSENT:  # A resent transaction has failed.
                break
        return [None] * len(batch)

    def _is_permitted(self, write: _Write) -> bool:
        site = self._view.sites[write.receipt.site_id]
        is_enrolled = not site.is_revoked and site.public_key == write.receipt.public_key
        return is_enrolled and self._view.get_conditions(*write.conditions) == write.conditions
