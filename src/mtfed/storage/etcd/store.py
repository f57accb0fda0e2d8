"""The replicated metadata store."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence

import aiohttp

from mtfed.protocol.errors import UnavailableError
from mtfed.storage.etcd.gateway import TIMEOUT_SECONDS, Gateway, Header, Message, decode_response
from mtfed.storage.metadata import Change, Entry, Listing, check_transaction, get_range_end


class _KeyValue(Message, frozen=True, kw_only=True):
    key: bytes
    value: bytes = b""
    mod_revision: int


class _Response(Message, frozen=True, kw_only=True):
    header: Header
    kvs: list[_KeyValue] = []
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
    """A `MetadataStore` that sends every request to one etcd member."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    async def get_range(self, prefix: str, *, first_key: str | None = None, limit: int = 0) -> Listing:
        request = {**_describe_range(prefix, first_key), "limit": limit}
        while True:
            try:
                response = await self._gateway.call_endpoint("/v3/kv/range", request, _Response)
            except UnavailableError as error:
                # etcd fails the reads that are pending at an election; the new leader serves them.
                if "leader changed" not in str(error):
                    raise
            else:
                entries = [Entry(item.key.decode(), item.value, item.mod_revision) for item in response.kvs]
                return Listing(entries, response.header.revision)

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
        operations += ({"request_put": {"key": key.encode(), "value": value}} for key, value in puts.items())
        # etcd treats a transaction without operations as serializable, and evaluates it locally.
        linearizable_read = {"request_range": {"key": b"\0"}}
        request = {"compare": comparisons, "success": operations or [linearizable_read]}
        response = await self._gateway.call_endpoint("/v3/kv/txn", request, _Response)
        return response.header.revision if response.succeeded else None

    async def watch_changes(self, after_revision: int) -> AsyncIterator[list[Change]]:
        request = {"create_request": {**_describe_range(""), "start_revision": after_revision + 1}}
        async with self._gateway.open_stream("/v3/watch", request) as stream:
            buffer = bytearray()
            while chunk := await self._read_chunk(stream):
                buffer += chunk
                if b"\n" in chunk:
                    *lines, buffer = buffer.split(b"\n")
                    for line in lines:
                        if changes := _parse_changes(line):
                            yield changes
        raise UnavailableError(f"etcd at {self._gateway.url} closed the watch")

    async def compact_history(self, revision: int) -> None:
        try:
            await self._gateway.call_endpoint("/v3/kv/compaction", {"revision": revision}, Message)
        except UnavailableError as error:
            if "has been compacted" not in str(error):
                raise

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


def _parse_changes(line: bytearray) -> list[Change]:
    """Parse one watch response. etcd puts all events of a revision in the same response."""
    result = decode_response(line, _WatchResponse).result
    if result is None or result.canceled:
        raise UnavailableError(f"etcd ended the watch: {line.decode(errors='replace')}")
    return [
        Change(event.kv.key.decode(), event.kv.value if event.type == "PUT" else None, event.kv.mod_revision)
        for event in result.events
    ]
