"""SQLite commits a transaction and reports an error if the last flush of its journal fails."""

import asyncio
import contextlib
import sqlite3

import pytest

from mtfed.protocol.errors import StorageError, UnavailableError
from mtfed.storage.metadata import Change
from mtfed.storage.sqlite import FILE_NAME, SqliteStore


class FailingConnection(sqlite3.Connection):
    def __exit__(self, *exception):
        super().__exit__(*exception)
        raise sqlite3.OperationalError("disk I/O error")


class FailingDiskConnection(sqlite3.Connection):
    """While `has_failed`, every write raises. A transaction has then taken effect if `keeps_commit`."""

    has_failed = keeps_commit = False

    def __exit__(self, *exception):
        if not self.has_failed:
            return super().__exit__(*exception)
        self.commit() if self.keeps_commit else self.rollback()
        raise sqlite3.OperationalError("disk I/O error")

    def execute(self, statement, *arguments):
        if self.has_failed and not self.in_transaction and statement.startswith("PRAGMA"):
            raise sqlite3.OperationalError("disk I/O error")
        return super().execute(statement, *arguments)


async def test_a_watch_yields_or_ends_after_a_commit_that_reports_an_error(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "connect", FailingConnection)
    async with SqliteStore(tmp_path / FILE_NAME) as store:
        revision = (await store.get_range("")).revision
        with contextlib.suppress(StorageError):
            await store.commit_transaction(conditions={}, puts={"key": b"value"})
        has_timed_out = False
        try:
            with contextlib.suppress(UnavailableError):
                await asyncio.wait_for(anext(store.watch_changes(revision)), 2)
        except TimeoutError:
            has_timed_out = True
        assert not has_timed_out


@pytest.mark.parametrize("keeps_commit", [True, False])
async def test_a_failed_commit_is_read_and_published_only_once_it_is_durable(
    tmp_path, monkeypatch, keeps_commit
):
    monkeypatch.setattr(sqlite3, "connect", FailingDiskConnection)
    monkeypatch.setattr(FailingDiskConnection, "keeps_commit", keeps_commit)
    async with SqliteStore(tmp_path / FILE_NAME) as store:
        revision = (await store.get_range("")).revision
        with monkeypatch.context() as patch:
            patch.setattr(FailingDiskConnection, "has_failed", True)
            with pytest.raises(StorageError):
                await store.commit_transaction(conditions={}, puts={"first": b"1"})
            with pytest.raises(StorageError) if keeps_commit else contextlib.nullcontext():
                await store.get_range("")
        await store.commit_transaction(conditions={}, puts={"second": b"2"})
        entries = (await store.get_range("")).entries
        assert [entry.key for entry in entries] == (["first", "second"] if keeps_commit else ["second"])
        assert await anext(store.watch_changes(revision)) == [Change(*entry) for entry in entries]
