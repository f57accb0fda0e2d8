"""SQLite commits a transaction and reports an error if the last flush of its journal fails."""

import asyncio
import contextlib
import sqlite3

import pytest

from mtfed.protocol.errors import StorageError, UnavailableError
from mtfed.storage.sqlite import FILE_NAME, SqliteStore


class FailingConnection(sqlite3.Connection):
    def __exit__(self, *exception):
        super().__exit__(*exception)
        raise sqlite3.OperationalError("disk I/O error")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a commit that raises is not published")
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
