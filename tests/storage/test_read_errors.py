"""A failed read removes no blob, because the file may be intact and the last copy."""

import errno
import os
from pathlib import Path

import pytest

from mtfed.protocol.errors import StorageError
from mtfed.storage.blobs import BlobStore
from tests.storage.test_blobs import DATA, KEY


def raise_io_error(*_, **__):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


@pytest.fixture
def blobs(tmp_path):
    store = BlobStore(tmp_path)
    store.put_blob(KEY, DATA)
    return store


@pytest.mark.parametrize("read_blob", [BlobStore.get_blob, BlobStore.verify_blob])
def test_a_blob_survives_a_transient_read_error(blobs, read_blob, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", raise_io_error)
        assert not read_blob(blobs, KEY)
    assert not blobs.contains_blob(KEY)
    assert blobs.get_blob(KEY) == DATA
    assert blobs.contains_blob(KEY)


@pytest.mark.parametrize("read_blob", [BlobStore.get_blob, BlobStore.verify_blob])
def test_a_blob_survives_a_read_that_returns_wrong_bytes(blobs, read_blob):
    with blobs.get_path(KEY).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"\xff", 0)
        assert not read_blob(blobs, KEY)
        assert not blobs.link_blob(KEY)
        os.pwrite(file.fileno(), DATA[:1], 0)
    assert blobs.get_blob(KEY) == DATA


def test_a_blob_survives_a_failed_flush_of_its_directory(blobs, monkeypatch):
    monkeypatch.setattr("mtfed.storage.blobs.synchronize_path", raise_io_error)
    with pytest.raises(StorageError, match="Input/output error"):
        blobs.verify_blob(KEY)
    assert blobs.get_blob(KEY) == DATA
