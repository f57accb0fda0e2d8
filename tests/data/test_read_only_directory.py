"""A site that may not write its data directory, as under deploy/mtfed-site.service."""

import contextlib
import errno
import os
import tempfile
from pathlib import Path

import pytest

from mtfed.data.store.updates import complete_update, stage_update
from mtfed.protocol.errors import DataError, StorageError
from tests.site.test_task_definitions import MORTALITY, derive_task, directory  # noqa: F401
from tests.support.open_bugs import mark_open_bug


def refuse_write(*_, **__):
    """Permissions do not stop root, who may run the tests."""
    raise OSError(errno.EROFS, os.strerror(errno.EROFS))


@mark_open_bug("a reader must first move the files of a committed change")
def test_a_directory_is_read_after_a_kill_during_the_moves_of_an_import(tmp_path, monkeypatch):
    replace_path = Path.replace

    def replace_only_directory(path, target):
        return replace_path(path, target) if path.is_dir() else refuse_write()

    monkeypatch.setattr(Path, "replace", replace_only_directory)
    with pytest.raises(StorageError, match="The change is committed"), stage_update(tmp_path) as update:
        update.write_file("data/0.parquet", b"")
    is_readable = False
    with contextlib.suppress(DataError):
        complete_update(tmp_path)
        is_readable = True
    assert is_readable


@mark_open_bug("derived labels are stored in the data directory")
def test_labels_are_derived_for_a_read_only_directory(derive_task, directory, monkeypatch):  # noqa: F811
    create_directory = tempfile.mkdtemp

    def create_directory_elsewhere(suffix=None, prefix=None, dir=None):
        return refuse_write() if dir == directory else create_directory(suffix, prefix, dir)

    monkeypatch.setattr(tempfile, "mkdtemp", create_directory_elsewhere)
    assert derive_task(MORTALITY, accepted_text=MORTALITY) == (None, "")
