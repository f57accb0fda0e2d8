"""The metadata store of a single replica, on SQLite."""

import asyncio
import collections
import contextlib
import sqlite3
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from mtfed.protocol.base import T
from mtfed.protocol.cluster import MetadataPosition
from mtfed.protocol.errors import FormatError, StorageError, UnavailableError
from mtfed.storage.checksums import CorruptRecordError, add_checksum, verify_checksum
from mtfed.storage.files import create_directory
from mtfed.storage.metadata import ABSENT, Change, Entry, Listing, check_transaction, get_range_end

FILE_NAME = "metadata.sqlite"
"""The name of the database in a replica's `metadata_directory`."""
FORMAT_VERSION = 2
"""Version 1 has no checksums, and is upgraded on opening."""
_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE store (revision INTEGER NOT NULL);
INSERT INTO store VALUES (1);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


def _parse_row(key: bytes, stored_value: bytes, revision: int) -> Entry:
    value = verify_checksum(key, stored_value)
    return Entry(key.decode(), value, revision)


class SqliteStore:
    """A `MetadataStore` with etcd's semantics, for one process. Use it with `async with`.

    The history for `watch_changes` is in memory: it starts at the revision that was current on opening.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, "sqlite")  # One thread serializes all operations.
        self._history: collections.deque[list[Change]] = collections.deque()
        self._compacted_revision = 0
        self._pending_changes: list[Change] = []
        """The changes of a commit whose outcome is unknown. Only the executor's thread uses them."""
        self._changed = asyncio.Event()

    async def __aenter__(self) -> Self:
        self._loop = asyncio.get_running_loop()
        try:
            await self._execute_operation(self._open_database)
        except BaseException:
            self._executor.shutdown()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._executor.submit(self._connection.close)
        self._executor.shutdown()

    async def get_range(self, prefix: str, *, first_key: str | None = None, limit: int = 0) -> Listing:
        def read_range() -> Listing:
            rows = self._connection.execute(
                "SELECT * FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                (max(prefix, first_key or "").encode(), get_range_end(prefix), limit or -1),
            )
            entries = [_parse_row(*row) for row in rows]
            return Listing(entries, self._read_revision())

        return await self._execute_operation(read_range)

    async def fetch_position(self) -> MetadataPosition:
        return MetadataPosition(term=0, revision=await self._execute_operation(self._read_revision))

    async def commit_transaction(
        self,
        *,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deleted_prefixes: Sequence[str] = (),
    ) -> int | None:
        check_transaction(conditions, puts, deleted_prefixes)

        def write_entries() -> int | None:
            try:
                with self._connection:
                    if any(self._read_key_revision(key) != revision for key, revision in conditions.items()):
                        return None
                    revision = self._read_revision()
                    self._pending_changes = self._apply_changes(puts, deleted_prefixes, revision + 1)
            except sqlite3.DatabaseError:
                with contextlib.suppress(sqlite3.DatabaseError):  # The next operation tries again.
                    self._resolve_failed_commit()
                raise
            if not self._pending_changes:
                return revision
            self._publish_pending_changes()
            return revision + 1

        return await self._execute_operation(write_entries)

    async def watch_changes(self, after_revision: int) -> AsyncIterator[list[Change]]:
        while True:
            if after_revision < self._compacted_revision:
                raise UnavailableError(f"revision {after_revision + 1} has been compacted")
            changes = self._list_changes(after_revision)
            if changes:
                after_revision = changes[-1].revision
                yield changes
            else:
                await self._changed.wait()

    async def compact_history(self, revision: int) -> None:
        while self._history and self._history[0][0].revision < revision:
            self._compacted_revision = self._history.popleft()[0].revision

    async def _execute_operation(self, operation: Callable[[], T]) -> T:
        def run_operation() -> T:
            self._resolve_failed_commit()
            return operation()

        try:
            return await self._loop.run_in_executor(self._executor, run_operation)
        except sqlite3.DatabaseError as error:
            raise StorageError(f"SQLite database {self._path}: {error}") from error

    def _resolve_failed_commit(self) -> None:
        """Publish a commit that took effect although it raised, as it does if its last flush fails.

        Until the journal is flushed, a power loss rolls that commit back, so no operation may read it.
        """
        if not self._pending_changes:
            return
        self._connection.rollback()
        if self._read_revision() < self._pending_changes[0].revision:
            self._pending_changes = []
            return
        # This transaction changes no value, but writes the journal again and flushes it.
        self._connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._publish_pending_changes()

    def _publish_pending_changes(self) -> None:
        # Published from this thread, so that watchers see the write even if its caller is cancelled.
        self._loop.call_soon_threadsafe(self._publish_changes, self._pending_changes)
        self._pending_changes = []

    def _open_database(self) -> None:
        create_directory(self._path.parent)
        self._connection = sqlite3.connect(self._path)
        try:
            # In WAL mode, SQLite silently drops every committed transaction from a corrupt frame on.
            self._connection.executescript(
                "PRAGMA journal_mode = PERSIST; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
            )
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
            if version == 0:
                self._connection.executescript(_SCHEMA)
            elif version not in (1, FORMAT_VERSION):
                raise FormatError(f"{self._path} has format version {version}, expected {FORMAT_VERSION}")
            self._verify_database()
            if version == 1:
                self._add_checksums()
            self._compacted_revision = self._read_revision()
        except BaseException:
            self._connection.close()
            raise

    def _verify_database(self) -> None:
        try:
            (result,) = self._connection.execute("PRAGMA integrity_check(1)").fetchone()
            if result != "ok":
                raise CorruptRecordError(result)
            last_revision = self._read_revision()
            for row in self._connection.execute("SELECT * FROM entries"):
                if not ABSENT < _parse_row(*row).revision <= last_revision:
                    raise CorruptRecordError(
                        f"the record {row[0]!r} has revision {row[2]} of {last_revision}"
                    )
        except (
            CorruptRecordError,
            TypeError,
            UnicodeDecodeError,
        ) as error:  # A column's type can change too.
            raise FormatError(f"{self._path} is corrupt: {error}; run `mtfed coordinator restore`") from error

    def _add_checksums(self) -> None:
        self._connection.create_function("add_checksum", 2, add_checksum)
        self._connection.executescript(
            "BEGIN; UPDATE entries SET value = add_checksum(key, value);"
            f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
        )

    def _read_revision(self) -> int:
        return int(self._connection.execute("SELECT revision FROM store").fetchone()[0])

    def _read_key_revision(self, key: str) -> int:
        cursor = self._connection.execute("SELECT revision FROM entries WHERE key = ?", (key.encode(),))
        row = cursor.fetchone()
        return int(row[0]) if row else ABSENT

    def _apply_changes(
        self, puts: Mapping[str, bytes], deleted_prefixes: Sequence[str], revision: int
    ) -> list[Change]:
        execute = self._connection.execute
        changes: list[Change] = []
        for prefix in deleted_prefixes:
            bounds = (prefix.encode(), get_range_end(prefix))
            rows = execute("SELECT key FROM entries WHERE key >= ? AND key < ? ORDER BY key", bounds)
            changes += (Change(key.decode(), None, revision) for (key,) in rows)
            execute("DELETE FROM entries WHERE key >= ? AND key < ?", bounds)
        for key, value in puts.items():
            row = (key.encode(), add_checksum(key.encode(), value), revision)
            execute("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", row)
            changes.append(Change(key, value, revision))
        if changes:
            execute("UPDATE store SET revision = ?", (revision,))
        return changes

    def _publish_changes(self, changes: list[Change]) -> None:
        self._history.append(changes)
        self._changed.set()
        self._changed = asyncio.Event()

    def _list_changes(self, after_revision: int) -> list[Change]:
        transactions = []
        for changes in reversed(self._history):
            if changes[0].revision <= after_revision:
                break
            transactions.append(changes)
        return [change for changes in reversed(transactions) for change in changes]
