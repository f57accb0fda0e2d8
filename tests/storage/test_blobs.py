import contextlib
import errno
import os
import resource
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from mtfed.protocol.base import hash_bytes
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.errors import ConfigurationError, StorageError, VerificationError
from mtfed.storage.blobs import BlobStore, adopt_files
from mtfed.storage.files import lock_directory, write_atomically

DATA = np.arange(100_000, dtype=np.float32).tobytes()
KEY = BlobKey(kind=BlobKind.UPDATE, round_number=10, digest=hash_bytes(DATA))


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(tmp_path / "blobs")


def list_files(directory):
    return [path for path in directory.rglob("*") if path.is_file()]


@contextlib.contextmanager
def fail_large_writes():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(DATA) // 2, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_blobs_are_stored_listed_and_deleted(blobs):
    assert (blobs.get_blob(KEY), blobs.verify_blob(KEY), blobs.contains_blob(KEY)) == (None, False, False)
    blobs.put_blob(KEY, [DATA[:8], np.frombuffer(DATA[8:], np.float32).data])
    earlier_key = BlobKey(kind=BlobKind.UPDATE, round_number=9, digest=hash_bytes(b""))
    blobs.put_blob(earlier_key, b"")
    assert (blobs.get_blob(KEY), blobs.verify_blob(KEY), blobs.get_blob(earlier_key)) == (DATA, True, b"")
    assert blobs.list_keys(BlobKind.UPDATE) == [earlier_key, KEY]
    blobs.delete_blob(KEY)
    blobs.delete_blob(KEY)
    assert blobs.list_keys(BlobKind.UPDATE) == [earlier_key]


def test_failed_put_leaves_nothing_and_keeps_an_earlier_copy(blobs, tmp_path):
    with fail_large_writes(), pytest.raises(StorageError, match="cannot write"):
        blobs.put_blob(KEY, DATA)
    assert list_files(tmp_path) == []
    blobs.put_blob(KEY, DATA)
    with pytest.raises(VerificationError):
        blobs.put_blob(KEY, DATA[:-1])
    assert list_files(tmp_path) == [blobs.get_path(KEY)]
    assert blobs.get_blob(KEY) == DATA


@pytest.mark.parametrize("read", [BlobStore.get_blob, BlobStore.verify_blob])
def test_corrupt_blob_is_removed_or_replaced(blobs, read):
    blobs.get_path(KEY).write_bytes(DATA[1:])
    assert not read(blobs, KEY)
    assert not blobs.contains_blob(KEY)
    blobs.get_path(KEY).write_bytes(DATA[1:])
    blobs.put_blob(KEY, DATA)
    assert read(blobs, KEY)


def test_a_file_is_adopted_and_a_restart_clears_temporary_files(blobs, tmp_path):
    path = blobs.temporary_directory / "upload"
    path.write_bytes(DATA[1:])
    BlobStore(tmp_path / "blobs")
    assert list_files(tmp_path) == []
    path.write_bytes(DATA)
    adopt_files(blobs.directory, {path: KEY})
    assert list_files(tmp_path) == [blobs.get_path(KEY)]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_an_adopted_blob_is_known_unless_it_was_deleted_meanwhile(blobs, is_deleted):
    (path := blobs.temporary_directory / "upload").write_bytes(DATA)
    with blobs.track_adoption([KEY]) as adopted_keys:
        adopt_files(blobs.directory, {path: KEY})
        adopted_keys.append(KEY)
        if is_deleted:
            blobs.delete_blob(KEY)
    assert (blobs.is_known(KEY), blobs.take_missing_paths()) == (not is_deleted, [])


def test_concurrent_writers_never_expose_a_partial_blob(blobs):
    def put_and_get(_):
        blobs.put_blob(KEY, DATA)
        return blobs.get_blob(KEY)

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(put_and_get, range(32))) == {DATA}


def test_atomic_write_keeps_the_old_contents_on_failure(tmp_path):
    path = tmp_path / "new" / "file"
    write_atomically(path, b"old")
    with fail_large_writes(), pytest.raises(StorageError):
        write_atomically(path, DATA)
    assert list_files(tmp_path) == [path]
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"old", 0o600)


def test_directory_has_one_lock_holder(tmp_path):
    with (
        lock_directory(tmp_path),
        pytest.raises(ConfigurationError, match="in use"),
        lock_directory(tmp_path),
    ):
        pass
    with lock_directory(tmp_path):
        assert list_files(tmp_path) == []


def test_listing_without_a_free_descriptor_is_a_storage_error(blobs):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with pytest.raises(StorageError, match="Too many open files"), contextlib.ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        blobs.list_keys(BlobKind.UPDATE)


def test_a_store_opens_on_a_disk_that_cannot_create_a_directory(tmp_path, monkeypatch):
    def create_no_directory(path, *arguments, **options):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))

    temporary_directory = BlobStore(tmp_path / "used").temporary_directory
    (temporary_directory / "partial").touch()
    monkeypatch.setattr(os, "mkdir", create_no_directory)
    assert list(BlobStore(tmp_path / "used").temporary_directory.iterdir()) == []
    store = BlobStore(tmp_path / "empty")
    with pytest.raises(StorageError, match="No space left"):
        store.create_directories()
