"""The deleted FHIR resources of an export of which no event was stored.

Their subject is unknown, so an erasure cannot find them, and an `id` may be a patient's identifier. Only
keyed hashes are therefore kept.
"""

import secrets
from collections.abc import Iterable

import polars as pl
from blake3 import blake3

from mtfed.protocol.base import Digest, Struct


class DeletedIds(Struct, frozen=True, kw_only=True):
    key: Digest
    """It is random, so that the lists of two batches cannot be compared."""
    hashes: tuple[Digest, ...]

    @classmethod
    def from_ids(cls, result_ids: Iterable[str]) -> "DeletedIds":
        key = secrets.token_hex(32)
        return cls(key=key, hashes=tuple(sorted(_hash_id(key, result_id) for result_id in result_ids)))

    def remove_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Remove the `rows` whose `result_id` is listed."""
        hashes, result_ids = set(self.hashes), rows["result_id"].drop_nulls().unique()
        matches = [result_id for result_id in result_ids if _hash_id(self.key, result_id) in hashes]
        return rows.remove(pl.col("result_id").is_in(matches))


def _hash_id(key: str, result_id: str) -> str:
    return blake3(result_id.encode(), key=bytes.fromhex(key)).hexdigest()
