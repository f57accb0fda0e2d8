"""The interface of the metadata store: a linearizable key-value store with revisions."""

from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol

from mtfed.protocol.cluster import MetadataPosition

ABSENT = 0
"""The revision of a key that does not exist."""
MAXIMUM_OPERATION_COUNT = 8192
"""One transaction can change the record of every site."""
BATCH_OPERATION_COUNT = 128
"""For work that can be divided among transactions."""
MAXIMUM_TRANSACTION_SIZE = 10 * 1024**2
"""In bytes. It is the largest that etcd recommends."""
_BATCH_SIZE = 256 * 1024
_PAGE_SIZE = 2000


class Entry(NamedTuple):
    key: str
    value: bytes
    revision: int
    """The revision of the transaction that last wrote the key."""


class Listing(NamedTuple):
    entries: list[Entry]
    """Sorted by key."""
    revision: int
    """The revision of the whole store at which the entries were read."""


class Change(NamedTuple):
    key: str
    value: bytes | None
    """None if the key was deleted."""
    revision: int


class MetadataStore(Protocol):
    """Each method raises `UnavailableError` on a failure or timeout; a write may then have happened."""

    async def get_range(self, prefix: str, *, first_key: str | None = None, limit: int = 0) -> Listing:
        """Linearizably read up to `limit` (0: all) keys with `prefix`, from `first_key` on."""

    async def fetch_position(self) -> MetadataPosition:
        """Linearizably read the store's term and revision."""

    async def commit_transaction(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> int | None:
        """Write atomically if each key in `conditions` has the given revision.

        Return the store's new revision, or None if a condition failed.
        """

    def watch_changes(self, after_revision: int) -> AsyncIterator[list[Change]]:
        """Yield every change above `after_revision`, in order, and never split a transaction."""

    async def compact_history(self, revision: int) -> None:
        """Discard the history below `revision`."""


async def iterate_pages(store: MetadataStore, prefix: str = "") -> AsyncIterator[list[Entry]]:
    """Yield the entries with `prefix`, in requests of a bounded size. Each page has its own revision."""
    first_key = None
    while entries := (await store.get_range(prefix, first_key=first_key, limit=_PAGE_SIZE)).entries:
        yield entries
        first_key = entries[-1].key + "\0"


async def verify_entries(store: MetadataStore) -> None:
    """Read every entry, which raises `CorruptRecordError` unless each matches its checksum."""
    async for _ in iterate_pages(store):
        pass


def take_batch(puts: Iterable[tuple[str, bytes]]) -> dict[str, bytes]:
    """Return the first of `puts`, as many as one transaction can have beside a few other keys."""
    batch, size = {}, 0
    for key, value in puts:
        batch[key], size = value, size + len(value)
        if len(batch) >= BATCH_OPERATION_COUNT - 8 or size >= _BATCH_SIZE:
            break
    return batch


def get_range_end(prefix: str) -> bytes:
    """Return an exclusive upper bound for the keys with `prefix`. UTF-8 never contains the byte 0xff."""
    return prefix.encode() + b"\xff"


def check_transaction(
    conditions: Mapping[str, int], puts: Mapping[str, bytes], deleted_prefixes: Sequence[str]
) -> None:
    """Raise `ValueError` for a transaction that etcd rejects, so that every store rejects it."""
    operation_count = max(len(conditions), len(puts) + len(deleted_prefixes))
    if operation_count > MAXIMUM_OPERATION_COUNT:
        raise ValueError(f"a transaction has {operation_count} operations, over {MAXIMUM_OPERATION_COUNT}")
    for key in puts:
        if key.startswith(tuple(deleted_prefixes)):
            raise ValueError(f"a transaction both writes and deletes the key {key!r}")
