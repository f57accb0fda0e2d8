"""Changing several files of a MEDS directory as one transaction. Nothing here imports Polars.

One rename of the staged files to `_COMMITTED_DIRECTORY` commits an update. Whoever holds the lock on that
directory then moves them to their paths: the writer or, if that has died, the next reader or writer.
"""

import contextlib
import fcntl
import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from mtfed.protocol.errors import DataError, StorageError
from mtfed.storage.files import (
    create_directory,
    lock_directory,
    remove_path,
    replace_durably,
    synchronize_path,
    translate_write_errors,
)

_STAGING_PREFIX = ".incomplete-"
_COMMITTED_DIRECTORY = ".committed"
_REMOVAL_FILE = ".removed.json"
_EDITABLE_NAMES = ("code_mapping.csv", "rules.toml", "subject_splits.parquet")
_MOVE_ORDER = {"data": 1, "labels": 2}
"""Another tool that reads meanwhile sees no label before its events."""


@dataclass(frozen=True)
class Update:
    """A name is a POSIX path relative to `directory`."""

    directory: Path
    path: Path
    """The files under it replace those of `directory` that have the same name."""
    scratch_directory: Path
    removed_names: set[str] = field(default_factory=set)

    def stage_file(self, name: str) -> Path:
        """Return the path at which to write the new content of `name`."""
        path = self.path / name
        with translate_write_errors(path):
            path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def write_file(self, name: str, content: bytes) -> None:
        with translate_write_errors(self.directory / name):
            self.stage_file(name).write_bytes(content)

    def remove_file(self, name: str) -> None:
        """Remove a file or a directory tree. A file that is staged afterwards takes its place."""
        remove_path(self.path / name)
        self.removed_names.add(name)

    def find_file(self, name: str) -> Path | None:
        """Return where the content is that `name` will have after the update, if it will exist."""
        if (self.path / name).exists():
            return self.path / name
        is_removed = any(str(other) in self.removed_names for other in (name, *Path(name).parents))
        return None if is_removed or not (self.directory / name).exists() else self.directory / name


@contextlib.contextmanager
def create_staging_directory(directory: Path, *, timeout_seconds: float = 0.0) -> Iterator[Path]:
    """Lock `directory`, and remove the patient data that a killed process staged in it."""
    with lock_directory(directory, timeout_seconds=timeout_seconds):
        for path in directory.glob(f"{_STAGING_PREFIX}*"):
            shutil.rmtree(path)
        with translate_write_errors(directory):
            staging_directory = tempfile.TemporaryDirectory(prefix=_STAGING_PREFIX, dir=directory)
        with staging_directory as name:
            yield Path(name)


@contextlib.contextmanager
def stage_update(directory: Path, *, timeout_seconds: float = 0.0) -> Iterator[Update]:
    """Lock the MEDS `directory`, and yield an update that is applied if the block succeeds."""
    with create_staging_directory(directory, timeout_seconds=timeout_seconds) as staging_directory:
        complete_update(directory)
        update = Update(directory, staging_directory / "update", staging_directory / "scratch")
        with translate_write_errors(directory):
            update.path.mkdir()
            update.scratch_directory.mkdir()
        yield update
        _prepare_commit(update)
        with _lock_update(update.path):
            try:
                with translate_write_errors(directory):
                    replace_durably(update.path, directory / _COMMITTED_DIRECTORY)
                    _apply_update(directory, is_interrupted=False)
            except StorageError as error:
                if update.path.exists():
                    raise
                raise StorageError(
                    f"{error}. The change is committed, and the next command on {directory} completes it"
                ) from error
            except (KeyboardInterrupt, SystemExit):
                if not update.path.exists():
                    _apply_update(directory, is_interrupted=False)
                raise


def complete_update(directory: Path) -> None:
    """Wait until the last committed update of `directory` is applied. Apply it if its writer has died."""
    path = directory / _COMMITTED_DIRECTORY
    try:
        while path.exists():
            with contextlib.suppress(FileNotFoundError), _lock_update(path) as descriptor:
                if os.path.samestat(os.fstat(descriptor), path.stat()):
                    _apply_update(directory, is_interrupted=True)
    except (OSError, StorageError) as error:
        raise DataError(
            f"an interrupted change of {directory} cannot be completed: {error}. Run any mtfed command on "
            "that directory as a user who may write it"
        ) from error


@contextlib.contextmanager
def _lock_update(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)


def _prepare_commit(update: Update) -> None:
    """Flush the staged files, and refuse an update that could be applied only in part."""
    if update.removed_names:
        update.write_file(_REMOVAL_FILE, json.dumps(sorted(update.removed_names)).encode())
    paths = list(update.path.rglob("*"))
    names = [*(path.relative_to(update.path) for path in paths), *map(Path, update.removed_names)]
    with translate_write_errors(update.directory):
        for parent in {(update.directory / name).parent for name in names}:
            if parent.exists() and not os.access(parent, os.W_OK | os.X_OK):
                raise StorageError(f"cannot write {parent}: Permission denied")
            if parent.exists() and parent.stat().st_dev != update.path.stat().st_dev:
                raise StorageError(f"cannot write {parent}: it is on another file system than its parent")
        for path in paths:
            synchronize_path(path)


def _apply_update(directory: Path, *, is_interrupted: bool) -> None:
    """It is idempotent, so that it may be killed at any point."""
    source_directory = directory / _COMMITTED_DIRECTORY
    if (removal_path := source_directory / _REMOVAL_FILE).exists():
        _remove_files(directory, json.loads(removal_path.read_bytes()))
        removal_path.unlink()  # A repeated removal would delete a moved file of the same name.
        synchronize_path(source_directory)
    names = [path.relative_to(source_directory) for path in source_directory.rglob("*") if path.is_file()]
    if is_interrupted:
        names = [name for name in names if not _is_edited(directory / name, source_directory / name)]
    parents = {(directory / name).parent for name in names}
    siblings = {parent: next(filter(Path.is_file, parent.glob("[!.]*")), None) for parent in parents}
    # Batches, labels and originals are as confidential as the events, and are read by the same users.
    event_path = next(filter(Path.is_file, (directory / "data").rglob("[!._]*.parquet")), None)
    for parent in sorted({directory / parent for name in names for parent in name.parents}):
        if not parent.exists():
            create_directory(parent)
            _copy_access(directory / "data" if parent.parent == directory else parent.parent, parent)
    for name in sorted(names, key=lambda name: (_MOVE_ORDER.get(name.parts[0], 0), name)):
        path = directory / name
        if template := path if path.exists() else siblings[path.parent] or event_path:
            _copy_access(template, source_directory / name)  # The site's user must keep its access.
        (source_directory / name).replace(directory / name)
    for parent in parents:
        synchronize_path(parent)
    remove_path(source_directory)


def _copy_access(template: Path, path: Path) -> None:
    with contextlib.suppress(FileNotFoundError, PermissionError):
        status = template.stat()
        path.chmod(status.st_mode)
        os.chown(path, status.st_uid if os.geteuid() == 0 else -1, status.st_gid)


def _remove_files(directory: Path, names: list[str]) -> None:
    for name in names:
        remove_path(directory / name)
    parents = {directory / parent for name in names for parent in Path(name).parents}
    for parent in sorted(filter(Path.exists, parents), reverse=True):
        synchronize_path(parent)
        if len(parent.relative_to(directory).parts) > 1:
            with contextlib.suppress(OSError):  # It is not empty.
                parent.rmdir()


def _is_edited(path: Path, staged_path: Path) -> bool:
    """Decide whether an operator has changed `path` since the update was staged."""
    is_editable = path.name in _EDITABLE_NAMES and path.parent.name == "metadata"
    return is_editable and path.exists() and path.stat().st_mtime_ns > staged_path.stat().st_mtime_ns
