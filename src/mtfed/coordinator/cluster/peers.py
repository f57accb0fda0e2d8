"""The addresses of the other replicas, and calls to them."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

import aiohttp

from mtfed.coordinator.cluster import peer_api
from mtfed.protocol.base import Struct, T, hash_bytes
from mtfed.protocol.client import MAXIMUM_RESPONSE_SIZE, call_endpoint, fetch_bytes
from mtfed.protocol.cluster import (
    AddressBook,
    BlobKey,
    ReplicaAddress,
    ReplicaConfiguration,
    ReplicaPaths,
    Service,
    get_majority,
)
from mtfed.protocol.endpoint import Endpoint, RequestT, ResponseT
from mtfed.protocol.errors import ConfigurationError, ErrorCode, FormatError, RequestError, UnavailableError
from mtfed.runtime.concurrency import create_shared_task
from mtfed.runtime.signals import Signal
from mtfed.storage.checksums import read_hashed_file, write_hashed_file

TIMEOUT_SECONDS = 3.0
_FAILURE_LIFETIME_SECONDS = 10.0
_HEDGE_SECONDS = 1.0
_LONGEST_HEDGE_SECONDS = 10.0
_HEDGE_BYTES_PER_SECOND = 10_000_000
_PARTIAL_BLOB_LIFETIME_SECONDS = 600.0
_LONG_FETCH_SIZE = 256 * 1024
_MISSING_BLOB_CODES = (ErrorCode.NOT_FOUND, ErrorCode.NOT_CAUGHT_UP)

_logger = logging.getLogger(__name__)


class _AddressFile(Struct, frozen=True, kw_only=True):
    cluster_name: str
    addresses: tuple[ReplicaAddress, ...]


class Peers:
    def __init__(
        self, paths: ReplicaPaths, configuration: ReplicaConfiguration, session: aiohttp.ClientSession
    ) -> None:
        self.name = configuration.name
        self._session = session
        self._cluster_name = configuration.cluster_name
        if self.name not in (address.name for address in configuration.replicas):
            raise ConfigurationError(f"{paths.configuration}: name {self.name!r} is not among `replicas`")
        self._book = AddressBook(configuration)
        self._addresses = self._book.addresses
        self._failed_at: dict[str, float] = {}
        self._succeeded_at: dict[str, float] = {}
        """Of each peer's last hedged call."""
        self._calls: set[asyncio.Task[Any]] = set()
        self._partial_blobs: dict[BlobKey, tuple[bytearray, asyncio.TimerHandle]] = {}
        """The first bytes of each broken fetch, and the timer that discards them."""
        self.fetched_at = -math.inf
        """When a long fetch last received bytes."""
        self.disconnected_at: dict[str, float] = {}
        """When a connection to a peer first closed or was refused, since its last response."""
        self.peer_disconnected = Signal()
        # A cold start has no metadata to read, so the addresses of replacements are also kept on disk.
        # Version 1 of the file had no hash, and is not read.
        self._address_path = paths.data_directory / "addresses.v2.msgpack"
        try:
            stored = read_hashed_file(self._address_path, _AddressFile)
        except FileNotFoundError:
            pass
        except (FormatError, OSError) as error:  # The peers and the metadata have the addresses too.
            _logger.warning("ignoring the corrupt file %s: %s", self._address_path, error)
        else:
            if stored.cluster_name == self._cluster_name:  # A restore can start the generations again.
                self._merge_addresses(stored.addresses)

    @property
    def address(self) -> ReplicaAddress:
        return self._addresses[self.name]

    @property
    def majority(self) -> int:
        return get_majority(len(self._addresses))

    def get_addresses(self) -> list[ReplicaAddress]:
        """Return the address of every replica, including this one."""
        return list(self._addresses.values())

    def get_confirmed_addresses(self) -> list[ReplicaAddress]:
        """Return the addresses of the generations that are known to have run."""
        return list(self._book.confirmed.values())

    def list_api_urls(self) -> tuple[str, ...]:
        return tuple(address.get_url(Service.API) for address in self._addresses.values())

    def get_names(self) -> list[str]:
        """Return the other replicas in a ring's order, which spreads the load. Failed ones come last."""
        names, cutoff_time = list(self._addresses), time.monotonic() - _FAILURE_LIFETIME_SECONDS
        index = names.index(self.name)
        return sorted(
            names[index + 1 :] + names[:index],
            key=lambda name: max(self._failed_at.get(name, cutoff_time), cutoff_time),
        )

    async def call_hedged(
        self, call: Callable[[str], Coroutine[None, None, T]], *, required_count: int, size: int | None
    ) -> list[T]:
        """Return the results of `call` for at least `required_count` peers, or raise `UnavailableError`.

        It calls that many, and another one whenever a call fails or none ends in the time that `size` bytes
        may take. Without a `size` it calls all at once. The calls that are not awaited continue.

        A call that only queues behind others to a working peer is not repeated, which would add to the load.
        """
        names, results, errors = self.get_names(), list[T](), list[str]()
        pending: dict[asyncio.Task[T], str] = {}
        start_count = len(names) if size is None else required_count
        started_at = time.monotonic()
        while len(results) < required_count:
            for name in names[:start_count]:
                pending[task := create_shared_task(call(name))] = name
                self._calls.add(task)
                task.add_done_callback(self._calls.discard)
            del names[:start_count]
            if not pending:
                raise UnavailableError("; ".join(errors))
            timeout_seconds = _HEDGE_SECONDS + (size or 0) / _HEDGE_BYTES_PER_SECOND if names else None
            finished, _ = await asyncio.wait(
                pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            start_count = 0
            if not finished and not self._are_working(pending.values(), since=started_at):
                self._failed_at |= dict.fromkeys(pending.values(), time.monotonic())
                start_count = required_count - len(results)
            for task in finished:
                name = pending.pop(task)
                try:
                    results.append(task.result())
                    self._succeeded_at[name] = time.monotonic()
                except UnavailableError as error:
                    errors.append(str(error))
                    start_count += 1
        return results

    def _are_working(self, names: Iterable[str], *, since: float) -> bool:
        now = time.monotonic()
        return now - since < _LONGEST_HEDGE_SECONDS and all(
            self._succeeded_at.get(name, 0.0) > now - _HEDGE_SECONDS for name in names
        )

    async def update_addresses(self, addresses: Iterable[ReplicaAddress]) -> None:
        """Adopt the metadata's addresses. Raise `ConfigurationError` if this one is old."""
        if self._merge_addresses(addresses):
            stored = _AddressFile(
                cluster_name=self._cluster_name, addresses=tuple(self.get_confirmed_addresses())
            )
            await asyncio.to_thread(write_hashed_file, self._address_path, stored)

    async def call_endpoint(
        self,
        name: str,
        endpoint: Endpoint[RequestT, ResponseT],
        request: RequestT,
        *,
        timeout_seconds: float = TIMEOUT_SECONDS,
        maximum_size: int = MAXIMUM_RESPONSE_SIZE,
    ) -> ResponseT:
        url = self._addresses[name].get_url(Service.PEER)
        try:
            response = await call_endpoint(
                self._session,
                url,
                endpoint,
                request,
                timeout_seconds=timeout_seconds,
                maximum_size=maximum_size,
            )
        except (RequestError, UnavailableError) as error:
            raise self._record_failure(name, error) from error
        self.disconnected_at.pop(name, None)
        return response

    async def fetch_blob(self, name: str, key: BlobKey) -> bytes | ErrorCode:
        """Return the peer's copy, unverified. If it has none, return `NOT_FOUND` or `NOT_CAUGHT_UP`.

        It resumes a broken fetch of `key` from any peer.
        """
        url = self._addresses[name].get_url(Service.PEER) + peer_api.BLOB_PATH.format(key=key)
        is_resumed = bool(received := self._take_partial_blob(key))

        def record_progress() -> None:
            if len(received) >= _LONG_FETCH_SIZE:
                self.fetched_at = time.monotonic()

        try:
            data = await fetch_bytes(
                self._session,
                url,
                maximum_size=peer_api.MAXIMUM_BLOB_SIZE,
                timeout_seconds=TIMEOUT_SECONDS,
                received=received,
                on_chunk=record_progress,
            )
        except (RequestError, UnavailableError) as error:
            if received := max(received, self._take_partial_blob(key), key=len):
                timer = asyncio.get_running_loop().call_later(
                    _PARTIAL_BLOB_LIFETIME_SECONDS, self._take_partial_blob, key
                )
                self._partial_blobs[key] = received, timer
            if isinstance(error, RequestError) and error.code in _MISSING_BLOB_CODES:
                return error.code
            raise self._record_failure(name, error) from error
        # The first bytes may be those of another peer's corrupt copy, so this peer's may be intact.
        if is_resumed and await asyncio.to_thread(hash_bytes, data) != key.digest:
            raise UnavailableError(f"replica {name}: the resumed blob {key} has another hash")
        return data

    def _take_partial_blob(self, key: BlobKey) -> bytearray:
        if key not in self._partial_blobs:
            return bytearray()
        received, timer = self._partial_blobs.pop(key)
        timer.cancel()
        return received

    def _record_failure(self, name: str, error: Exception) -> UnavailableError:
        self._failed_at[name] = time.monotonic()
        if isinstance(error.__cause__, aiohttp.ClientConnectionError) and name not in self.disconnected_at:
            self.disconnected_at[name] = time.monotonic()
            self.peer_disconnected.notify_waiters()
        return UnavailableError(f"replica {name}: {error}")

    def _merge_addresses(self, addresses: Iterable[ReplicaAddress]) -> bool:
        own_generation = self.address.generation
        has_changed = self._book.confirm_addresses(addresses)
        if self.address.generation > own_generation:
            raise ConfigurationError(
                f"replica {self.name} of generation {own_generation} was replaced by generation "
                f"{self.address.generation} at {self.address.host}; do not start this directory again"
            )
        return has_changed
