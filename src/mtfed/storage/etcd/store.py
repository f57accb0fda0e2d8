"""The replicated metadata store."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence

import aiohttp

from mtfed.protocol.cluster import MetadataPosition
from mtfed.protocol.errors import UnavailableError
from mtfed.storage.checksums import CorruptRecordError, add_checksum, verify_checksum
from mtfed.storage.etcd.gateway import TIMEOUT_SECONDS, Gateway, Header, Message, decode_response
from mtfed.storage.metadata import Change, Entry, Listing, check_transaction, get_range_end

_EMPTY_RANGE = {"key": b"\0"}
_ENTRIES_PER_REQUEST = 500
"""Each request has a fixed timeout, and the record of a site with 256 tasks can exceed 100 kB."""


class _KeyValue(Message, frozen=True, kw_only=True):
    key: bytes
    value: bytes = b""
    mod_revision: int


class _Response(Message, frozen=True, kw_only=True):
    header: Header
    kvs: list[_KeyValue] = []
    more: bool = False
    succeeded: bool = False


class _Event(Message, frozen=True, kw_only=True):
    type: str = "PUT"
    kv: _KeyValue


class _WatchResult(Message, frozen=True, kw_only=True):
    events: list[_Event] = []
    canceled: bool = False


class _WatchResponse(Message, frozen=True, kw_only=True):
    result: _WatchResult | None = None


class EtcdStore:
    """A `MetadataStore` that sends every request to one etcd member, and verifies each value's checksum."""

    def __init__(
        self,
        gateway: Gateway,
        report_corruption: Callable[[CorruptRecordError], None] = lambda _: None,
        *,
        read_revision: int = 0,
    ) -> None:
        """`get_range` returns the entries as of `read_revision`, or the current ones if it is 0."""
        self._read_revision = read_revision
        self._gateway = gateway
        self._report_corruption = report_corruption

    async def get_range(self, prefix: str, *, first_key: str | None = None, limit: int = 0) -> Listing:
        """A long range takes several requests, which all read at the revision of the first."""
        entries: list[Entry] = []
        revision = 0
        while True:
            request = {
                **_describe_range(prefix, first_key),
                "limit": min(limit - len(entries), _ENTRIES_PER_REQUEST) if limit else _ENTRIES_PER_REQUEST,
                "revision": self._read_revision or revision,
            }
            response = await self._read_range(request)
            revision = revision or response.header.revision
            entries += map(self._parse_entry, response.kvs)
            if not response.more or len(entries) == limit:
                return Listing(entries, revision)
            first_key = entries[-1].key + "\0"

    async def fetch_position(self) -> MetadataPosition:
        header = (await self._read_range(_EMPTY_RANGE)).header
        return MetadataPosition(term=header.raft_term, revision=header.revision)

    async def commit_transaction(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> int | None:
        check_transaction(conditions, puts, deleted_prefixes)
        comparisons = [
            {"key": key.encode(), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in conditions.items()
        ]
        operations = [{"request_delete_range": _describe_range(prefix)} for prefix in deleted_prefixes]
        operations += (
            {"request_put": {"key": key.encode(), "value": add_checksum(key.encode(), value)}}
            for key, value in puts.items()
        )
        # etcd treats a transaction without operations as serializable, and evaluates it locally.
        linearizable_read = {"request_range": _EMPTY_RANGE}
        request = {"compare": comparisons, "success": operations or [linearizable_read]}
        response = await self._gateway.call_endpoint("/v3/kv/txn", request, _Response)
        return response.header.revision if response.succeeded else None

    async def watch_changes(self, after_revision: int) -> AsyncGenerator[list[Change], None]:
        request = {"create_request": {**_describe_range(""), "start_revision": after_revision + 1}}
        async with self._gateway.open_stream("/v3/watch", request) as stream:
            buffer = bytearray()
            while chunk := await self._read_chunk(stream):
                buffer += chunk
                if b"\n" in chunk:
                    *lines, buffer = buffer.split(b"\n")
                    for line in lines:
                        if changes := self._parse_changes(line):
                            yield changes
        raise UnavailableError(f"etcd at {self._gateway.url} closed the watch")

    async def compact_history(self, revision: int) -> None:
        try:
            await self._gateway.call_endpoint("/v3/kv/compaction", {"revision": revision}, Message)
        except UnavailableError as error:
            if "has been compacted" not in str(error):
                raise

    async def _read_range(self, request: Mapping[str, object]) -> _Response:
        while True:
            try:
                return await self._gateway.call_endpoint("/v3/kv/range", request, _Response)
            except UnavailableError as error:
                # etcd fails the reads that are pending at an election; the new leader serves them.
                if "leader changed" not in str(error):
                    raise

    def _parse_entry(self, item: _KeyValue) -> Entry:
        try:
            value = verify_checksum(item.key, item.value)
        except CorruptRecordError as error:
            self._report_corruption(error)
            raise
        return Entry(item.key.decode(), value, item.mod_revision)

    def _parse_changes(self, line: bytearray) -> list[Change]:
        """Parse one watch response. etcd puts all events of a revision in the same response."""
        result = decode_response(line, _WatchResponse).result
        if result is None or result.canceled:
            raise UnavailableError(f"etcd ended the watch: {line.decode(errors='replace')}")
        return [
            Change(*self._parse_entry(event.kv))
            if event.type == "PUT"
            else Change(event.kv.key.decode(), None, event.kv.mod_revision)
            for event in result.events
        ]

    async def _read_chunk(self, stream: aiohttp.StreamReader) -> bytes:
        """Wait for data for as long as the member answers other requests."""
        while True:
            try:
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    return await stream.readany()
            except TimeoutError:
                await self._gateway.call_endpoint("/version", None, Message)


def _describe_range(prefix: str, first_key: str | None = None) -> dict[str, bytes]:
    # etcd has no empty key: the lowest one is a zero byte.
    return {"key": max(prefix, first_key or "\0").encode(), "range_end": get_range_end(prefix)}
